// Package fullcount runs Torpor at the count that it is designed for, on real machines.
//
// The run is a series of steps. The operator gives every machine the same command for each, with the same Plan and the same
// list of addresses. A machine finds its role from its place in that list, and does that role's part of the step.
// The machines speak to each other only through Torpor's own ports, and begin a load together by the clock.
// Each step leaves a record in a folder, and Merge makes one report of all those folders.
//
// The traffic, the model and the tables are those of package bench, and the judged history is that of package verify.
// docs/benchmarks.md has the commands, and journal/full-count.md the reasons.
package fullcount

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/lab/bench"
	"github.com/torpor-dev/torpor/internal/support/textfile"
)

// Plan is what all the machines of one run must agree on. Size makes one.
type Plan struct {
	bench.SharedCrowd
	// Registered counts all actors, the active and the cold ones too.
	Registered int `json:"registered"`
	// Wakes is the wakes a second that the run must serve. Rate is the requests a second that it sends for that.
	Wakes float64 `json:"wakes"`
	Rate  float64 `json:"rate"`

	// Servers is how many machines run a node and a store server. They have equal parts of the workers.
	Servers int `json:"servers"`
	// Stores is how many more machines run only a store server. They make two zones, and the servers a third.
	// So each actor has one copy beside a worker, although most disks are not.
	Stores int `json:"stores,omitempty"`
	// Cores and Disk are what each machine is to have. NodeMemory and NodeCache are each node's flags.
	Cores      int   `json:"cores"`
	Disk       int64 `json:"disk_bytes"`
	NodeMemory int64 `json:"node_memory_bytes"`
	NodeCache  int64 `json:"node_cache_bytes"`

	// JudgedActors more actors get JudgedRate visits a second, from the clients of `torpor verify`.
	JudgedActors int     `json:"judged_actors"`
	JudgedRate   float64 `json:"judged_rate"`
}

const (
	registryMembers = 3
	// minServers leaves one router that no fault strikes.
	minServers = 3
	// minStores can take three copies while one is lost.
	minStores = 4

	// These are the defaults of a node. The checker must be told them.
	lease           = 5 * time.Second
	checkpointEvery = 10 * time.Second
	// skew is how far apart the machines' clocks may be.
	skew = time.Second
)

// These are the roles. The list of addresses has the machines in this order.
const (
	roleRegistry = "registry"
	roleClient   = "client"
	roleStore    = "store"
	roleServer   = "server"
)

// Machines returns how many addresses the run needs.
func (p Plan) Machines() int { return p.firstServer() + p.Servers }

func (p Plan) firstClient() int { return registryMembers }
func (p Plan) firstStore() int  { return registryMembers + p.Clients }
func (p Plan) firstServer() int { return p.firstStore() + p.Stores }

// stalled and lost return the places of the two servers that the faults strike.
func (p Plan) stalled() int { return p.Machines() - 2 }
func (p Plan) lost() int    { return p.Machines() - 1 }

func (p Plan) roleOf(place int) string {
	switch {
	case place < p.firstClient():
		return roleRegistry
	case place < p.firstStore():
		return roleClient
	case place < p.firstServer():
		return roleStore
	}
	return roleServer
}

// hasStore reports whether a machine runs a store server. If the servers are too few, a registry member's machine makes up the number.
func (p Plan) hasStore(place int) bool {
	return place >= p.firstStore() || place < minStores-p.Servers-p.Stores
}

// zoneOf returns the zone of a machine's store server, or "" if the run has no zones.
func (p Plan) zoneOf(place int) string {
	switch {
	case p.Stores == 0:
		return ""
	case p.roleOf(place) == roleServer:
		return "servers"
	}
	return fmt.Sprint("stores-", place%2)
}

// nameOf returns the name of a machine, and of each of its processes.
func nameOf(place int) string { return fmt.Sprint("machine-", place) }

// validName matches the names that are safe in an actor's id and as a folder.
var validName = regexp.MustCompile(`^[a-z][a-z0-9-]{0,19}$`)

func (p Plan) check() error {
	switch {
	case !validName.MatchString(p.Name):
		return errors.New("the name must be a small letter, and then up to 19 small letters, digits and hyphens")
	case p.Servers < minServers || p.Clients < 1:
		return fmt.Errorf("a run needs %d servers or more, and a client", minServers)
	case p.Stores < 0 || p.Stores%2 != 0:
		return errors.New("the stores must be an even number, for their two zones")
	case p.Workers < p.Servers || p.Workers%p.Servers != 0:
		return errors.New("the workers must be a multiple of the servers")
	case p.Active < p.Clients || p.Cold < 0 || p.Registered < p.Active+p.Cold:
		return errors.New("each client needs an active actor, and the registered actors must include the active and the cold ones")
	case p.Rate <= 0 || p.Wakes <= 0 || p.ActorScale <= 0 || p.TemplateScale <= 0 && !p.RealSize:
		return errors.New("the rate, the wakes and the scales must be above zero")
	case p.JudgedActors < 4 || p.JudgedRate <= 0:
		return errors.New("the judged actors must be 4 or more, and their rate above zero")
	}
	return nil
}

func planPath(dir string) string { return filepath.Join(dir, "plan.json") }

// Write puts the plan in a folder, which every machine needs a copy of. It adds a secret for the cluster, unless there is one.
func (p Plan) Write(dir string) error {
	if err := p.check(); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	secret := localcluster.SecretPath(dir)
	if _, err := os.Stat(secret); errors.Is(err, fs.ErrNotExist) {
		if err := os.WriteFile(secret, []byte(trust.NewSecret()+"\n"), 0o600); err != nil {
			return err
		}
	}
	text, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(planPath(dir), append(text, '\n'), 0o600)
}

// ReadPlan reads the plan in a folder, which the operator may have edited.
func ReadPlan(dir string) (p Plan, err error) {
	text, err := textfile.Read(planPath(dir))
	if err != nil {
		return p, fmt.Errorf("read the plan: %w", err)
	}
	dec := json.NewDecoder(bytes.NewReader(text))
	dec.DisallowUnknownFields()
	if err = dec.Decode(&p); err == nil {
		err = p.check()
	}
	if err != nil {
		return p, fmt.Errorf("%s: %w", planPath(dir), err)
	}
	return p, nil
}

// readToken returns the admin's token for the cluster of the plan in dir.
func readToken(dir string) (string, error) {
	secret, err := textfile.Read(localcluster.SecretPath(dir))
	if err != nil {
		return "", fmt.Errorf("read the secret: %w", err)
	}
	keys, err := trust.New(strings.TrimSpace(string(secret)))
	if err != nil {
		return "", err
	}
	return keys.Token(), nil
}
