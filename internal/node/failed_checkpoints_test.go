package node

import (
	"net/http"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// notingLedger notes the requests whose answers it is given.
type notingLedger struct {
	Ledger
	seqs []actor.Seq
}

func (l *notingLedger) Keep(seq actor.Seq, _ []byte) { l.seqs = append(l.seqs, seq) }

// An answer that the ledger has dropped would come back as the newest, and push out one that a repeat is owed.
func TestOnlyAnAnswerThatIsStillHeldIsRenamed(t *testing.T) {
	inc, ledger := &incarnation{node: new(Node)}, new(notingLedger)
	for seq := range actor.Seq(actor.KeptAnswers + 1) {
		inc.keepNew(ledger, keptAnswer{seq: seq, header: http.Header{peer.HeaderCheckpoint: {"1"}}}, seq < 2)
	}
	ledger.seqs = nil
	inc.progress.Epoch = 2 // Checkpoint 1 has failed.
	inc.renameKeptAnswers(ledger)
	if !slices.Equal(ledger.seqs, []actor.Seq{1}) {
		t.Errorf("the answers to %v were kept again, want only that to request 1", ledger.seqs)
	}
}
