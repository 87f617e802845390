package agent

import "sync"

// maxNamedCalls is how many finished calls of one kind the agent remembers. It is a judgement.
const maxNamedCalls = 1024

// namedCalls makes a call that has a name safe to send again. A second run could delete or overwrite what was made after the first.
type namedCalls struct {
	mu sync.Mutex
	// results has a function for each name, which does the work once and then returns its result to every caller.
	results map[string]func() error
	// finished lists the names of the calls that have ended, oldest first. One that still runs is never forgotten.
	finished []string
}

// once returns the work of a call. If its name is known, that only waits for the result of the first.
func (r *namedCalls) once(name string, work func() error) func() error {
	if name == "" {
		return work
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.results == nil {
		r.results = map[string]func() error{}
	}
	if r.results[name] == nil {
		r.results[name] = sync.OnceValue(func() error {
			defer r.finish(name)
			return work()
		})
	}
	return r.results[name]
}

func (r *namedCalls) finish(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.finished = append(r.finished, name)
	if len(r.finished) > maxNamedCalls {
		delete(r.results, r.finished[0])
		r.finished = r.finished[1:]
	}
}
