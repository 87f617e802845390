// Package wire is a guest's only network: a TCP/IP stack inside the node's process.
package wire

import (
	"context"
	"net"
	"os"
)

// Gate returns nil once the node has confirmed its lease, by a read that began
// after the call. Whatever the guest made before the call may then leave.
type Gate func(ctx context.Context) error

// CheckAllow refuses a malformed --allow-egress entry.
func CheckAllow(allow []string) error { panic("skeleton") }

// Wire is the node's end of one sandbox's link.
type Wire struct{}

// New serves link, which the caller keeps. Nothing gets out until Open.
func New(link *os.File, allow []string) (*Wire, error) { panic("skeleton") }

// Open lets outbound traffic leave through gate. Each connection keeps the gate that it began under.
func (w *Wire) Open(gate Gate) { panic("skeleton") }

// Shut resets all outbound connections, and refuses new ones until Open.
func (w *Wire) Shut() { panic("skeleton") }

// Dial connects to a port of the guest.
func (w *Wire) Dial(ctx context.Context, port int) (net.Conn, error) { panic("skeleton") }

// Close fails every connection.
func (w *Wire) Close() { panic("skeleton") }
