package nodelog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/nodelog/wire"
)

// Proof says what a seal may take for granted.
type Proof struct {
	// Acknowledged is what Writer.Acknowledged of this same log returned at some time, as the node's last heartbeat has it.
	// It may be nil.
	Acknowledged []Length
	// Rebuild is set when the registry's disks are in doubt. Anchors then prove nothing, and every keeper must answer.
	Rebuild bool
	// Without names store servers that are lost for good or retired. The seal does not wait for their keepers.
	Without []string
}

// Seal seals a log, and returns its entries in order. They include all whose appends have succeeded or ever will, and may include
// others. It fails with ErrUnproven if it cannot prove that, and may have sealed the log even so.
//
// A witness is a copy that its keeper knows, and that is as long as that keeper once acknowledged. Each of these is a proof:
//
//   - The witnesses have two keepers and one anchor in common with every quorum.
//   - They have one keeper in common with every quorum, and one anchor that has never restarted, and so has no old disk.
//   - Everybody has answered, so waiting would show no more, and the witnesses have one copy in common with every quorum.
func (c *Client) Seal(ctx context.Context, log Log, proof Proof) ([][]byte, error) {
	return c.read(ctx, log, proof, wire.Seal)
}

// CheckSeal returns the error that Seal would return now. It seals nothing.
func (c *Client) CheckSeal(ctx context.Context, log Log, proof Proof) error {
	_, err := c.read(ctx, log, proof, wire.Peek)
	return err
}

// read asks for a log's copies with op, until they prove that the longest is whole.
func (c *Client) read(ctx context.Context, log Log, proof Proof, op wire.Op) ([][]byte, error) {
	codec, err := newCodec(log.Key)
	if err != nil {
		return nil, err
	}
	h := hearing{log: log, proof: proof, codec: codec}
	h.awaited = slices.DeleteFunc(log.sites(), proof.excuses)
	var problems []string
	for a := range c.hearAll(ctx, log, op) {
		if err := h.hear(a); err != nil {
			problems = append(problems, fmt.Sprintf("%s: %v", a.site, err))
		}
		if h.proven() {
			return h.longest, nil
		}
	}
	return nil, unproven(log, problems)
}

// Fence seals a log without reading it. No check passes once it has succeeded.
func (c *Client) Fence(ctx context.Context, log Log) error {
	var heard, lasted tally
	var problems []string
	for a := range c.hearAll(ctx, log, wire.Fence) {
		if a.err != nil {
			problems = append(problems, fmt.Sprintf("%s: %v", a.site, a.err))
			continue
		}
		heard.add(a.site)
		if a.Lasted {
			lasted.add(a.site)
		}
		if log.isSealedBy(heard, lasted) {
			return nil
		}
	}
	return unproven(log, problems)
}

func unproven(log Log, problems []string) error {
	slices.Sort(problems)
	return fmt.Errorf("seal the log of %s: %w (%s)", log.Node, ErrUnproven, strings.Join(problems, "; "))
}

// isSealedBy reports whether some copies, of which so many have lasted, are enough while the others are silent.
// If the anchors may have old disks, that takes one keeper more, since a keeper may have been put back together with them.
func (l Log) isSealedBy(copies, lasted tally) bool {
	need := l.overlap()
	if lasted.anchors < need.anchors {
		need.keepers = min(need.keepers+1, len(l.Keepers))
	}
	return copies.reaches(need)
}

func (p Proof) excuses(at site) bool {
	if at.anchor {
		return p.Rebuild
	}
	return slices.Contains(p.Without, at.Name)
}

// A hearing is what one seal has heard so far.
type hearing struct {
	log   Log
	proof Proof
	codec codec

	awaited   []site // awaited have neither answered nor been excused.
	witnesses tally
	lasted    tally // lasted counts the witnesses whose processes opened the log.
	longest   [][]byte
}

// hear takes in an answer, and says why if it is not a witness's.
func (h *hearing) hear(a answer) error {
	if a.err != nil {
		return a.err
	}
	h.awaited = slices.DeleteFunc(h.awaited, a.site.is)
	if !a.Known {
		return errors.New("it does not know the log")
	}
	entries, err := h.codec.entries(a.data)
	if err != nil {
		return err
	}
	if len(entries) > len(h.longest) {
		h.longest = entries
	}
	i := slices.IndexFunc(h.log.sites(), a.site.is)
	if i < len(h.proof.Acknowledged) && Length(len(a.data)) < h.proof.Acknowledged[i] {
		return fmt.Errorf("its disk is old: it has %d bytes of the log, and once had %d", len(a.data), h.proof.Acknowledged[i])
	}
	if a.site.anchor && h.proof.Rebuild {
		return nil
	}
	h.witnesses.add(a.site)
	if a.Lasted {
		h.lasted.add(a.site)
	}
	return nil
}

func (h *hearing) proven() bool {
	if h.log.isSealedBy(h.witnesses, h.lasted) {
		return true
	}
	overlap := h.log.overlap()
	return len(h.awaited) == 0 && (h.witnesses.keepers >= overlap.keepers || h.witnesses.anchors >= overlap.anchors)
}
