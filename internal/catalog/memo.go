package catalog

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A registry that is put back passes Check if the store servers that answer have been put back too. So each node of a cluster
// keeps a memo in its own folder, with the claim of the latest segment that it has seen the mark reach. The registry had
// committed that claim before the segment was put, so one of the same lineage that has not made it is old.
// The registry records each skip of its claims, so that holds even after another node has started on it, and gone on.
// The node that finds such a conflict writes it in the registry, and every other node then stops too.
//
// The memo is only evidence. It is not synced, and one that is missing or damaged says nothing.

const (
	memoName = "catalog-seen"
	// memoEvery is a judgement. A write changes one cached page in place.
	memoEvery = standbyRead / 4
)

// A memo says that a registry of this lineage has logged a segment under this claim.
type memo struct {
	lineage string
	claim   uint64
	eraID   string // eraID is that of the claim, or empty if it has none.
}

// String returns the file's one line: the lineage, the claim in 20 digits, its era's ID if any, and the CRC-32 of what comes before.
func (m memo) String() string {
	text := fmt.Sprintf("%q %020d", m.lineage, m.claim)
	if m.eraID != "" {
		text += fmt.Sprintf(" %q", m.eraID)
	}
	return fmt.Sprintf("%s %08x\n", text, crc32.ChecksumIEEE([]byte(text)))
}

// readMemo returns the zero memo if a folder has none that is sound.
func readMemo(dir string) (memo, error) {
	text, err := os.ReadFile(filepath.Join(dir, memoName))
	if errors.Is(err, fs.ErrNotExist) {
		return memo{}, nil
	}
	var m memo
	_, _ = fmt.Sscanf(string(text), "%q %d %q", &m.lineage, &m.claim, &m.eraID) // The comparison below catches any failure.
	if m.String() != string(text) {
		return memo{}, err
	}
	return m, nil
}

func writeMemo(dir string, m memo) error {
	file, err := os.OpenFile(filepath.Join(dir, memoName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	length, err := file.WriteString(m.String())
	if err == nil {
		err = file.Truncate(int64(length))
	}
	return errors.Join(err, file.Close())
}

// checkMemo returns ErrStoreBehind if this node or another has seen a segment whose claim the registry has not made.
//
// Preconditions: Check has passed, so the store does not show that segment either.
func (w *Writer) checkMemo(ctx context.Context) error {
	if w.MemoDir == "" {
		return nil
	}
	seen, err := readMemo(w.MemoDir)
	if err != nil {
		w.Log.Warn("cannot read how far this node has seen the catalog come", "error", err)
	}
	c := w.Registry.Catalog()
	if seen.lineage == c.Lineage() {
		lost, err := c.NeverMade(ctx, seen.claim, seen.eraID)
		if err == nil && lost {
			err = c.Dispute(ctx, fmt.Sprintf("%s has seen claim %d in it, which the registry has never made", w.Node, seen.claim))
		}
		if err != nil {
			return err
		}
	}
	state, err := c.State(ctx)
	if err != nil || state.Dispute == "" {
		return err
	}
	return disputed(state.Dispute)
}

// disputed returns the error of every node, once one has found a conflict.
func disputed(reason string) error {
	return fmt.Errorf("%w: %s, so both have been put back. "+
		"Bring the real store back, with every server, and run `torpor registry rebuild`. "+
		"If that is lost for good, add --force and --accept-loss", ErrStoreBehind, reason)
}

// keepMemo follows the mark until ctx ends.
func (w *Writer) keepMemo(ctx context.Context) {
	written := memo{lineage: w.Registry.Catalog().Lineage()}
	for failing := false; wait.Tick(ctx, memoEvery) == nil; {
		seen := written
		seen.claim = w.Registry.Catalog().SeenClaim()
		if seen == written {
			continue
		}
		var err error
		if seen.claim/tenureGap != written.claim/tenureGap {
			seen.eraID, err = w.Registry.Catalog().EraID(ctx, seen.claim)
		}
		if err == nil {
			err = writeMemo(w.MemoDir, seen)
		}
		if err == nil {
			written = seen
		} else if !failing && ctx.Err() == nil {
			w.Log.Warn("cannot note how far this node has seen the catalog come", "error", err)
		}
		failing = err != nil
	}
}
