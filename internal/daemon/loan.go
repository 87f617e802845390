package daemon

import "time"

// A small node sets aside two thirds of its bound, and uses much of that only to be quicker: for garbage, and for cached files.
// A wake that waits for RAM loses far more than those gain. So the node lends them to its guests while the busy ones are short.
// journal/small-tails.md has the figures.
const (
	// needLasts is how long the guests' greatest need is remembered. It is a judgement.
	needLasts = 30 * time.Second
	// nextWakes is kept ready beside the busy guests, since a loan takes a moment. It is enough for two small guests.
	nextWakes = 128 << 20
)

// loan is what the guests have of the heap's room, and of warmMemory.
type loan struct{ heap, warm int64 }

// lendable returns the most that can be lent while so many bytes of the heap are live.
// Saves may take the heap's part back at any moment. So it is no more than the slack, which covers it until guests have made room.
func (d *daemon) lendable(live int64) loan {
	return loan{heap: min(max(d.heapMemory()-heapFor(live), 0), minSlack), warm: d.warmMemory() / 2}
}

func (l loan) total() int64 { return l.heap + l.warm }

// upTo returns so many bytes of the loan, or all of it if that is less.
func (l loan) upTo(bytes int64) loan {
	heap := min(max(bytes, 0), l.heap)
	return loan{heap: heap, warm: min(max(bytes-heap, 0), l.warm)}
}

// guestsNeed remembers the most RAM that busy guests have lately needed. The zero value is ready.
type guestsNeed struct {
	most int64
	at   time.Time
}

// note takes what they need now, and returns the RAM that the guests should have.
func (g *guestsNeed) note(busy int64, now time.Time) int64 {
	if busy >= g.most || now.Sub(g.at) > needLasts {
		g.most = busy
		g.at = now
	}
	return g.most + nextWakes
}
