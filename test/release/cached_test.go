package release

import (
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

func TestARootFileSystemIsMadeOnceForEachRecipe(t *testing.T) {
	t.Parallel()
	dir := rig.TempDir(t)
	must(t, dir, "echo one >hook; touch runs")
	const command = `sh -ec 'echo >>runs; cp hook "$0"; test ! -e fail' @OUT@/files.tar`
	cached := `XDG_CACHE_HOME="$PWD/a cache" ` + rig.Root + "/mk/cached.sh out hook -- " + command
	for _, step := range []struct{ what, script, want string }{
		{"three checkouts at once", cached + " & " + cached + " & " + cached + "; wait", "one 1"},
		{"after a copy was written to", "echo spoiled >out/files.tar; " + cached, "one 1"},
		{"another command", cached + " more", "one 2"},
		{"another input, and a failure", "echo two >hook; touch fail; if " + cached + "; then exit 1; fi", "one 3"},
		{"after that failure", "rm fail; " + cached, "two 4"},
		{"six days later", `touch -d '6 days ago' "a cache"/torpor/rootfs/*; ` + cached, "two 4"},
		{"eight days later", `touch -d '8 days ago' "a cache"/torpor/rootfs/*; ` + cached, "two 5"},
	} {
		must(t, dir, step.script)
		got := strings.Fields(must(t, dir, "cat out/files.tar; wc -l <runs"))
		rig.Equal(t, step.what+": the file, and how often it was made", strings.Join(got, " "), step.want)
	}
	rig.Equal(t, "what is left", must(t, dir, `ls -A out; ls -A "a cache"/torpor/rootfs | wc -l`), "files.tar\n2\n")
}
