package node

import (
	"net/http"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// A durable answer names the checkpoint that it waits for, and is kept for repeats before that is complete.
// If the save fails, the next checkpoint takes its place. The kept answer is renamed before that one's cut,
// so no complete checkpoint holds an answer that names a failed one, whatever has become of the answer's client.

// failedRun is a run of checkpoints that have failed, both ends included.
type failedRun struct{ first, last actor.Epoch }

// keptAnswer is an answer as it is kept for repeats.
type keptAnswer struct {
	seq    actor.Seq
	status int
	header http.Header
	body   []byte
	nth    int // nth is its place among the answers that the incarnation has kept.
}

// nameCheckpoint makes h name the checkpoint that has taken the place of the one that it names, if that has failed.
func (inc *incarnation) nameCheckpoint(h http.Header) {
	named := checkpointOf(h)
	inc.node.mu.Lock()
	defer inc.node.mu.Unlock()
	for _, run := range inc.failed {
		if run.first <= named && named <= run.last {
			peer.SetNumber(h, peer.HeaderCheckpoint, run.last+1)
		}
	}
}

// keep puts an answer in the ledger. The caller holds cutMu.
func (inc *incarnation) keep(ledger Ledger, k keptAnswer) {
	inc.nameCheckpoint(k.header)
	ledger.Keep(k.seq, encodeAnswer(k.status, k.header, k.body))
}

// keepNew is keep for an answer that has just ended.
// One that it pushes out of the ledger is never renamed, since that would bring it back in the place of a newer one.
func (inc *incarnation) keepNew(ledger Ledger, k keptAnswer, durable bool) {
	inc.keep(ledger, k)
	inc.answersKept++
	k.nth = inc.answersKept
	inc.provisional = slices.DeleteFunc(inc.provisional, func(old keptAnswer) bool { return k.nth-old.nth >= actor.KeptAnswers })
	if durable {
		inc.provisional = append(inc.provisional, k)
	}
}

// renameKeptAnswers comes just before a cut, when the last save has ended one way or the other. The caller holds cutMu.
func (inc *incarnation) renameKeptAnswers(ledger Ledger) {
	head := inc.rec.Head.Epoch
	last := inc.progress.Epoch - 1
	if last > head && last >= inc.activated.Epoch {
		inc.noteFailed(last)
		for _, k := range inc.provisional {
			if checkpointOf(k.header) == last {
				inc.keep(ledger, k)
			}
		}
	}
	inc.provisional = slices.DeleteFunc(inc.provisional, func(k keptAnswer) bool { return checkpointOf(k.header) <= last })
}

// noteFailed notes that a checkpoint will never be complete. It may have been noted before.
func (inc *incarnation) noteFailed(checkpoint actor.Epoch) {
	inc.node.mu.Lock()
	defer inc.node.mu.Unlock()
	if n := len(inc.failed); n > 0 && inc.failed[n-1].last+1 >= checkpoint {
		inc.failed[n-1].last = checkpoint
	} else {
		inc.failed = append(inc.failed, failedRun{checkpoint, checkpoint})
	}
}
