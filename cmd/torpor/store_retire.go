package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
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
	cancel := cmd.Flags().Bool("cancel", false, "keep a server that has begun to retire")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx := cmd.Context()
		name := args[0]
		reg, err := access.connect(cmd)
		if err != nil {
			return err
		}
		defer reg.Close()
		if err := markRetiring(ctx, reg, name, !*cancel); err != nil || *cancel {
			return err
		}
		st := replica.New(access.keys, "", newLog())
		defer st.Close()
		if err := awaitEmpty(ctx, reg, st, name, cmd.ErrOrStderr()); err != nil {
			return err
		}
		if err := reg.RemoveStore(ctx, name); err != nil {
			return err
		}
		if wantsJSON(cmd) {
			return printJSON(cmd, map[string]string{"retired": name})
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s is retired, and may be stopped\n", name)
		return err
	}
	return cmd
}

// markRetiring sets or clears a server's Retiring flag. It refuses to leave fewer servers than a pack has copies.
func markRetiring(ctx context.Context, reg *registry.Registry, name string, retiring bool) error {
	servers, err := reg.Stores(ctx)
	if err != nil {
		return err
	}
	var names []string
	staying := 0
	for _, s := range servers {
		names = append(names, s.Name)
		if s.Name != name && !s.Retiring {
			staying++
		}
	}
	i := slices.Index(names, name)
	switch {
	case i < 0:
		return fmt.Errorf("there is no store server named %s, only %q", name, names)
	case retiring && staying < replica.Copies:
		return fmt.Errorf("that would leave %d store servers for %d copies: add one first", staying, replica.Copies)
	}
	servers[i].Retiring = retiring
	return reg.PutStore(ctx, servers[i])
}

// awaitEmpty returns once two looks in a row find no pack that needs the server. The second look catches puts that were under way
// during the first.
func awaitEmpty(ctx context.Context, reg *registry.Registry, st *replica.Store, name string, progress io.Writer) error {
	lastNews := ""
	for emptyLooks := 0; emptyLooks < 2; {
		if wait.Sleep(ctx, time.Second) != nil {
			return fmt.Errorf("%s is still retiring: run this again to finish, or with --cancel", name)
		}
		servers, err := reg.Stores(ctx)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(servers, func(s actor.StoreServer) bool { return s.Name == name && s.Retiring }) {
			return fmt.Errorf("%s is no longer retiring", name)
		}
		st.SetServers(servers)
		left, err := repair.Remaining(ctx, st, name)
		news := fmt.Sprintf("%d packs still need %s", left, name)
		if err != nil {
			news = "waiting: " + err.Error()
		}
		emptyLooks++
		if left > 0 || err != nil {
			emptyLooks = 0
		}
		if news != lastNews {
			lastNews = news
			fmt.Fprintln(progress, news)
		}
	}
	return nil
}
