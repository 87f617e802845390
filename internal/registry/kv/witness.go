package kv

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// ErrWentBack means that the registry has forgotten what it once told this client.
var ErrWentBack = errors.New("the registry has gone back in time, as if its members' disks had been put back: " +
	"run `torpor registry rebuild`")

// forgotten is the index that a witness keeps once it has seen the registry go back. No log can grow so far, so every later call fails.
const forgotten = math.MaxUint64

// readStoreFor bounds one reading of the store. The member asks again.
const readStoreFor = time.Minute

// StoreReader returns how far the store's catalog says that the registry's log had come. It asks no registry.
type StoreReader func(context.Context) (logmark.Point, error)

// witness tells members that are starting how far the registry's log had come. See package logmark.
type witness struct {
	readStore StoreReader // readStore is nil if this client cannot read the store.
	life      context.Context
	readers   sync.WaitGroup
	log       *slog.Logger

	mu      sync.Mutex
	point   logmark.Point     // point is the furthest that any answer has shown.
	answers map[string]string // answers has the answer to each member's latest question, by the member's address.
	reading map[string]bool   // reading has the members for which the store is being read.
	closed  bool              // closed is set once no more readings may start.
}

func (w *witness) furthest() logmark.Point {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.point
}

// hear takes in the answer to a linearizable call, which began when the witness had seen before.
func (w *witness) hear(before, now logmark.Point) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now.Registry != 0 && now.Registry == before.Registry && now.Index < before.Index {
		w.point.Index = forgotten
		return ErrWentBack
	}
	w.point = w.point.Then(now)
	return nil
}

// intercept adds to a call the answer to its member's question, and looks for a new question if the call is turned away.
func (w *witness) intercept(ctx context.Context, method string, req, reply any, c *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	member := c.Target()
	w.mu.Lock()
	answer := w.answers[member]
	w.mu.Unlock()
	if answer != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, logmark.AnswerKey, answer)
	}
	var trailer metadata.MD
	err := invoke(ctx, method, req, reply, c, append(slices.Clip(options), grpc.Trailer(&trailer))...)

	w.mu.Lock()
	defer w.mu.Unlock()
	questions := trailer[logmark.QuestionKey]
	switch {
	case err == nil:
		delete(w.answers, member)
	case len(questions) > 0 && !w.reading[member] && !w.closed:
		w.reading[member] = true
		w.readers.Go(func() { w.answer(member, questions[0]) })
	}
	return err
}

// answer reads the store for a member.
func (w *witness) answer(member, question string) {
	ctx, cancel := context.WithTimeout(w.life, readStoreFor)
	defer cancel()
	p, err := w.readStore(ctx)
	if err != nil && w.life.Err() == nil {
		w.log.Warn("cannot read the store for a member of the registry, which waits for its word", "error", err)
		wait.Sleep(ctx, time.Second) // Otherwise this would be logged ten times a second.
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.reading, member)
	if err == nil {
		w.answers[member] = logmark.Answer(question, p)
	}
}

// awaitReaders returns once no reading is in progress.
//
// Preconditions: w.life has ended.
func (w *witness) awaitReaders() {
	w.mu.Lock()
	w.closed = true
	w.mu.Unlock()
	w.readers.Wait()
}
