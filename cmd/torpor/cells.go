//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/front"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/support/stopsignal"
)

func init() { register("", cellsCommand) }

// ownFlags are those of `torpor up` that need a value for each cell, or a change to the front.
var ownFlags = []string{"--dir", "--port", "--store", "--cold-store", "--tls-cert"}

func cellsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cells --dir DIR --count N [-- FLAGS]",
		Short: "Run several clusters and a front on this machine",
		Long: `Run several clusters, which are then called cells, and a front for them on this machine, in the foreground.

Each cell is a ` + "`torpor up`" + ` in DIR/cell-N, which is given FLAGS. Once they all serve, DIR/cells.json
lists them, as ` + "`torpor front`" + ` needs. Ctrl-C stops them all, and the same --dir brings them all back.`,
		Example: "  torpor cells --dir /var/lib/torpor --count 3 -- --workers 4 --node-memory 4GiB",
	}
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if cmd.ArgsLenAtDash() != 0 {
			return takes(0)(cmd, args)
		}
		for _, arg := range args {
			if name, _, _ := strings.Cut(arg, "="); slices.Contains(ownFlags, name) {
				return usageError("the cells cannot be given %s here: run each with `torpor up`, and then `torpor front`", name)
			}
		}
		return nil
	}
	cells := localcluster.Cells{Log: newLog()}
	flags := cmd.Flags()
	flags.StringVar(&cells.Dir, "dir", "", "`folder` for all of the cells' data")
	flags.IntVar(&cells.Count, "count", 0, "number of cells. Those that the folder has already are always started")
	port := flags.Uint16("port", 7420, "port of the front; 0 picks a free one")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if cells.Dir, err = realDir(cells.Dir); err != nil {
			return err
		}
		if cells.Program, err = os.Executable(); err != nil {
			return err
		}
		socket, err := listener.Socket(fmt.Sprint("127.0.0.1:", *port))
		if err != nil {
			return err
		}
		defer socket.Close()
		// A closed pipe must not end this process before the cells have stopped.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
		ctx, giveUp := stopsignal.Notify(cmd.Context())
		cells.GiveUp = giveUp
		cells.Args = args
		return cells.Run(ctx, func(infos []localcluster.Info) error {
			var file front.File
			for i, info := range infos {
				file.Cells = append(file.Cells, front.Cell{Name: localcluster.CellName(i), Routers: info.Routers, Token: info.Token})
			}
			text, _ := json.MarshalIndent(file, "", "  ") // It has only strings.
			if err := os.WriteFile(filepath.Join(cells.Dir, "cells.json"), append(text, '\n'), 0o600); err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), cellsAreUp, len(infos), "http://"+socket.Addr().String(), torporWithRights(cells.Program),
				shellWord(filepath.Join(cells.Dir, localcluster.CellName(0))), localcluster.CellName(0), shellWord(cells.Program))
			return front.Serve(ctx, socket, front.Config{Cells: file.Cells, Log: cells.Log})
		})
	}
	return cmd
}

const cellsAreUp = `%d cells are up behind %s. Ctrl-C stops them. To make a tenant in the first, in another shell:

  eval "$(%s env --dir %s)"
  export TORPOR_URL=%[2]s TORPOR_TOKEN="$TORPOR_TOKEN@%[5]s"
  %[6]s tenant create acme
  export TORPOR_TOKEN="$(%[6]s token create --tenant acme)"
  %[6]s actor create acme-work

`
