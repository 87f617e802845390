package bench

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
)

// SharedCrowd is a crowd like that of "storm", which is too large for one client. Each actor belongs to one of several
// clients, which alone calls it and knows its model. So the clients need nothing from each other but a common clock.
type SharedCrowd struct {
	// Name is the template's name, and the prefix of the actors' ids.
	Name string `json:"name"`
	// Active actors get steady traffic, and Cold ones only wake in a storm.
	Active int `json:"active"`
	Cold   int `json:"cold"`
	// Workers is the sum over all nodes.
	Workers int `json:"workers"`
	Clients int `json:"clients"`
	// ActorScale multiplies what an actor of "packed" holds, and TemplateScale what its template holds.
	ActorScale    float64 `json:"actor_scale"`
	TemplateScale float64 `json:"template_scale"`
	// RealSize gives the crowd the actors of "full" instead, with data that compresses, and no warm template. One in nodeEvery is Node.js.
	RealSize bool `json:"real_size,omitempty"`
}

const (
	nodeEvery = 3
	// nodeSuffix ends the name of the Node.js actors' template.
	nodeSuffix = "-node"
)

// Shape returns what each actor has of its own.
func (c SharedCrowd) Shape() model.Shape {
	if !c.RealSize {
		return model.Small.Scaled(c.ActorScale)
	}
	s := model.Full.Scaled(c.ActorScale)
	s.Compressible = true
	return s
}

func (c SharedCrowd) template() model.Shape { return model.Full.Scaled(c.TemplateScale) }

// ShareConfig says which of a SharedCrowd's clients this is.
type ShareConfig struct {
	SharedCrowd
	// Client counts from 0. Its actors are those whose number leaves that remainder when divided by Clients.
	Client int
	// Routers are those of all the nodes. Only the first UsableRouters get requests.
	Routers       []*client.Client
	UsableRouters int
	// AtOnce is how many actors all the clients together fill or audit at a time.
	AtOnce int
	// File keeps the actors' models from one process to the next.
	File     string
	Progress io.Writer
}

// Share is one client's part of a SharedCrowd. Each of its methods can be called again, by this process or by a later one.
type Share struct {
	cfg ShareConfig
	// run has the share's actors, in the order of their numbers. One that has not been filled has no model.
	*run
	states map[*benchActor]*actorState
}

// actorState is what a Share knows of an actor, beyond its benchActor.
type actorState struct {
	// Cold is set while the actor is in no node's cache.
	Cold bool
	// Audited is set if every byte of the actor has been compared since its last request.
	Audited bool
}

// savedActor is an entry of ShareConfig.File.
type savedActor struct {
	State     actorState
	Model     model.Saved
	Rollbacks uint64
	Node      string
	Group     []string
}

// Tally counts the checks that one Share has made.
type Tally struct {
	Checked int      `json:"checked"`
	Wrong   []string `json:"wrong"`
	// Actors is the size of the share. Audited and Rollbacks are of those actors as they are now, whichever process found that out.
	Actors    int    `json:"actors"`
	Audited   int    `json:"audited"`
	Rollbacks uint64 `json:"rollbacks"`
}

// OpenShare reads what earlier processes have left in cfg.File, if anything. The caller must close the share.
func OpenShare(cfg ShareConfig) (*Share, error) {
	saved, err := readActors(cfg.File)
	if err != nil {
		return nil, fmt.Errorf("read the actors' models from %s: %w", cfg.File, err)
	}
	sh := &Share{cfg: cfg, states: map[*benchActor]*actorState{}, run: &run{
		target:   &target{routers: cfg.Routers, usableRouters: cfg.UsableRouters, workers: cfg.Workers, unmetered: cfg.Client > 0},
		name:     cfg.Name,
		rand:     newRand(),
		progress: newProgress(cfg.Progress),
		report:   new(Report),
	}}
	for n := cfg.Client; n < cfg.Active+cfg.Cold; n += cfg.Clients {
		s := &benchActor{id: fmt.Sprint(cfg.Name, "-", n), router: n}
		if cfg.RealSize && n%nodeEvery == nodeEvery-1 {
			s.suffix = nodeSuffix
		}
		was, filled := saved[s.id]
		if filled {
			s.model = model.Restore(was.Model, newRand())
			s.rollbacks = was.Rollbacks
			s.node = was.Node
			s.group = was.Group
		}
		sh.actors = append(sh.actors, s)
		sh.states[s] = &was.State
	}
	return sh, nil
}

func newRand() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// Close returns what the share has checked since it was opened.
func (sh *Share) Close() Tally {
	sh.progress.stop()
	t := Tally{Checked: sh.report.Checked, Wrong: sh.report.Wrong, Actors: len(sh.actors)}
	for s, state := range sh.states {
		t.Rollbacks += s.rollbacks
		if state.Audited {
			t.Audited++
		}
	}
	return t
}

func readActors(path string) (saved map[string]savedActor, err error) {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	err = gob.NewDecoder(f).Decode(&saved)
	return saved, err
}

// save replaces the file with the models as they are.
//
// Preconditions: no request is in progress, and all answers have been checked.
func (sh *Share) save() error {
	saved := map[string]savedActor{}
	for s, state := range sh.states {
		if s.model != nil {
			saved[s.id] = savedActor{State: *state, Model: s.model.Save(), Rollbacks: s.rollbacks, Node: s.node, Group: s.group}
		}
	}
	f, err := os.Create(sh.cfg.File + ".new")
	if err != nil {
		return err
	}
	if err := errors.Join(gob.NewEncoder(f).Encode(saved), f.Close()); err != nil {
		return fmt.Errorf("save the actors' models: %w", err)
	}
	return os.Rename(f.Name(), sh.cfg.File)
}

// change runs a function that sends the actors requests. Then it checks the answers and saves the models, even if ctx has ended.
//
// Meanwhile there is no file. If this process is killed, the next therefore fills the actors anew, and does not
// call their answers wrong for having come from requests that it knows nothing of.
func (sh *Share) change(ctx context.Context, send func() error) error {
	if err := os.Remove(sh.cfg.File); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	sent := send()
	checked := sh.checkAnswers(context.WithoutCancel(ctx))
	return errors.Join(sent, checked, sh.save())
}

// CreateTemplate makes the crowd's template from the tar at rootfs. Only one client may call it.
func (sh *Share) CreateTemplate(ctx context.Context, rootfs string) error {
	sh.rootfs = rootfs
	if sh.cfg.RealSize {
		// The other clients wait for the template that has the crowd's name, so that one comes last.
		spec, script := guest(sh.cfg.Shape().InNode())
		if _, err := sh.routers[0].Template(ctx, sh.name+nodeSuffix); err != nil {
			if err := sh.uploadTemplateAs(ctx, sh.name+nodeSuffix, spec, script); err != nil {
				return err
			}
		}
		return sh.createTemplate(ctx, sh.cfg.Shape(), nil)
	}
	base := sh.cfg.template()
	return sh.createTemplate(ctx, base, &model.New(base, sh.rand).Layout)
}

// coldActors returns the share's actors that only a storm wakes.
func (sh *Share) coldActors() []*benchActor {
	active := (sh.cfg.Active - sh.cfg.Client + sh.cfg.Clients - 1) / sh.cfg.Clients
	return sh.actors[active:]
}

// Fill makes the actors that have not been made, and then drops the cold ones from every cache.
func (sh *Share) Fill(ctx context.Context) error {
	return sh.change(ctx, func() error {
		empty := slices.DeleteFunc(slices.Clone(sh.actors), func(s *benchActor) bool { return s.model != nil })
		if err := sh.tryEach(ctx, "filling actors", empty, sh.fillAnew); err != nil {
			return err
		}
		warm := slices.DeleteFunc(slices.Clone(sh.coldActors()), func(s *benchActor) bool { return sh.states[s].Cold })
		return sh.tryEach(ctx, "making actors cold", warm, func(ctx context.Context, s *benchActor) error {
			err := sh.makeCold(ctx, s)
			*sh.states[s] = actorState{Cold: err == nil}
			return err
		})
	})
}

// fillAnew fills an actor, in place of whatever an earlier attempt has left under its id.
func (sh *Share) fillAnew(ctx context.Context, s *benchActor) error {
	_, err := sh.routerOf(s, 0).Actor(ctx, s.id) // Even a deletion that finds nothing waits for the catalog.
	if err == nil {
		err = sh.routerOf(s, 0).DeleteActor(ctx, s.id)
	}
	if ignoreNotFound(err) != nil {
		return fmt.Errorf("delete %s: %w", s.id, err)
	}
	shape := sh.cfg.Shape()
	if s.suffix == nodeSuffix {
		shape = shape.InNode()
	}
	s.model = model.New(shape, newRand())
	s.rollbacks = 0
	err = sh.fill(ctx, s)
	if err == nil && sh.cfg.RealSize {
		// Otherwise most wakes of a short run would be first wakes, and the nodes would begin with whole actors in RAM.
		err = cmp.Or(sh.makeCold(ctx, s), sh.learnGroup(ctx, s))
		sh.states[s].Cold = err == nil
	}
	sh.checkAnswersOf(s)
	if err != nil {
		s.model = nil
	}
	return err
}

// requireFilled returns an error unless every actor has been filled.
func (sh *Share) requireFilled() error {
	if i := slices.IndexFunc(sh.actors, func(s *benchActor) bool { return s.model == nil }); i >= 0 {
		return fmt.Errorf("%s has no model, because it was never filled or a step was killed: fill the actors", sh.actors[i].id)
	}
	return nil
}

// Audit compares every byte of each actor with its model, unless that has been done since its last request.
func (sh *Share) Audit(ctx context.Context) error {
	if err := sh.requireFilled(); err != nil {
		return err
	}
	left := slices.DeleteFunc(slices.Clone(sh.actors), func(s *benchActor) bool { return sh.states[s].Audited })
	err := sh.tryEach(ctx, "comparing every byte", left, func(ctx context.Context, s *benchActor) error {
		err := sh.preload(ctx, s)
		if err == nil && sh.cfg.RealSize { // An actor that has read all of its data would crowd out the next.
			err = sh.pause(ctx, s, client.DropAll)
		}
		*sh.states[s] = actorState{Audited: err == nil}
		return err
	})
	return errors.Join(err, sh.save())
}

const (
	// tries is how many routers tryEach goes through before it gives an actor up.
	tries = 3
	// tryTimeout keeps an actor that is stuck from taking up a whole step.
	tryTimeout = 4 * time.Minute
)

// tryEach does something to each actor, to this client's part of AtOnce at a time.
// Among tens of thousands some attempts fail, so one failure does not stop the others.
func (sh *Share) tryEach(ctx context.Context, what string, actors []*benchActor, do func(context.Context, *benchActor) error) error {
	sh.progress.begin(what, len(actors))
	failures := make(chan error, len(actors))
	stopped := each(ctx, actors, max(1, sh.cfg.AtOnce/sh.cfg.Clients), func(ctx context.Context, s *benchActor) error {
		var err error
		for range tries {
			limited, cancel := context.WithTimeout(ctx, tryTimeout)
			heard, stop := sh.untilSilent(limited, sh.routerOf(s, 0))
			err = do(heard, s)
			stop()
			cancel()
			if err == nil {
				sh.progress.step()
				return nil
			}
			s.router++
		}
		failures <- err
		return nil
	})
	if stopped != nil {
		return fmt.Errorf("%s: %w", what, context.Cause(ctx))
	}
	if n := len(failures); n > 0 {
		return fmt.Errorf("%s: %d of %d failed, and the first: %w", what, n, len(actors), <-failures)
	}
	return nil
}
