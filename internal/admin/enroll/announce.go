package enroll

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// A store server that holds data must say so to a registry that has been emptied: see storelist.KeepAnnouncing.
// Every server also keeps the list of servers: see storelist.KeepStoreList.
// The server's own process becomes SeaweedFS, so a second process, the announcer, does both for it.
// The announcer reads its orders from a pipe whose other end the server holds, and so ends when the server does.

// orders is what an announcer is told.
type orders struct {
	Server actor.StoreServer
	Join   []string
	Secret string
}

// StartAnnouncer starts cmd, which must call RunAnnouncer with its standard input. The announcer lasts as long as this process,
// even through an exec.
//
// Preconditions: this process starts no other afterwards.
func StartAnnouncer(cmd *exec.Cmd, s actor.StoreServer, join []string, keys *trust.Keys) error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	defer writer.Close()
	// It holds nothing in the server's folder, not even the log, so the disk can be unmounted as soon as the server has ended.
	cmd.Dir = "/"
	cmd.Env = []string{} // The operator's environment may hold secrets, such as a bucket's password.
	cmd.Stdin = reader
	if err := cmd.Start(); err != nil {
		return err
	}
	// The duplicate is not closed by exec.
	if _, err := syscall.Dup(int(writer.Fd())); err != nil {
		return err
	}
	return json.NewEncoder(writer).Encode(orders{Server: s, Join: join, Secret: keys.Secret()})
}

// RunAnnouncer is the work of the process that StartAnnouncer starts. It returns when input or ctx ends.
// It first calls followFormat with the server's folder.
func RunAnnouncer(ctx context.Context, input io.Reader, followFormat func(dir string)) error {
	var o orders
	if err := json.NewDecoder(input).Decode(&o); err != nil {
		return err
	}
	followFormat(o.Server.Dir)
	keys, err := trust.New(o.Secret)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var enrolling sync.WaitGroup
	defer enrolling.Wait()
	defer cancel()
	enrolling.Go(func() { keepEnrolled(ctx, o.Server, o.Join, keys) })
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, input)
	}()
	dir := o.Server.Dir
	var working errgroup.Group
	working.Go(func() error {
		return storelist.KeepAnnouncing(ctx, o.Join, keys, o.Server, func() bool { return seaweed.HoldsData(dir) })
	})
	working.Go(func() error {
		save := func(list actor.StoreList) error {
			// A rebuild did not know whether this server belongs to the registry. That it has joined shows that it does.
			if slices.ContainsFunc(list.Servers, func(s actor.StoreServer) bool { return s.Name == o.Server.Name && roster.IsNowhere(s) }) {
				if _, err := register(ctx, o.Server, folder{lastName: o.Server.Name}, o.Join, keys); err != nil {
					return err
				}
			}
			// The list is saved afterwards, so a report that fails is made again.
			if list.Generation != roster.Kept(dir).Generation {
				if err := reportIfAhead(ctx, o.Server, o.Join, keys); err != nil {
					return err
				}
			}
			list.Keeper = o.Server.Name
			return roster.Keep(dir, list)
		}
		return storelist.KeepStoreList(ctx, o.Join, keys, o.Server.Addr, roster.Kept(dir), save)
	})
	return working.Wait()
}
