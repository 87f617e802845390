package builder

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/agent/step"
)

// worker is an actor that runs steps.
type worker struct {
	// Client expects no rollback, so a crash can never pass for a step that was done.
	*agent.Client
	// at is the cached step whose files the actor has. It is zero once they may have changed, and has no id if the actor has just saved it.
	at      client.CachedStep
	offline bool
}

// has reports whether the actor has the files of s. The name does not tell, since another build may have run that step again.
func (w *worker) has(s client.CachedStep) bool {
	return w.at.Name == s.Name && (w.at.ID == s.ID || string(s.Of) == w.Actor)
}

func newActorID(prefix string) string { return withPrefix(prefix, strings.ToLower(rand.Text())) }

// cleanUpTimeout bounds what a build still does after it has been interrupted.
const cleanUpTimeout = 20 * time.Second

func deleteActor(ctx context.Context, api *client.Client, id string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanUpTimeout)
	defer cancel()
	if err := api.DeleteActor(ctx, id); client.Code(err) != client.NotFound {
		return err
	}
	return nil
}

func (b *build) dropWorker(ctx context.Context) error {
	if b.worker == nil {
		return nil
	}
	id := b.worker.Actor
	b.worker = nil
	return deleteActor(ctx, b.API, id)
}

// moveWorker sees to it that the build's actor has the files of at, and no network if offline is set.
func (b *build) moveWorker(ctx context.Context, at client.CachedStep, offline bool) error {
	if b.worker != nil && b.worker.has(at) && b.worker.offline == offline {
		return nil
	}
	err := b.replaceWorker(ctx, at.Name, offline)
	if err == nil || client.Code(err) == client.NotFound {
		// No step gets its name back. So if it has the name now, the actor was made of it.
		err = cmp.Or(b.checkCached(ctx, at), err)
	}
	return err
}

// replaceWorker gives the build a new actor, of the cached step that now has a name.
func (b *build) replaceWorker(ctx context.Context, name string, offline bool) error {
	if err := b.dropWorker(ctx); err != nil {
		return err
	}
	c := &agent.Client{API: b.API, Actor: newActorID(b.prefix), User: "root"}
	// No id is used twice, so the client needs no uid.
	b.worker = &worker{Client: c.BoundTo(client.Actor{}), offline: offline}
	egress := []string{} // It is never nil, which would keep an earlier build's.
	if !offline {
		egress = append(egress, slices.Concat(b.Egress, b.spec.AllowEgress)...)
	}
	cpus := cmp.Or(b.spec.CPUs, atMost(actor.DefaultCPUs, b.ceiling.CPUs))
	limits := client.Limits{Memory: b.spec.Memory, CPUs: cpus, AllowEgress: egress}
	return b.API.CreateActorWithLimits(ctx, b.worker.Actor, name, limits)
}

// wasUndone reports whether a step failed only because a crash rolled its actor back.
func wasUndone(err error) bool {
	return errors.Is(err, agent.ErrRolledBack) || client.Code(err) == client.StateLost
}

// runAndSave runs a step on the files of at, and caches the result under name. It returns how much the step has added.
func (b *build) runAndSave(ctx context.Context, at client.CachedStep, st *Step, name string) (int64, error) {
	type action struct {
		op    step.Op
		files func(io.Writer) error
	}
	// All inputs are fetched first, since each may move the build's actor.
	var actions []action
	for i, m := range st.Mounts {
		input, err := b.inputOf(ctx, m)
		if err != nil {
			return 0, err
		}
		files, release, err := b.fetch(ctx, input)
		if err != nil {
			return 0, err
		}
		defer release()
		if files != nil {
			actions = append(actions, action{step.Op{Copy: &step.Copy{Dest: step.MountFolder(i)}}, files})
		}
	}
	files, release, err := b.fetch(ctx, st.Input)
	if err != nil {
		return 0, err
	}
	defer release()
	if err := b.moveWorker(ctx, at, st.Offline); err != nil {
		return 0, err
	}
	var added int64
	for _, a := range append(actions, action{st.Op, files}) {
		result, err := b.run(ctx, a.op, a.files)
		if err != nil {
			return 0, err
		}
		added += result.Bytes
	}
	if len(st.Mounts) > 0 {
		result, err := b.endMounts(ctx, st.Mounts)
		if err != nil {
			return 0, err
		}
		added += result.Bytes
	}
	if _, err := b.API.SnapshotExpecting(ctx, b.worker.Actor, name, 0); err != nil {
		return 0, err
	}
	b.worker.at = client.CachedStep{Name: name}
	return max(0, added), nil
}

// fetch returns the function that writes an input as a tar, or nil for one that is zero. The caller must call release.
func (b *build) fetch(ctx context.Context, input Input) (files func(io.Writer) error, release func(), _ error) {
	if input.From == nil {
		if input.Files != nil {
			files = input.Files.writeTo
		}
		return files, func() {}, nil
	}
	from := b.built[input.From]
	var err error
	if input.From.upload != "" {
		err = b.replaceWorker(ctx, from.Name, false) // Any upload of a key is as good as another.
	} else {
		err = b.moveWorker(ctx, from, false)
	}
	if err != nil {
		return nil, nil, err
	}
	packed, err := b.pack(ctx, input.Selection)
	if err != nil {
		return nil, nil, err
	}
	b.worker.at = from
	files = func(w io.Writer) error {
		_, err := io.Copy(w, packed)
		return err
	}
	return files, func() { packed.Close() }, nil
}

// pack returns some of the files of the build's actor, in a file that has no name. They can wait there while that one actor moves.
func (b *build) pack(ctx context.Context, selected step.Selection) (*os.File, error) {
	f, err := os.CreateTemp("", "torpor-copy-")
	if err != nil {
		return nil, err
	}
	os.Remove(f.Name())
	var complaint shortText
	end, err := b.exchange(ctx, step.Op{Pack: &selected}, nil, f, &complaint)
	if err == nil && end.ExitCode != 0 {
		err = errors.New(cmp.Or(strings.TrimSpace(string(complaint)), end.Status))
	}
	if err == nil {
		_, err = f.Seek(0, io.SeekStart)
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// run carries op out in the build's actor. files, if it is not nil, writes those of a copy.
func (b *build) run(ctx context.Context, op step.Op, files func(io.Writer) error) (result step.Result, _ error) {
	var answer shortText
	output := &lineEnder{w: b.Log}
	end, err := b.exchange(ctx, op, files, &answer, output)
	output.end()
	switch {
	case err != nil:
		return result, err
	case end.ExitCode != 0 || json.Unmarshal(answer, &result) != nil:
		return result, fmt.Errorf("the step ended with no result (%s): it may need more memory than the template has", end.Status)
	case result.Failure != "":
		return result, errors.New(result.Failure)
	}
	return result, nil
}

// exchange has the guest agent's program carry out op, and gives it the files.
func (b *build) exchange(ctx context.Context, op step.Op, files func(io.Writer) error, stdout, stderr io.Writer) (agent.End, error) {
	b.worker.at = client.CachedStep{}
	r, w := io.Pipe()
	written := make(chan error, 1)
	go func() {
		input := bufio.NewWriterSize(w, 64<<10)
		err := json.NewEncoder(input).Encode(op)
		if err == nil && files != nil {
			err = files(input)
		}
		if err == nil {
			err = input.Flush()
		}
		w.CloseWithError(err)
		written <- err
	}()
	end, err := b.worker.Run(ctx, agent.Config{Cmd: protocol.Program, Args: []string{"step"}, Cwd: "/"}, r, stdout, stderr)
	r.Close()
	// The guest may have had all the files before they were found to have changed.
	if failure := <-written; err == nil && !errors.Is(failure, io.ErrClosedPipe) {
		err = failure
	}
	return end, err
}

// shortText keeps the start of what a guest writes where only a few lines are due.
type shortText []byte

func (s *shortText) Write(p []byte) (int, error) {
	const longest = 64 << 10 // A result has a few paths at most.
	*s = append(*s, p[:min(len(p), longest-len(*s))]...)
	return len(p), nil
}

// lineEnder passes a step's output on, and can end a line that the step has left open.
type lineEnder struct {
	w    io.Writer
	open bool
}

func (l *lineEnder) Write(p []byte) (int, error) {
	if len(p) > 0 {
		l.open = p[len(p)-1] != '\n'
	}
	return l.w.Write(p)
}

func (l *lineEnder) end() {
	if l.open {
		fmt.Fprintln(l.w)
	}
}
