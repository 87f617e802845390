package e2b

import (
	"net/http"
	"time"

	"github.com/torpor-dev/torpor/internal/node/peer"
)

// sandboxWait is the default Torpor-Wait of a call into a sandbox. The SDK never sends such a call again, so a burst of them
// must queue for about as long as the SDK waits, which is 60 s. The rest of that is for a refusal to arrive with its reason.
const sandboxWait = 55 * time.Second

// SandboxWait returns the default Torpor-Wait of a request, if it is a call into a sandbox.
func SandboxWait(r *http.Request) (wait time.Duration, ok bool) {
	_, hasAddress := addressOf(r)
	return sandboxWait, hasAddress || r.URL.Path == filesPath
}

// waitOf returns how long a request may be held.
func (s *Server) waitOf(r *http.Request) (time.Duration, error) {
	if wait, ok := SandboxWait(r); ok && r.Header.Get(peer.HeaderWait) == "" {
		r.Header.Set(peer.HeaderWait, wait.String()) // Config.Forward reads it again.
	}
	return s.Wait(r)
}
