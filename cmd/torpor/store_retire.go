//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

func init() { register("store", storeRetireCommand) }

func storeRetireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire NAME (--dir DIR | --join HOST[:PORT])",
		Short: "Move a store server's packs to the others, and then remove it from the cluster",
		Long: "Move a store server's packs to the others, and then remove it from the cluster.\n" +
			"The server may be down for good. The nodes do the moving, and go on if this command is stopped.",
		Args: takes(1),
	}
	access := directAccessFlags(cmd)
	// --cancel keeps a retiring server, and spares the copying that is left. It is off because it reverses the command. Turn it on
	// after retiring the wrong server. Its gain was not measured. See journal/repair.md.
	cancel := cmd.Flags().Bool("cancel", false, "keep a server that has begun to retire")
	// --accept-loss lets a server go without proof that its packs have other copies. It is off because it can drop a last copy.
	// Turn it on only when that disk is gone for good. Its gain was not measured. See journal/bugs/STO-11.md.
	acceptLoss := cmd.Flags().Bool("accept-loss", false, "remove a server with no proof, though its disk may have the last copy of a pack")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx := cmd.Context()
		name := args[0]
		reg, err := access.connect(cmd)
		if err != nil {
			return err
		}
		defer reg.Close()
		if err := reg.MarkRetiring(ctx, name, !*cancel, replica.Copies); err != nil || *cancel {
			return err
		}
		st := replica.New(access.keys, "", newLog())
		defer st.Close()
		r := retirement{reg: reg, st: st, keys: access.keys, name: name, acceptLoss: *acceptLoss, progress: cmd.ErrOrStderr()}
		if err := r.await(ctx); err != nil {
			return err
		}
		if err := reg.RemoveStore(ctx, r.server); err != nil {
			return err
		}
		if wantsJSON(cmd) {
			return printJSON(cmd, map[string]string{"retired": name})
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s is retired, and may be stopped. Take its line out of the join file\n", name)
		return err
	}
	return cmd
}

// A retirement is the wait until one server can be removed.
type retirement struct {
	reg        *registry.Registry
	st         *replica.Store
	keys       *trust.Keys
	name       string
	acceptLoss bool
	progress   io.Writer
	lastNews   string
	// server is its entry as of the first look at its present retirement. What the looks show holds only for that one.
	server actor.StoreServer
}

// await returns once the server is not needed.
//
// Two looks in a row must find no pack that needs it, because the second catches puts that were under way during the first.
// The others must then prove that they have everything. They must even if the server is empty, since its real disk may only be unmounted.
// They are asked for that proof too if the count stands still, because a server whose disk has failed cannot delete its dead packs.
func (r *retirement) await(ctx context.Context) error {
	const stalled = time.Minute
	var (
		emptyLooks, lastLeft int
		movedAt              = time.Now()
		nextProof            time.Time
	)
	for wait.Sleep(ctx, time.Second) == nil {
		servers, err := r.reg.Stores(ctx)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(servers, func(s actor.StoreServer) bool { return s.Name == r.name && s.Retiring })
		if i < 0 {
			return fmt.Errorf("%s is no longer retiring", r.name)
		}
		if r.server.Name == "" || servers[i].Retirement != r.server.Retirement {
			r.server, emptyLooks = servers[i], 0
		}
		r.st.SetServers(servers)
		left, err := repair.Remaining(ctx, r.st, r.name)
		emptyLooks++
		if left > 0 || err != nil {
			emptyLooks = 0
		}
		if left != lastLeft {
			lastLeft, movedAt = left, time.Now()
		}
		switch {
		case err != nil:
			r.tell("waiting: " + err.Error())
		case emptyLooks < 2:
			r.tell(fmt.Sprintf("%d packs still need %s", left, r.name))
		case r.acceptLoss:
			return nil
		}
		if began := time.Now(); (emptyLooks >= 2 || time.Since(movedAt) > stalled) && began.After(nextProof) {
			err := r.proveOthersHaveAll(ctx, servers)
			if err == nil {
				return nil
			}
			if emptyLooks >= 2 {
				r.tell(fmt.Sprintf("waiting: %s may have the last copy of a pack, so start it on its own disk, or use --accept-loss: %v", r.name, err))
			}
			// The proof reads the whole store, so it gets a fifth of the time.
			nextProof = time.Now().Add(4 * time.Since(began))
		}
	}
	return fmt.Errorf("%s is still retiring: run this again to finish, or with --cancel", r.name)
}

// tell prints news, unless it was the last to be printed.
func (r *retirement) tell(news string) {
	if news != r.lastNews {
		r.lastNews = news
		fmt.Fprintln(r.progress, news)
	}
}

// proveOthersHaveAll does `torpor store check` on the servers that are up and staying.
func (r *retirement) proveOthersHaveAll(ctx context.Context, servers []actor.StoreServer) error {
	others := replica.New(r.keys, "", newLog())
	defer others.Close()
	others.SetServers(slices.DeleteFunc(servers, func(s actor.StoreServer) bool {
		asking, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		return s.Retiring || seaweed.Serves(asking, s.Addr, r.keys) != nil
	}))
	summary, err := checkStore(ctx, r.reg, others, r.keys, replica.Copies, replica.Copies)
	if err == nil && len(summary.Problems) > 0 {
		f := summary.Problems[0]
		err = fmt.Errorf("%s %s: %s", f.Kind, f.Name, f.Problem)
	}
	return err
}
