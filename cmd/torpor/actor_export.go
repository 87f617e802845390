package main

import (
	"io"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
)

func init() { register("actor", actorExportCommand, actorImportCommand) }

func actorExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export ID FILE",
		Short: "Write an actor to a file, with its memory and its template",
		Long: `Write an actor to FILE, with its memory, processes and files, and its template's command and limits.
It runs on, or sleeps on. The file is not encrypted. If FILE is -, it goes to stdout.`,
		Example: "  torpor actor export work work.actor\n  torpor actor export work work.tar --files",
		Args:    takes(2),
	}
	// --files gives a tar, which any tool can read and a tenant may import. It is off because the memory is then left behind.
	// Turn it on to get at the files. It has no gain to measure. See journal/exports.md.
	onlyFiles := cmd.Flags().Bool("files", false, "write only its files, as a tar")
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		id, file := args[0], args[1]
		export := c.Export
		if *onlyFiles {
			export = c.ExportFiles
		}
		written := newMeter()
		progress(cmd).Say("Exporting %s: %v", id, written)
		var e client.Exported
		write := func(w io.Writer) (err error) {
			e, err = export(cmd.Context(), id, io.MultiWriter(w, written))
			warnOfForkedRollback(cmd, c, id, e, err)
			return err
		}
		if file == "-" {
			return result{}, write(os.Stdout)
		}
		err := replaceFile(file, write)
		return says(e, "Exported %s at checkpoint %d to %s (%s)", id, e.Checkpoint, file, humanize.IBytes(written.Load())), err
	})
}

func actorImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import ID FILE",
		Short: "Make an actor from an exported one, of this cluster or another",
		Long: `Make a new actor from the FILE of "torpor actor export". If FILE is -, it comes from stdin.

That is for admins. Import only a file that you trust: the host's kernel mounts the disk in it,
and it says which hosts the actor may reach. A tar of files is not trusted, so a tenant may import one.`,
		Example: "  torpor actor import work work.actor\n  torpor actor import work work.tar --template base",
		Args:    takes(2),
	}
	template := cmd.Flags().String("template", "", "FILE is a tar of all the actor's files, and this `template` gives the command and limits")
	memory := cmd.Flags().Bool("memory", true, "keep its memory; with =false its command starts afresh, on any sandbox build")
	cmd.MarkFlagsMutuallyExclusive("template", "memory")
	return withClient(cmd, func(c *client.Client, args []string) (_ result, err error) {
		id, file := args[0], os.Stdin
		if args[1] != "-" {
			if file, err = os.Open(args[1]); err != nil {
				return result{}, err
			}
			defer file.Close()
		}
		sent := newMeter()
		progress(cmd).Say("Importing %s: %v", id, sent)
		body := io.TeeReader(file, sent)
		switch {
		case *template != "":
			err = c.ImportFiles(cmd.Context(), id, *template, body)
		case *memory:
			err = c.Import(cmd.Context(), id, body)
		default:
			err = c.ImportWithoutMemory(cmd.Context(), id, body)
		}
		return says(map[string]string{"id": id}, "Imported %s", id), err
	})
}
