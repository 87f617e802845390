package bench

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/bench/workspace"
)

// keptCrowd is what a later run must know to measure the same workspaces. To start them takes longer than to measure them.
type keptCrowd struct {
	Name   string // Name is the template's name, and the prefix of the actors' ids.
	Shape  string
	Awake  int64 // Awake is the bytes of RAM that the actors would hold if all were awake.
	Actors []keptWorkspace
}

// keptWorkspace is the part of a project that outlasts a run.
type keptWorkspace struct {
	Kind     string
	Warm     map[string]time.Duration
	LastTool string
	Model    workspace.Model
}

// isKept reports whether an earlier run has left its crowd for this one.
func (w Workspaces) isKept() bool {
	_, err := os.Stat(w.Keep)
	return err == nil
}

// keepCrowd checks the answers so far, and describes the workspaces in a file. They then outlast the run.
//
// Preconditions: no request is in progress.
func (r *run) keepCrowd(path string, awake int64) error {
	crowd := keptCrowd{Name: r.name, Shape: r.report.Shape, Awake: awake}
	for _, s := range r.actors {
		r.checkToolAnswers(s)
		p := s.project
		crowd.Actors = append(crowd.Actors, keptWorkspace{Kind: p.kind, Warm: p.warm, LastTool: p.lastTool, Model: p.model})
	}
	text, err := json.Marshal(crowd)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path, text, 0o600); err != nil {
		return fmt.Errorf("keep the crowd: %w", err)
	}
	r.kept = true
	r.report.note("The template %s and its actors are kept, and %s describes them.", r.name, path)
	return nil
}

// loadCrowd takes over the workspaces that keepCrowd has described, and returns the bytes that it was given.
func (r *run) loadCrowd(path string) (awake int64, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	var crowd keptCrowd
	if err := json.Unmarshal(text, &crowd); err != nil {
		return 0, fmt.Errorf("read the kept crowd in %s: %w", path, err)
	}
	r.kept = true
	r.name = crowd.Name
	r.report.Shape = crowd.Shape
	for _, kept := range crowd.Actors {
		p := r.addWorkspace(kept.Kind).project
		p.warm = kept.Warm
		p.lastTool = kept.LastTool
		p.model = kept.Model
	}
	return crowd.Awake, nil
}
