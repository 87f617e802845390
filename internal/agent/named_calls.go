package agent

import (
	"os"
	"sync"
)

// maxRemovals is how many finished removals the agent remembers. It is a judgement.
const maxRemovals = 1024

// removals makes a Remove that has a name safe to send again. A second run could delete what was made after the first.
type removals struct {
	mu sync.Mutex
	// results has a function for each name, which runs the removal once and then returns its result to every caller.
	results map[string]func() error
	// finished lists the names of the removals that have ended, oldest first. One that still runs is never forgotten.
	finished []string
}

// once returns the work of a Remove. If its name is known, that only waits for the result of the first.
func (r *removals) once(name, path string) func() error {
	if name == "" {
		return func() error { return os.RemoveAll(path) }
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.results == nil {
		r.results = map[string]func() error{}
	}
	if r.results[name] == nil {
		r.results[name] = sync.OnceValue(func() error {
			defer r.finish(name)
			return os.RemoveAll(path)
		})
	}
	return r.results[name]
}

func (r *removals) finish(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.finished = append(r.finished, name)
	if len(r.finished) > maxRemovals {
		delete(r.results, r.finished[0])
		r.finished = r.finished[1:]
	}
}
