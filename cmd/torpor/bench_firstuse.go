//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/lab/bench/firstuse"
	"github.com/torpor-dev/torpor/internal/template/base"
)

func init() { register("bench", benchFirstUseCommand) }

func benchFirstUseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "first-use",
		Short: "First commands, and everyday tools against native, on the cluster at TORPOR_URL",
		Args:  takes(0),
	}
	b := firstuse.Bench{Say: func(step string) { fmt.Fprintln(cmd.ErrOrStderr(), step) }}
	f := cmd.Flags()
	f.StringVar(&b.Template, "template", base.Name, "base, or one made with --base")
	f.IntVar(&b.AtOnce, "at-once", 20, "how many actors are made, and woken, together")
	f.IntVar(&b.Rounds, "rounds", 15, "how often")
	f.IntVar(&b.Files, "files", 30000,
		"files in the repository and the tar; 0 leaves the tools out, which need root on a machine like the nodes'")
	f.StringVar(&b.Rootfs, "rootfs", "", "the `tar` from make tools-rootfs, of which --template was made; adds npm ci, vitest and java")
	shortForm(cmd, "--files=3000")
	return withClient(cmd, func(c *client.Client, _ []string) (result, error) {
		c = &client.Client{URL: c.URL, Token: c.Token, HTTP: c.HTTP} // This one does not retry, which would hide failures.
		b.API = c
		if b.AtOnce < 1 || b.Rounds < 1 {
			return result{}, errors.New("--at-once and --rounds must be above zero")
		}
		program, err := os.Executable()
		b.Projects = b.Rootfs != ""
		if err == nil && b.Files > 0 && !b.Projects {
			b.Rootfs, err = base.Files(filepath.Dir(program))
		}
		if err != nil {
			return result{}, err
		}
		latencies, err := b.Commands(cmd.Context())
		var tools []firstuse.Ratio
		if err == nil && b.Files > 0 {
			tools, err = b.Tools(cmd.Context())
		}
		return result{map[string]any{"commands": latencies, "tools": tools}, func(w io.Writer) {
			fmt.Fprintln(w, "\tCOUNT\tP50 MS\tP99 MS\tMAX MS")
			for _, l := range latencies {
				p99 := "-"
				if l.P99 > 0 {
					p99 = fmt.Sprintf("%.0f", l.P99)
				}
				fmt.Fprintf(w, "%s\t%d\t%.0f\t%s\t%.0f\n", l.What, l.Count, l.Median, p99, l.Max)
			}
			if len(tools) > 0 {
				fmt.Fprintln(w, "\tNATIVE MS\tACTOR MS\tRATIO\tNATIVE CPU MS\tACTOR CPU MS")
			}
			for _, r := range tools {
				fmt.Fprintf(w, "%s\t%.0f\t%.0f\t%.1f\t%.0f\t%.0f\n", r.What, r.Native, r.Actor, r.Actor/r.Native, r.NativeCPU, r.ActorCPU)
			}
		}}, err
	})
}
