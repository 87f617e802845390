package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
)

// release names this version of Torpor. The suffix says that it has not been released yet.
const release = "0.1.0-dev"

// commit is set by the linker, when `make torpor` runs in a Git checkout.
var commit string

func init() { register("", versionCommand) }

// version is the result of `torpor version`. A field is empty if it is not known.
type version struct {
	Release      string `json:"release"`
	Commit       string `json:"commit"`
	Go           string `json:"go"`
	SandboxBuild string `json:"sandbox_build"`
	Format       string `json:"format"`
	OldestFormat string `json:"oldest_format"`
	Protocol     string `json:"protocol"`
}

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "version",
		Short: "Print this program's release, commit, Go version, sandbox build, format and protocol",
		Args:  takes(0),
	}
	jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		v := version{
			Release:      release,
			Commit:       cmp.Or(commit, commitStampedByGo()),
			Go:           runtime.Version(),
			SandboxBuild: currentSandboxBuild(),
			Format:       strconv.Itoa(pack.Version),
			OldestFormat: strconv.Itoa(pack.OldestVersion),
			Protocol:     actor.Protocol,
		}
		return result{v, v.write}.print(cmd)
	}
	return cmd
}

func (v version) write(w io.Writer) {
	fmt.Fprintf(w, "Release\t%s\n", v.Release)
	fmt.Fprintf(w, "Commit\t%s\n", cmp.Or(v.Commit, "unknown"))
	fmt.Fprintf(w, "Go\t%s\n", v.Go)
	fmt.Fprintf(w, "Sandbox build\t%s\n", cmp.Or(v.SandboxBuild, "none beside this program"))
	fmt.Fprintf(w, "Format\t%s (reads %s to %[1]s)\n", v.Format, v.OldestFormat)
	fmt.Fprintf(w, "Protocol\t%s\n", v.Protocol)
}

// commitStampedByGo returns the commit that a plain `go build` records. The Makefile turns that off, with -buildvcs=false.
func commitStampedByGo() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return ""
	}
	for _, setting := range info.Settings {
		if setting.Key == "vcs.revision" {
			return setting.Value
		}
	}
	return ""
}

// currentSandboxBuild returns the build on which a node that is started from this program boots its guests.
// A machine that only runs the client has none, so that is not an error.
func currentSandboxBuild() string {
	program, err := os.Executable()
	if err != nil {
		return ""
	}
	build, err := os.ReadFile(filepath.Join(filepath.Dir(program), "sandbox", "current"))
	if err != nil {
		return ""
	}
	return strings.TrimSpace(string(build))
}
