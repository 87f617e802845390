//go:build linux

package main

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
)

// joinFileFlag finds a command's join file.
type joinFileFlag struct{ given, secretFile *pflag.Flag }

// addJoinFileFlag adds --join-file to a command that has --secret-file.
func addJoinFileFlag(cmd *cobra.Command) joinFileFlag {
	flags := cmd.Flags()
	flags.String("join-file", "", "`file` that names the cluster and its store servers (default: \"join\", beside --secret-file)")
	return joinFileFlag{given: flags.Lookup("join-file"), secretFile: flags.Lookup("secret-file")}
}

// isGiven reports whether the operator has chosen the file.
func (f joinFileFlag) isGiven() bool { return f.given.Value.String() != "" }

// path returns "" if neither flag is given.
func (f joinFileFlag) path() string {
	if f.isGiven() || f.secretFile.Value.String() == "" {
		return f.given.Value.String()
	}
	return localcluster.JoinPath(filepath.Dir(f.secretFile.Value.String()))
}

// read returns an empty file if there is none in the default place. A cluster from before join files has none.
func (f joinFileFlag) read() (roster.JoinFile, error) {
	file, err := roster.ReadJoinFile(f.path())
	if errors.Is(err, fs.ErrNotExist) && !f.isGiven() {
		return file, nil
	}
	return file, err
}
