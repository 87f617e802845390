// Package enroll lists a store server in the registry, when the server starts with an empty disk or its address changes.
// It also keeps a registry that has been emptied from overlooking the server.
package enroll

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// Store lists s in the registry, unless a note in dir says that this has been done. So a server that restarts needs no quorum in
// the registry, and one that has been retired stays retired. A listed server that has lost its disk is marked as filling.
// named says whether the join file names s. A server that is new to the cluster is refused without that.
func Store(ctx context.Context, s actor.StoreServer, dir string, named bool, join []string, keys *trust.Keys, log *slog.Logger) error {
	path := filepath.Join(dir, "enrolled")
	place := s.Machine
	if s.Zone != "" {
		place += " of zone " + s.Zone
	}
	note := fmt.Sprintf("%s at %s on %s in %s\n", s.Name, s.Addr, place, s.Dir)
	last, _ := os.ReadFile(path)
	empty := len(last) == 0 || !seaweed.HasVolumes(dir)
	if string(last) == note && !empty {
		return nil
	}
	log.Info("enrolling in the registry", "join", join)
	lastName, _, _ := strings.Cut(string(last), " at ")
	instance, err := register(ctx, s, folder{lastName: lastName, empty: empty, named: named}, join, keys)
	if err != nil {
		return fmt.Errorf("enrol %s: %w", s.Name, err)
	}
	if empty {
		notePending(dir, instance)
	}
	if err := os.WriteFile(path, []byte(note), 0o600); err != nil {
		// The disk may be full. The server starts all the same, because its packs can still be read.
		log.Warn("the next start will need the registry too", "error", err)
	}
	return nil
}

// HasMoved reports whether dir, an absolute path, has the data of a server that was enrolled under another path.
func HasMoved(dir string) bool {
	note, _ := os.ReadFile(filepath.Join(dir, "enrolled"))
	return len(note) > 0 && !strings.HasSuffix(string(note), " in "+dir+"\n") && seaweed.HasVolumes(dir)
}

// Addr returns the address at which the server of dir is enrolled.
func Addr(dir string) (addr string, err error) {
	note, err := os.ReadFile(filepath.Join(dir, "enrolled"))
	_, rest, _ := strings.Cut(string(note), " at ")
	addr, _, _ = strings.Cut(rest, " ")
	return addr, err
}

// folder is what is known of a server before it enrols.
type folder struct {
	lastName string // lastName is the name under which its folder was enrolled, or empty if it never was.
	empty    bool   // empty is set if the folder has no data.
	named    bool   // named is set if the join file names the server.
}

// register puts s in the registry, and returns that registry's Instance.
func register(ctx context.Context, s actor.StoreServer, f folder, join []string, keys *trust.Keys) (string, error) {
	// A rebuild may have stopped for lack of store servers. It keeps those that enrol before it is run again.
	reg, err := registry.ConnectToRebuild(ctx, join, keys)
	if err != nil {
		return "", err
	}
	defer reg.Close()
	return reg.Instance(), putEntry(ctx, reg, s, f, keys)
}

// putEntry is register, once it has connected.
func putEntry(ctx context.Context, reg *registry.Registry, s actor.StoreServer, f folder, keys *trust.Keys) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := make(chan []actor.StoreServer, 1)
	err := reg.Stores().Watch(ctx, func(servers []actor.StoreServer) {
		select {
		case first <- servers:
		default:
		}
	})
	if err != nil {
		return err
	}
	servers := <-first
	at := slices.IndexFunc(servers, func(other actor.StoreServer) bool { return other.Name == s.Name })
	if at >= 0 {
		s = s.WithRetirementOf(servers[at])
		if f.empty {
			if err := checkReplaced(ctx, servers[at], s, servers, keys); err != nil {
				return err
			}
			s.Filling = rand.Text()
		}
		if s == servers[at] {
			return nil
		}
	} else if f.lastName != "" {
		if err := checkUnlisted(ctx, reg, s.Name, f.lastName); err != nil {
			return err
		}
	} else if !f.named {
		return fmt.Errorf(`the join file does not name this server, so a rebuild could overlook it. Add the line "store %s %s" to that file, `+
			"and to its copy off the cluster", s.Name, s.Addr)
	}
	// An empty disk at another server's address takes the place of that one's disk.
	// Of the servers with one address, the nodes see only the one whose name sorts first, so that one gets the mark.
	// If it is retiring they see the other, and the mark only keeps the cluster unready until the retirement is over.
	for _, other := range servers {
		if !f.empty || other.Name == s.Name || other.Addr != s.Addr {
			continue
		}
		if s.Name < other.Name {
			s.Filling = rand.Text()
		} else if err := reg.Stores().MarkFilling(ctx, other.Name); err != nil {
			return err
		}
		break
	}
	if at >= 0 {
		return reg.Stores().Update(ctx, s)
	}
	return reg.Stores().Put(ctx, s)
}

// answerTimeout is how long a listed server gets to show that it still runs. It is a judgement.
const answerTimeout = 5 * time.Second

// checkReplaced returns nil if the empty server s may take the entry of listed, which has its name. Nothing would find that one's packs.
func checkReplaced(ctx context.Context, listed, s actor.StoreServer, servers []actor.StoreServer, keys *trust.Keys) error {
	hasItsAddress := func(other actor.StoreServer) bool { return other.Name != listed.Name && other.Addr == listed.Addr }
	if listed.Addr == s.Addr || slices.ContainsFunc(servers, hasItsAddress) {
		return nil
	}
	client, err := seaweed.NewClient(listed.Addr, keys)
	if err != nil {
		return nil // No server can have that address.
	}
	defer client.Close()
	asking, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	if client.Ping(asking) != nil {
		return ctx.Err()
	}
	return fmt.Errorf("a server of that name is running at %s, and this folder is empty: give this one a --name of its own", listed.Addr)
}

// checkUnlisted returns nil if the registry omits a server only because it has lost its data. The rebuild needs that server.
func checkUnlisted(ctx context.Context, reg *registry.Registry, name, lastName string) error {
	if name != lastName {
		return fmt.Errorf("this folder belongs to the server %s: give that --name, or empty the folder to join afresh", lastName)
	}
	state, err := reg.Catalog().State(ctx)
	if err != nil || state.Generation == 0 { // No node has ever started on this registry.
		return err
	}
	return errors.New("the registry does not list this folder's server. If it was retired, empty the folder to join afresh. " +
		"If the registry has been put back, keep this folder: empty the members' folders, and run `torpor registry rebuild`")
}
