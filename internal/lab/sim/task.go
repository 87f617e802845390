package sim

import (
	"iter"
	"slices"
	"time"
)

// process is something that can be stalled or killed.
type process struct {
	clock         *clock
	dead, stalled bool
	missed        []func() // missed has the calls that came while it was stalled.
}

// do calls fn now, or once the process runs again.
func (p *process) do(fn func()) {
	switch {
	case p.dead:
	case p.stalled:
		p.missed = append(p.missed, fn)
	default:
		fn()
	}
}

func (p *process) after(d time.Duration, fn func()) { p.clock.after(d, func() { p.do(fn) }) }

// resume ends a stall, and makes the calls that were missed.
func (p *process) resume() {
	missed := p.missed
	p.stalled = false
	p.missed = nil
	for _, fn := range missed {
		p.do(fn)
	}
}

// task stands for a goroutine. Only one runs at a time, and until it waits, so no order is left to chance.
type task struct {
	*process
	thread   *thread         // thread is nil once the task has ended.
	run      func()          // run lets the task go on until it next waits.
	notified bool            // notified is set while a call of run is planned.
	alarms   []time.Duration // alarms are the times for which a notification is planned.
}

// thread is a coroutine that runs one task after another.
type thread struct {
	job   func()
	yield func(struct{}) bool
	next  func() (struct{}, bool)
	stop  func()
}

// stopped unwinds the tasks that are still waiting when a run ends.
type stopped struct{}

// spawn starts a task in the process. It first runs as an event of its own.
func (p *process) spawn(job func(*task)) *task {
	c := p.clock
	t := &task{process: p, thread: c.thread()}
	t.thread.job = func() {
		job(t)
		c.idle = append(c.idle, t.thread)
		t.thread = nil
	}
	resume := func() {
		t.notified = false
		if t.thread != nil {
			t.thread.next()
		}
	}
	t.run = func() { p.do(resume) }
	t.notify()
	return t
}

// thread returns an idle coroutine, or makes one.
func (c *clock) thread() *thread {
	if n := len(c.idle) - 1; n >= 0 {
		th := c.idle[n]
		c.idle = c.idle[:n]
		return th
	}
	th := new(thread)
	th.next, th.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if r := recover(); r != nil && r != (stopped{}) {
				panic(r)
			}
		}()
		th.yield = yield
		for {
			th.job()
			if !yield(struct{}{}) {
				return
			}
		}
	})
	c.threads = append(c.threads, th)
	return th
}

func (c *clock) close() {
	for _, th := range c.threads {
		th.stop()
	}
}

// notify has the task look again at what it waits for.
func (t *task) notify() {
	if !t.notified && t.thread != nil {
		t.notified = true
		t.clock.after(0, t.run)
	}
}

// await waits until done returns true or the deadline comes, and reports whether done did. Whoever makes it true must notify the task.
func (t *task) await(deadline time.Duration, done func() bool) bool {
	c := t.clock
	for !done() {
		if c.now >= deadline {
			return false
		}
		if deadline != forever && !slices.Contains(t.alarms, deadline) {
			t.alarms = append(slices.DeleteFunc(t.alarms, func(at time.Duration) bool { return at <= c.now }), deadline)
			c.at(deadline, t.notify)
		}
		if !t.thread.yield(struct{}{}) {
			panic(stopped{})
		}
	}
	return true
}

func (t *task) sleep(d time.Duration) { t.await(t.clock.now+d, func() bool { return false }) }

// latch is closed once, and waited for by any number of tasks.
type latch struct {
	closed  bool
	waiters []*task
}

func (l *latch) close() {
	l.closed = true
	for _, t := range l.waiters {
		t.notify()
	}
	l.waiters = nil
}

// wait reports whether the latch was closed by the deadline.
func (l *latch) wait(t *task, deadline time.Duration) bool {
	if !l.closed {
		l.waiters = append(l.waiters, t)
	}
	return t.await(deadline, func() bool { return l.closed })
}

// countdown returns a function that calls done at its nth call.
func countdown(n int, done func()) func() {
	return func() {
		n--
		if n == 0 {
			done()
		}
	}
}
