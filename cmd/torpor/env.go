//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
)

func init() { register("", envCommand) }

func envCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "env --dir DIR",
		Short: "Print the variables that point a shell at a cluster on this machine",
		Args:  takes(0),
	}
	cmd.Example = `  eval "$(sudo torpor env --dir /var/lib/torpor)"`
	dir := cmd.Flags().String("dir", "/var/lib/torpor", "the `folder` that torpor up was given")
	jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		info, err := localcluster.Read(*dir)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return fmt.Errorf("no cluster is up in %s\nStart one with `torpor up --dir %s`, or give another --dir", *dir, shellWord(*dir))
		case errors.Is(err, fs.ErrPermission):
			return fmt.Errorf("%w\nIt holds the admin's token, so run this with sudo", err)
		case err != nil:
			return err
		case info.IsCopyIn(*dir):
			return fmt.Errorf("no cluster is up in %s, which is a copy\nStart it with `torpor up --dir %s`, or give another --dir",
				*dir, shellWord(*dir))
		}
		env := map[string]string{"TORPOR_URL": info.Routers[0], "TORPOR_ROUTERS": strings.Join(info.Routers, ","), "TORPOR_TOKEN": info.Token}
		return result{env, func(w io.Writer) {
			for _, name := range []string{"TORPOR_URL", "TORPOR_ROUTERS", "TORPOR_TOKEN"} {
				fmt.Fprintf(w, "export %s=%s\n", name, shellWord(env[name]))
			}
		}}.print(cmd)
	}
	return cmd
}
