package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/template/base"
)

func init() {
	register("", group("template", "Manage templates: the files, command and limits that actors start from"))
	register("template", templateListCommand, templateShowCommand, templateDeleteCommand)
}

func templateListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the templates", Args: takes(0)}
	return withClient(cmd, func(c *client.Client, _ []string) (result, error) {
		templates, err := c.Templates(cmd.Context())
		return result{map[string]any{"templates": templates}, func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tMEMORY\tDISK\tWARM\tCOMMAND")
			for _, t := range templates {
				fmt.Fprintf(w, "%s\t%s\t%s\t%t\t%q\n", t.Name, (*size)(&t.Memory), (*size)(&t.Disk), t.Warm, t.Command)
			}
			if !slices.ContainsFunc(templates, func(t client.Template) bool { return t.Name == base.Name }) {
				fmt.Fprintf(cmd.ErrOrStderr(),
					"There is also %s, with the agent, git, Python, Node and gcc. It is made when an actor first asks for it.\n", base.Name)
			}
		}}, err
	})
}

func templateShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show NAME",
		Short: "Show a template's source, date, command, limits and network",
		Args:  takes(1),
	}
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		t, err := c.Template(cmd.Context(), args[0])
		if client.Code(err) == client.NotFound && args[0] == base.Name {
			err = exitError{statusFailed, fmt.Errorf("%w\nIt is made for its first actor: `torpor actor create ID`", err)}
		}
		return result{t, func(w io.Writer) {
			created := "unknown"
			if !t.Created.IsZero() {
				created = localTime(t.Created)
			}
			fmt.Fprintf(w, "Name\t%s\nCreated\t%s\n", t.Name, created)
			if t.Digest != "" {
				fmt.Fprintf(w, "Source\t%s\nDigest\t%s\n", cmp.Or(t.Source, "a tar"), t.Digest)
			}
			if t.Replaced {
				fmt.Fprintln(w, "Replaced\tit is deleted with its last actor")
			}
			fmt.Fprintf(w, "Command\t%q\nPort\t%d\n", t.Command, t.Port)
			fmt.Fprintf(w, "Workdir\t%q\nUser\t%s\nEnv\t%q\n", cmp.Or(t.Workdir, "/"), cmp.Or(t.User, "root"), t.Env)
			fmt.Fprintf(w, "Warm\t%t\nSnapshot\t%t\nEgress\t%s\n", t.Warm, t.Snapshot, cmp.Or(strings.Join(t.AllowEgress, ", "), "none"))
			if len(t.EgressHeaders) > 0 {
				fmt.Fprintf(w, "Egress headers\t%v\n", (*headerList)(&t.EgressHeaders))
			}
			fmt.Fprintf(w, "Concurrent\t%t\nPrivileged\t%t\nKeep connection\t%t\n", t.Concurrent, t.Privileged, t.KeepConnection)
			fmt.Fprintf(w, "Memory\t%s\nDisk\t%s\n", (*size)(&t.Memory), (*size)(&t.Disk))
			fmt.Fprintf(w, "CPUs\t%g\nProcesses\t%d\nMax busy\t%v\nIgnore sync\t%t\n", t.CPUs, t.Processes, t.MaxBusy, t.IgnoreSync)
			fmt.Fprintf(w, "Exact timers\t%t\n", t.ExactTimers)
		}}, err
	})
}

func templateDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete NAME", Short: "Delete a template that no actor uses", Args: takes(1)}
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		err := c.DeleteTemplate(cmd.Context(), args[0])
		return says(map[string]string{"deleted": args[0]}, "Deleted template %s", args[0]), err
	})
}
