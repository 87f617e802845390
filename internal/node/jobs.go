package node

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"time"
)

// A detached command holds its actor awake until it ends. Each answer of the guest agent says whether there are such jobs, which
// asks for the longest hold that the template allows. No answer may come when the last has ended, so the node itself asks to hear of that.
// So does the next node, after a move. If it cannot, the hold runs out as any other does. See journal/detached-jobs.md.

// These repeat package protocol, which this one may not import.
const (
	headerJobs = "Agent-Jobs"
	awaitJobs  = "GET /agent.Jobs/Await HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
)

// jobHold has the two parts of an incarnation's hold while the node waits for jobs to end. Node.mu guards it.
type jobHold struct {
	forJobs time.Time
	// asked is the end of the hold that the guest has asked for with Torpor-Keep-Awake.
	asked time.Time
}

func (inc *incarnation) askedHoldLocked() time.Time {
	if inc.jobs != nil {
		return inc.jobs.asked
	}
	return inc.holdUntil
}

func (inc *incarnation) setAskedHoldLocked(until time.Time) {
	inc.holdUntil = until
	if inc.jobs != nil {
		inc.jobs.asked = until
		inc.holdUntil = later(until, inc.jobs.forJobs)
	}
}

// holdForJobsLocked begins the hold for jobs, or renews it. notify tells the actor of its end.
func (inc *incarnation) holdForJobsLocked(until time.Time, notify func()) {
	if inc.jobs == nil {
		inc.jobs = &jobHold{asked: inc.holdUntil}
		inc.node.work.Go(func() { inc.followJobs(notify) })
	}
	inc.jobs.forJobs = until
	inc.setAskedHoldLocked(inc.jobs.asked)
}

// followJobs ends the hold for jobs when they have ended.
func (inc *incarnation) followJobs(notify func()) {
	mu := &inc.node.mu
	mu.Lock()
	defer mu.Unlock()
	ended := true
	// An answer that has renewed the hold meanwhile may tell of a newer job.
	for seen := (time.Time{}); ended && seen != inc.jobs.forJobs; {
		seen = inc.jobs.forJobs
		mu.Unlock()
		ended = inc.jobsEnd()
		mu.Lock()
	}
	if ended {
		inc.holdUntil = inc.jobs.asked
		notify()
	}
	inc.jobs = nil
}

// jobsEnd waits until the guest agent has no jobs, and returns false if it cannot tell.
func (inc *incarnation) jobsEnd() bool {
	conn, err := inc.instance.Dial(inc.ctx, agentPort)
	if err != nil {
		return false
	}
	defer conn.Close()
	defer context.AfterFunc(inc.ctx, func() { conn.Close() })()
	if _, err := io.WriteString(conn, awaitJobs); err != nil {
		return false
	}
	resp, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, 4<<10)), nil)
	return err == nil && resp.StatusCode == http.StatusNoContent
}
