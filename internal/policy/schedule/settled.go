package schedule

// A plan looks at every actor of the node, and each request changes its actor's state at least twice. While nobody waits and RAM is
// not short, it does not matter which of the running actors are idle. Such changes therefore call for no plan.

// Settled reports whether a Plan would decide nothing new, unless because time has passed.
func (t *Table[K]) Settled() bool { return t.slack > 0 }

// settle follows a plan, and finds how much more RAM the running actors may take before the next.
func (t *Table[K]) settle(c *tally[K]) {
	t.slack = t.lowerMark(c) - c.used
	for _, e := range t.entries {
		if !e.isPlain() || e.Wants != e.hasWorker() || e.Awake && !e.Wants {
			t.slack = 0
		}
	}
}

// unsettle takes account of an actor's new state.
func (t *Table[K]) unsettle(e *entry[K], s *State) {
	staysRunning := e.order == Run && s.Wants && s.Awake && s.Rung == e.Rung && s.isPlain()
	if !t.Settled() || !staysRunning || max(s.Bytes, s.Expect) > t.largest {
		t.slack = 0
		return
	}
	t.slack -= max(s.Bytes, s.Expect) - max(e.Bytes, e.Expect)
}

// isPlain reports whether an actor asks for no move, and has a worker that no quota and no save bears on.
func (s *State) isPlain() bool {
	return s.Reason == NoReason && s.Moving == NoMove && !s.MayGiveWay && !(s.Wants && (s.Saving || s.Quota > 0))
}
