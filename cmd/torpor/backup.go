//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/admin/console"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/backup"
	"github.com/torpor-dev/torpor/internal/storage/cold"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

func init() {
	register("", group("backup", "Back up a running cluster, and restore it"))
	register("backup", backupCreateCommand, backupListCommand, backupCheckCommand, backupPruneCommand)
}

// defaultBackupRate is meant to leave a cluster's disks to its wakes. It is a judgement.
const defaultBackupRate = 200 << 20

func backupCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create DEST (--dir DIR | --join HOST[:PORT])",
		Short: "Back up a running cluster to a folder or a bucket",
		Long: `Back up a running cluster to DEST, which is a folder or s3://BUCKET/PREFIX.

The backup has every request that was answered before it began, or else the command names the
actor and exits with 1. It copies only what DEST lacks.
It is encrypted, and is of no use without the cluster's secret, so keep a copy of that elsewhere.`,
		Example: "  torpor backup create /mnt/backups/torpor --dir /var/lib/torpor",
		Args:    takes(1),
	}
	access := directAccessFlags(cmd)
	access.storeFlag(cmd)
	options := backup.Options{Rate: defaultBackupRate}
	cmd.Flags().Var((*size)(&options.Rate), "rate", "the most to copy in a second")
	// --reread mends a destination whose packs have rotted. It is off because it reads the whole backup, where a plain one reads only
	// what has changed. Turn it on when `torpor backup check` has failed. See journal/backups.md.
	cmd.Flags().BoolVar(&options.Reread, "reread", false, "also read what DEST has already, and replace what is damaged")
	return withBackupProgress(cmd, "back up to", func(ctx context.Context, dest string, p *backup.Progress) (result, []string, error) {
		ctx, giveUp := context.WithCancelCause(ctx)
		defer giveUp(nil)
		reg, err := access.connectAsPeer(cmd)
		if err != nil {
			return result{}, nil, err
		}
		defer reg.Close()
		go func() { giveUp(watchRegistry(ctx, reg)) }()
		st, closeStore, err := access.reachStore(ctx, reg)
		if err != nil {
			return result{}, nil, err
		}
		defer closeStore()
		if err := checkStore(ctx, reg, st, access.keys); err != nil {
			return result{}, nil, cmp.Or(context.Cause(ctx), err)
		}
		to, err := store.Find(ctx, dest)
		if err != nil {
			return result{}, nil, err
		}
		defer to.Close()
		from := backup.Source{Registry: reg, Store: st, Packs: cold.Tiered(st, reg), Keys: access.keys}
		s, err := backup.Create(ctx, from, to, options, p)
		flaws := slices.Clone(s.Damaged)
		for _, line := range s.Unsaved {
			flaws = append(flaws, console.Harmless("the backup may lack the latest work of "+line))
		}
		for what, why := range s.LeftOut {
			fmt.Fprintln(cmd.ErrOrStderr(), console.Harmless("torpor: the backup does without "+what+": "+why))
		}
		return says(s, "Made backup %s of %d actors and %d templates, which added %s. A restore needs the cluster's secret.",
			s.Name, s.Actors, s.Templates, humanize.IBytes(uint64(s.Added))), flaws, cmp.Or(context.Cause(ctx), err)
	})
}

func backupListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list DEST",
		Short:   "List the backups in a folder or a bucket",
		Example: "  torpor backup list /mnt/backups/torpor --secret-file /var/lib/torpor/secret",
	}
	return withDestination(cmd, "list", func(ctx context.Context, d backup.Destination, _ *backup.Progress) (result, []string, error) {
		all, err := d.List(ctx)
		var damaged []string
		if err != nil && len(all) > 0 {
			damaged, err = []string{err.Error()}, nil
		}
		return result{all, func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tTOOK\tACTORS\tTEMPLATES\tADDED\tDAMAGED\tRESTORE")
			for _, s := range all {
				fmt.Fprintf(w, "%s\t%v\t%d\t%d\t%s\t%d\t%s\n",
					s.Name, s.Ended.Sub(s.Began), s.Actors, s.Templates, humanize.IBytes(uint64(s.Added)), len(s.Damaged), s.Line())
			}
		}}, damaged, err
	})
}

func backupNameFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("backup", "", "the backup's `NAME` (default: the newest)")
}

func backupCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "check DEST",
		Short:   "Read all of a backup, and say what is missing or damaged",
		Example: "  torpor backup check /mnt/backups/torpor --secret-file /var/lib/torpor/secret",
	}
	name := backupNameFlag(cmd)
	return withDestination(cmd, "check", func(ctx context.Context, d backup.Destination, p *backup.Progress) (result, []string, error) {
		s, err := d.Find(ctx, *name)
		if err == nil {
			s.Damaged, err = d.Check(ctx, s, p)
		}
		return says(s, "Checked backup %s: %d actors and %d templates, in %s.",
			s.Name, s.Actors, s.Templates, humanize.IBytes(uint64(p.Bytes.Load()))), s.Damaged, err
	})
}

func backupPruneCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "prune DEST --keep N",
		Short:   "Delete all but the newest backups, and free what only they needed",
		Example: "  torpor backup prune /mnt/backups/torpor --keep 7 --secret-file /var/lib/torpor/secret",
	}
	keep := cmd.Flags().Int("keep", 0, "how many backups to keep of the original, and of each restore; one that is not whole does not count")
	abandon := cmd.Flags().StringSlice("abandon", nil, "keep no backup of this `RESTORE`, which torpor backup list names")
	return withDestination(cmd, "prune", func(ctx context.Context, d backup.Destination, p *backup.Progress) (result, []string, error) {
		if *keep < 1 {
			return result{}, nil, usageError("give --keep 1 or more")
		}
		pruned, err := d.Prune(ctx, *keep, p, *abandon...)
		for _, name := range pruned.Damaged {
			fmt.Fprintf(cmd.ErrOrStderr(), "torpor: backup %s is not whole, and was not counted: see `torpor backup check`\n", name)
		}
		if pruned.Stuck > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "torpor: %d unneeded packs cannot be deleted: repair the destination's file system\n", pruned.Stuck)
		}
		return says(pruned, "Deleted %d backups and %d packs.", len(pruned.Backups), pruned.Packs), nil, err
	})
}

// withDestination is withBackupProgress for a command that needs only a destination and the secret.
func withDestination(cmd *cobra.Command, doing string,
	run func(context.Context, backup.Destination, *backup.Progress) (result, []string, error)) *cobra.Command {
	readSecret := secretFlag(cmd)
	return withBackupProgress(cmd, doing, func(ctx context.Context, dest string, p *backup.Progress) (result, []string, error) {
		keys, err := readSecret()
		if err != nil {
			return result{}, nil, err
		}
		d, err := openDestination(ctx, dest, keys)
		if err != nil {
			return result{}, nil, err
		}
		defer d.Store.Close()
		return run(ctx, d, p)
	})
}

func openDestination(ctx context.Context, dest string, keys *trust.Keys) (backup.Destination, error) {
	st, err := store.Find(ctx, dest)
	if err != nil {
		return backup.Destination{}, err
	}
	return backup.Open(ctx, st, keys)
}

// withBackupProgress sets up a command whose argument is a destination. It shows how far run has come, and prints its result.
// It fails if run has found anything damaged.
func withBackupProgress(cmd *cobra.Command, doing string,
	run func(ctx context.Context, dest string, p *backup.Progress) (_ result, damaged []string, _ error)) *cobra.Command {
	if cmd.Flags().Lookup("json") == nil {
		jsonFlag(cmd)
	}
	cmd.Args = takes(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		p, stop := showBackupProgress(cmd.Context())
		res, damaged, err := run(cmd.Context(), args[0], p)
		stop()
		if err != nil {
			return fmt.Errorf("%s %s: %w", doing, args[0], err)
		}
		if err := res.print(cmd); err != nil || len(damaged) == 0 {
			return err
		}
		return fmt.Errorf("all is whole but these:\n%s", strings.Join(damaged, "\n"))
	}
	return cmd
}

// logProgressEvery is how often a command whose stderr is no terminal says how far it has come.
const logProgressEvery = 10 * time.Second

// showBackupProgress shows p on stderr until stop is called.
func showBackupProgress(ctx context.Context) (p *backup.Progress, stop func()) {
	p = new(backup.Progress)
	copied := newMeter()
	text := func() string {
		copied.Store(uint64(p.Bytes.Load()))
		if unsaved := p.Unsaved.Load(); unsaved > 0 {
			return fmt.Sprintf("waiting for the saves of %d actors", unsaved)
		}
		if p.Total.Load() == 0 {
			return copied.String()
		}
		return fmt.Sprintf("%d of %d checkpoints, %v", p.Done.Load(), p.Total.Load(), copied)
	}
	if console.IsTerminal(os.Stderr) {
		line, stop := console.NewProgress(os.Stderr)
		line.Show(text)
		return p, stop
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for wait.Sleep(ctx, logProgressEvery) == nil {
			fmt.Fprintln(os.Stderr, "torpor:", text())
		}
	}()
	return p, cancel
}
