package builder

import (
	"bufio"
	"bytes"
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
	// at names the cached step whose files the actor has. It is empty once they may have changed.
	at string
}

func newActorID() string { return actor.BuilderPrefix + strings.ToLower(rand.Text()) }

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

// moveWorker sees to it that the build's actor has the files of at.
func (b *build) moveWorker(ctx context.Context, at client.CachedStep) error {
	if b.worker != nil && b.worker.at == at.Name {
		return nil
	}
	if err := b.dropWorker(ctx); err != nil {
		return err
	}
	b.worker = &worker{Client: (&agent.Client{API: b.API, Actor: newActorID(), User: "root"}).Expecting(0)}
	egress := append([]string{}, slices.Concat(b.Egress, b.spec.AllowEgress)...) // It is never nil, which would keep an earlier build's.
	limits := client.Limits{Memory: b.spec.Memory, CPUs: cmp.Or(b.spec.CPUs, actor.DefaultCPUs), AllowEgress: egress}
	return b.API.CreateActorWithLimits(ctx, b.worker.Actor, at.Name, limits)
}

// wasUndone reports whether a step failed only because a crash rolled its actor back.
func wasUndone(err error) bool {
	return errors.Is(err, agent.ErrRolledBack) || client.Code(err) == client.StateLost
}

// runAndSave runs a step on the files of at, and caches the result under name. It returns how much the step has added.
func (b *build) runAndSave(ctx context.Context, at client.CachedStep, st *Step, name string) (int64, error) {
	var files func(io.Writer) error
	if st.Files != nil {
		files = st.Files.writeTo
	}
	if st.From != nil {
		packed, err := b.pack(ctx, b.built[st.From], st.Sources)
		if err != nil {
			return 0, err
		}
		defer packed.Close()
		files = func(w io.Writer) error {
			_, err := io.Copy(w, packed)
			return err
		}
	}
	result, err := b.run(ctx, at, st.Op, files)
	if err == nil {
		_, err = b.API.SnapshotExpecting(ctx, b.worker.Actor, name, 0)
	}
	if err == nil {
		b.worker.at = name
	}
	return result.Bytes, err
}

// pack returns some of the files of at, in a file that has no name. They wait there while the build's one actor moves.
func (b *build) pack(ctx context.Context, at client.CachedStep, sources []string) (*os.File, error) {
	f, err := os.CreateTemp("", "torpor-copy-")
	if err != nil {
		return nil, err
	}
	os.Remove(f.Name())
	var complaint strings.Builder
	end, err := b.exchange(ctx, at, step.Op{Pack: sources}, nil, f, &complaint)
	if err == nil && end.ExitCode != 0 {
		err = errors.New(cmp.Or(strings.TrimSpace(complaint.String()), end.Status))
	}
	if err == nil {
		b.worker.at = at.Name
		_, err = f.Seek(0, io.SeekStart)
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// run carries op out on the files of at. files, if it is not nil, writes those of a copy.
func (b *build) run(ctx context.Context, at client.CachedStep, op step.Op, files func(io.Writer) error) (result step.Result, _ error) {
	var answer bytes.Buffer
	output := &lineEnder{w: b.Log}
	end, err := b.exchange(ctx, at, op, files, &answer, output)
	output.end()
	switch {
	case err != nil:
		return result, err
	case end.ExitCode != 0 || json.Unmarshal(answer.Bytes(), &result) != nil:
		return result, fmt.Errorf("the step ended with no result (%s): it may need more memory than the template has", end.Status)
	case result.Failure != "":
		return result, errors.New(result.Failure)
	}
	return result, nil
}

// exchange has the guest agent's program carry out op, and gives it the files.
func (b *build) exchange(ctx context.Context, at client.CachedStep, op step.Op, files func(io.Writer) error,
	stdout, stderr io.Writer) (agent.End, error) {
	if err := b.moveWorker(ctx, at); err != nil {
		return agent.End{}, err
	}
	b.worker.at = ""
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
