package agent

import (
	"cmp"
	"os"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// environmentOf returns the template's variables for a process of an account.
func environmentOf(acc account) map[string]string {
	env := map[string]string{}
	for _, pair := range os.Environ() {
		key, value, _ := strings.Cut(pair, "=")
		env[key] = value
	}
	// If the template sets no HOME, the runtime sets root's, as whom the agent runs.
	if !acc.isTemplates || env["HOME"] == "" || env["HOME"] == userOf("0:0").HomeDir && !strings.Contains(env[protocol.Stated], "HOME") {
		env["HOME"] = acc.user.HomeDir
	}
	delete(env, protocol.Stated)
	return env
}

// keepPath sees to it that a login shell of E2B's SDK has env's PATH, though /etc/profile sets its own in most images. It changes
// argv or env. A PATH that the caller has chosen holds exactly, and the template's keeps what the profiles add.
func keepPath(argv []string, env map[string]string, isCallers bool) {
	restore := protocol.RestorePath
	if isCallers {
		restore = "PATH=${TORPOR_PATH-$PATH}; unset TORPOR_PATH"
	} else if cmp.Or(env["PATH"], protocol.DefaultPath) == protocol.DefaultPath {
		return
	}
	switch {
	case len(argv) == 4 && slices.Equal(argv[:3], []string{"/bin/bash", "-l", "-c"}): // This is how the SDK runs a command.
		argv[3] = "TORPOR_PATH='" + strings.ReplaceAll(env["PATH"], "'", `'\''`) + "'; " + restore + "; " + argv[3]
	case slices.Equal(argv, []string{"/bin/bash", "-i", "-l"}): // This is the SDK's terminal.
		env["TORPOR_PATH"] = env["PATH"]
		env["PROMPT_COMMAND"] = strings.TrimSpace(env["PROMPT_COMMAND"] + "\n" + restore)
	}
}
