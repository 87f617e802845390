// Package seaweed runs one SeaweedFS server, and talks to it.
package seaweed

import (
	"log/slog"

	"github.com/torpor-dev/torpor/internal/trust"
)

// Ports is how many consecutive ports a server uses, from Config.Port on.
const Ports = 4

// Config describes a store server. Its actor.StoreServer.Addr is Host:Port.
type Config struct {
	Name string
	Dir  string
	Bin  string // the folder that holds the weed program
	Host string // the address to listen on
	Port int
	Keys *trust.Keys
	Log  *slog.Logger
}

// Exec replaces this process with the server. It returns only an error.
func Exec(cfg Config) error { panic("skeleton") }
