package main

import (
	"fmt"
	"slices"
	"time"
)

// capacity is what the running jobs may claim together.
type capacity struct {
	cores float64
	mib   int
}

// scenarios returns how many jobs that keep deadlines may run at once.
func (c capacity) scenarios() int { return max(1, int(c.cores/coresPerScenario)) }

// A queue decides when each job starts.
type queue struct {
	capacity  capacity
	shortages func(cores float64) load
	execute   func(*job) result // execute is called in a goroutine of the job's own.
	finished  func(result)

	waiting, running []*job
	errs             map[*job]error // errs has an entry for each job that has ended.
}

// run returns when every job has a result. The jobs are in the order in which they should start.
func (q *queue) run(jobs []*job) {
	q.waiting = slices.Clone(jobs)
	q.errs = map[*job]error{}
	ended := make(chan result)
	for len(q.waiting)+len(q.running) > 0 {
		if j := q.next(); j != nil {
			q.waiting = without(q.waiting, j)
			q.running = append(q.running, j)
			err := q.failureBefore(j)
			go func() {
				if err != nil {
					ended <- result{job: j, err: err}
					return
				}
				ended <- q.execute(j)
			}()
			continue
		}
		select {
		case r := <-ended:
			q.running = without(q.running, r.job)
			q.errs[r.job] = r.err
			q.finished(r)
		case <-time.After(loadPeriod): // A shortage may have ended.
		}
	}
}

func without(jobs []*job, j *job) []*job {
	return slices.DeleteFunc(jobs, func(other *job) bool { return other == j })
}

// next returns the job that should start now, if any. When the first job that is ready does not fit, the rest
// wait too. Otherwise small jobs would take each core that came free, and a large one would be left to the end.
func (q *queue) next() *job {
	for _, j := range q.waiting {
		if !q.ready(j) {
			continue
		}
		if !q.fits(j) {
			return nil
		}
		return j
	}
	return nil
}

func (q *queue) ready(j *job) bool {
	for _, earlier := range j.after {
		if _, ended := q.errs[earlier]; !ended {
			return false
		}
	}
	earlierPhase := func(other *job) bool { return other.phase() < j.phase() }
	if slices.ContainsFunc(q.running, earlierPhase) || slices.ContainsFunc(q.waiting, earlierPhase) {
		return false
	}
	scenarios, large := 0, 0
	for _, other := range q.running {
		if other.deadlines {
			scenarios++
		}
		if other.large {
			large++
		}
	}
	if j.large && large >= mostLarge {
		return false
	}
	return !j.deadlines || scenarios < q.capacity.scenarios()
}

// fits lets a job that is larger than the machine run by itself.
func (q *queue) fits(j *job) bool {
	if len(q.running) == 0 {
		return true
	}
	claimed := j.needs
	for _, other := range q.running {
		claimed.cores += other.needs.cores
		claimed.mib += other.needs.mib
	}
	if claimed.cores > q.capacity.cores || claimed.mib > q.capacity.mib {
		return false
	}
	// As many scenarios run at once on a busy machine as on an idle one. Nor do builds wait, since the tests wait for them.
	mustFindCores := j.tests != nil && !j.deadlines
	short := q.shortages(j.needs.cores)
	return !short.ram && !(short.cores && mustFindCores)
}

// failureBefore returns an error if a job that j needs has failed.
func (q *queue) failureBefore(j *job) error {
	for _, earlier := range j.after {
		if err := q.errs[earlier]; err != nil {
			return fmt.Errorf("it needs %q, which failed: %w", earlier.name, err)
		}
	}
	return nil
}
