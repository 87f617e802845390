package agent

import (
	"net/http"
	"sync"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// jobs counts the running processes that hold their actor awake. Each answer tells the node that there are some,
// and the node then asks to hear of their end.
type jobs struct {
	mu      sync.Mutex
	running int
	// none is closed when running falls to zero. It is nil until there has been a job.
	none chan struct{}
}

func (j *jobs) add() {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.running == 0 {
		j.none = make(chan struct{})
	}
	j.running++
}

func (j *jobs) remove() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.running--
	if j.running == 0 {
		close(j.none)
	}
}

// announce has an answer say whether there are jobs.
func (j *jobs) announce(w http.ResponseWriter) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.running > 0 {
		w.Header().Set(protocol.HeaderJobs, "true")
	}
}

// await serves protocol.AwaitJobs.
func (j *jobs) await(w http.ResponseWriter, r *http.Request) {
	j.mu.Lock()
	none := j.none
	j.mu.Unlock()
	if none != nil {
		select {
		case <-none:
		case <-r.Context().Done():
			panic(http.ErrAbortHandler)
		}
	}
	w.WriteHeader(http.StatusNoContent)
}
