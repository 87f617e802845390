package agent

import (
	"fmt"
	"os"
	"os/exec"

	"github.com/torpor-dev/torpor/test/rig"
)

// createTemplate runs `torpor template create`, for a template that several tests share.
func createTemplate(args ...string) error {
	cmd := exec.Command(rig.Program, append([]string{"template", "create"}, args...)...)
	cmd.Env = append(os.Environ(), rig.ClientEnv(running.Info())...)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}
