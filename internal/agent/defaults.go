package agent

import (
	"encoding/json"
	"log"
	"os"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// KeepDefaults has the agent keep in a file what /init tells it, so that a reboot does not lose it.
// It takes up what an earlier agent left there.
//
// Preconditions: the agent has not begun to serve.
func (a *Agent) KeepDefaults(path string) {
	a.defaultsFile = path
	text, err := os.ReadFile(path)
	if err != nil {
		// There has been no /init.
		return
	}
	var kept protocol.Init
	if err := json.Unmarshal(text, &kept); err != nil {
		log.Printf("torpor-agent: ignoring %s: %v", path, err)
		return
	}
	a.addDefaultsLocked(kept)
}

// saveDefaultsLocked only logs a failure, since an actor with a full disk must still get its variables.
//
// Preconditions: a.mu is held.
func (a *Agent) saveDefaultsLocked() {
	if a.defaultsFile == "" {
		return
	}
	text, _ := json.Marshal(protocol.KeptDefaults{Init: a.defaults, OnlyTold: true}) // Strings can always be encoded.
	fresh := a.defaultsFile + ".new"
	err := os.WriteFile(fresh, text, 0o600)
	if err == nil {
		err = os.Rename(fresh, a.defaultsFile)
	}
	if err != nil {
		log.Printf("torpor-agent: a reboot will lose the sandbox's variables: %v", err)
	}
}
