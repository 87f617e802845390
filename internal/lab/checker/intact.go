package checker

import (
	"fmt"
	"strings"
)

// checkIntact passes on what the guest found when it checked its memory against its files.
func (l *actorHistory) checkIntact() {
	for _, out := range l.outputs {
		if len(out.Damage) > 0 {
			l.fail(ErrIntact, "its %s at %v says: %s", out.Via, out.Seen, strings.Join(out.Damage, "; "))
		}
	}
	for _, n := range l.requests {
		if skew := l.h.Run.Skew; l.h.clocksAgree(n.seen) && (n.Made+skew < n.op.Sent || n.Made-skew > n.seen) {
			l.fail(ErrIntact, "its clock read %v during %s", n.Made, n.op)
		}
	}
}

// checkNonces finds a kernel random source that repeated itself, in one actor or across two.
func checkNonces(h *History) (found []error) {
	drawn := map[string]string{}
	for _, link := range h.Links {
		if hash, ok := drawn[link.Nonce]; ok && hash != link.Hash {
			found = append(found, fmt.Errorf("%w: actor %s: the kernel gave the random bytes %s twice", ErrIntact, link.Actor, link.Nonce))
		}
		drawn[link.Nonce] = link.Hash
	}
	return found
}
