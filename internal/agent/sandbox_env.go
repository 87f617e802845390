package agent

import (
	"maps"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// defaultEnv returns the variables that a call's process gets, unless the call sets them itself.
// An E2B sandbox's id comes with each call and is not kept, so a fork's commands get the fork's.
func (a *Agent) defaultEnv(c *call) map[string]string {
	env := map[string]string{}
	if id := c.r.Header.Get(protocol.HeaderSandbox); id != "" {
		env["E2B_SANDBOX"] = "true"
		env["E2B_SANDBOX_ID"] = id
	}
	maps.Copy(env, a.currentDefaults().Envs)
	return env
}
