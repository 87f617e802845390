package verify

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/checker"
)

// failoverMargin is how long after its lease a dead node's actor should serve again.
const failoverMargin = 1500 * time.Millisecond

// Load reads a saved history. faultFile, unless empty, adds faults that were injected from outside.
func Load(path, faultFile string) (*checker.History, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	h, err := checker.Read(f)
	if err != nil || faultFile == "" {
		return h, err
	}
	if f, err = os.Open(faultFile); err != nil {
		return nil, err
	}
	defer f.Close()
	if err := addFaults(h, f); err != nil {
		return nil, fmt.Errorf("read %s: %w", faultFile, err)
	}
	return h, nil
}

func addFaults(h *checker.History, r io.Reader) error {
	since := func(unix float64) checker.Time { return time.UnixMicro(int64(unix * 1e6)).Sub(h.Run.Start) }
	dec := json.NewDecoder(r)
	dec.DisallowUnknownFields()
	for dec.More() {
		var f struct {
			Start, End   float64
			Kind, Target string
			Routers      []string
		}
		if err := dec.Decode(&f); err != nil {
			return err
		}
		if f.Start == 0 || f.End < f.Start {
			return errors.New("each fault needs a start and an end, in Unix seconds")
		}
		for _, router := range f.Routers {
			if !slices.ContainsFunc(h.Ops, func(op checker.Op) bool { return op.Router == router }) {
				return fmt.Errorf("the run used no router %q", router)
			}
		}
		h.Faults = append(h.Faults, checker.Fault{Span: checker.Span{Start: since(f.Start), End: since(f.End)},
			Kind: f.Kind, Target: f.Target, Routers: f.Routers,
			Node: f.Target != "" && slices.ContainsFunc(h.Ops, func(op checker.Op) bool { return op.Node == f.Target })})
	}
	return nil
}

// Judge writes what h covered to w, and returns its violations.
func Judge(w io.Writer, h *checker.History) error {
	s := checker.Summarize(h)
	fmt.Fprintf(w, "%s, seed %d: %s\n", h.Run.Name, h.Run.Seed, s)
	for _, f := range s.Failovers {
		bar := fmt.Sprint("the bar is ", h.Run.Lease+failoverMargin)
		if !f.Alone {
			bar = "other faults came with it"
		} else if f.Last > h.Run.Lease+failoverMargin {
			bar += ": MISSED"
		}
		fmt.Fprintf(w, "  %s died with unsaved work: the first of %d waiting actors answered after %v, the last after %v (%s)\n",
			f.Node, f.Actors, f.First.Round(time.Millisecond), f.Last.Round(time.Millisecond), bar)
	}
	return checker.Verdict(checker.Check(h))
}

// Conclude judges the history that Play left in dir, and adds Play's own error.
func Conclude(w io.Writer, dir string, played error) error {
	h, err := Load(filepath.Join(dir, HistoryFile), "")
	if err != nil {
		return cmp.Or(played, err)
	}
	return errors.Join(played, Judge(w, h))
}
