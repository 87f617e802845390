// Package builder makes a template step by step, as docs/templates.md describes it. It is a client of Torpor's own API.
//
// A front end, such as package dockerfile, first turns its input into a Stage. That finds every mistake that can be found
// without running anything. Builder.Build then runs each step in an actor, and keeps a snapshot after each one: the build cache.
//
// A cached step is named by a hash of what it does, and of the id of the snapshot that it began with. So whenever a step runs
// again, all that follow it do. The template is made from the last snapshot, and shares its packs, as each snapshot shares those
// of the one before. No step copies or stores again what it has not changed.
package builder

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/agent/step"
	"github.com/torpor-dev/torpor/internal/template/base"
	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

// Stage is a set of files, and the way to make it. It begins with Parent, Layers or Template, or else with no files.
type Stage struct {
	// Label says where the stage begins, for people.
	Label    string
	Parent   *Stage
	Layers   []rootfs.Layer
	Template *client.Template
	upload   string // upload is the key that Uploaded was given.

	Steps []*Step
	// Config is as the last step leaves it.
	Config Config
}

// Config is what a stage says of the processes that run on its files.
type Config struct {
	Env     []string // Env has KEY=VALUE pairs, with no key twice.
	User    string   // User is as in step.Op.
	Workdir string
	// Shell, Entrypoint and Cmd are an image's, and mean what they do in a Dockerfile.
	Shell, Entrypoint, Cmd []string
}

// Step is one change to a stage's files.
type Step struct {
	// Label says which instruction it is, and where, for people.
	Label string
	Op    step.Op
	// Input is what a copy takes.
	Input
	// Mounts are those of Op.Run, in their order.
	Mounts []Mount
	// Offline leaves the step with no network.
	Offline bool
	// Force runs the step although it is cached.
	Force bool
}

// Input is files that a step is given: either Files, or the Selection of the stage From.
type Input struct {
	Files *Files
	From  *Stage
	step.Selection
}

// inputs returns all that the step's result depends on, besides its Op and the files that it begins with.
func (st *Step) inputs() []Input {
	inputs := []Input{st.Input}
	for _, m := range st.Mounts {
		if !m.IsSecret {
			inputs = append(inputs, m.Input)
		}
	}
	return inputs
}

// NewCopy returns the copy to dest, which is a folder if it ends in a slash or a dot. absolute resolves it. mode may be empty.
func NewCopy(dest string, absolute func(string) string, mode string) (*step.Copy, error) {
	c := &step.Copy{Dest: absolute(dest), Mode: mode}
	if strings.HasSuffix(dest, "/") || path.Base(dest) == "." {
		c.Dest += "/"
	}
	_, err := step.ParseMode(mode)
	return c, err
}

// Child returns a stage that begins where s ends.
func (s *Stage) Child(label string) *Stage { return &Stage{Label: label, Parent: s, Config: s.Config} }

// first returns the stage whose files s began with.
func (s *Stage) first() *Stage {
	for s.Parent != nil {
		s = s.Parent
	}
	return s
}

// MergeEnv joins lists of KEY=VALUE, and keeps only the last value of each key.
func MergeEnv(lists ...[]string) (env []string) {
	seen := map[string]bool{}
	for _, pair := range slices.Backward(slices.Concat(lists...)) {
		if key, _, _ := strings.Cut(pair, "="); !seen[key] {
			seen[key] = true
			env = append(env, pair)
		}
	}
	slices.Reverse(env)
	return env
}

var defaultEnv = []string{"PATH=" + protocol.DefaultPath}

// Scratch returns a stage that has no files.
func Scratch() *Stage { return &Stage{Label: "FROM scratch", Config: Config{Env: defaultEnv}} }

// FromImage returns a stage that has the files of src.Image, as its registry has it now.
func FromImage(ctx context.Context, src rootfs.Source) (*Stage, error) {
	image, err := rootfs.Resolve(ctx, src)
	if err != nil {
		return nil, err
	}
	c := image.Config
	if len(c.OnBuild) > 0 {
		return nil, fmt.Errorf("the image %s has ONBUILD instructions, which are not supported", src.Image)
	}
	config := Config{
		Env:        MergeEnv(defaultEnv, c.Env),
		User:       c.User,
		Workdir:    c.WorkingDir,
		Shell:      c.Shell,
		Entrypoint: c.Entrypoint,
		Cmd:        c.Cmd,
	}
	s := &Stage{Label: "FROM " + src.Image, Layers: image.Layers, Config: config}
	if folders := rootfs.FoldersOf(c); len(folders) > 0 {
		s.Steps = []*Step{{Label: s.Label + ": its folders", Op: step.Op{Folders: folders}}}
	}
	return s, nil
}

// FromTemplate returns a stage that has the files of a template, with none of its processes. The ready template is made if need be.
func FromTemplate(ctx context.Context, api *client.Client, name string) (*Stage, error) {
	t, err := api.Template(ctx, name)
	if client.Code(err) == client.NotFound && slices.Contains(actor.ReadyNames, name) {
		var prefix string
		if prefix, err = api.BuildCachePrefix(ctx); err != nil {
			return nil, err
		}
		id := newActorID(prefix)
		if err = errors.Join(api.CreateActor(ctx, id, name), deleteActor(ctx, api, id)); err == nil {
			t, err = api.Template(ctx, name)
		}
	}
	if err != nil {
		return nil, err
	}
	config := Config{Env: MergeEnv(defaultEnv, t.Env), User: base.UserOf(t.Spec), Workdir: t.Workdir}
	return &Stage{Label: "FROM template " + name, Template: &t, Config: config}, nil
}

// StepError is the failure of one step.
type StepError struct {
	Step *Step
	Err  error
}

func (e *StepError) Error() string { return fmt.Sprintf("%s: %v", e.Step.Label, e.Err) }
func (e *StepError) Unwrap() error { return e.Err }
