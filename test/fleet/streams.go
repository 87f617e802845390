package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/support/wait"
	"github.com/torpor-dev/torpor/test/fleet/standin"
)

// delaySample says that the delay of one event in so many is kept. It is prime, so that it does not keep step with the rounds.
const delaySample = 101

// streams is the open streams. Each has an actor of its own.
type streams struct {
	stop    context.CancelFunc
	readers sync.WaitGroup
	events  atomic.Int64

	mu     sync.Mutex
	since  time.Time       // since is when the counts began.
	delays []time.Duration // delays has the time from the making of an event to its arrival.
	errs   []error         // errs has a reason for each stream that has broken off.
}

// openStreams closes the streams that are open, and opens n, spread evenly over the nodes. They stay open through later steps.
func (f *fleet) openStreams(ctx context.Context, n int, every time.Duration) error {
	f.streams.close()
	var ids []string
	for range n {
		f.streamActors++
		ids = append(ids, fmt.Sprint("stream-", f.streamActors))
	}
	for some := range slices.Chunk(ids, 1000) {
		if err := f.routers[0].CreateActors(ctx, some, template); err != nil {
			return err
		}
	}
	ctx, stop := context.WithCancel(ctx)
	f.streams = &streams{stop: stop, since: time.Now()}
	open := f.openStream
	if f.bare != nil {
		open = f.openBareStream
	}
	var opening errgroup.Group
	opening.SetLimit(2 * startingAtOnce)
	allOpen := make(chan struct{}) // Reading begins only then, so that a bare node's confirms do not slow the opening.
	defer close(allOpen)
	for i, id := range ids {
		opening.Go(func() error {
			read, err := open(ctx, id, i, every)
			if err != nil {
				return fmt.Errorf("open a stream of %s: %w", id, err)
			}
			f.streams.watch(ctx, id, func() error {
				<-allOpen
				return read()
			})
			return nil
		})
	}
	return opening.Wait()
}

// openStream wakes an actor on the ith node, and opens a stream through any router. read returns only if the stream fails.
func (f *fleet) openStream(ctx context.Context, id string, i int, every time.Duration) (read func() error, _ error) {
	router := f.routers[rand.IntN(len(f.routers))]
	resumed, err := router.Do(ctx, http.MethodPost, fmt.Sprintf("/v1/actors/%s/resume?node=node-%d", id, i%len(f.nodes)), nil, nil)
	if err != nil {
		return nil, err
	}
	if err := resumed.Err(); err != nil {
		return nil, err
	}
	resp, err := router.Open(ctx, http.MethodGet, client.ActorPath(id, "/"), http.Header{standin.StreamHeader: {every.String()}}, nil)
	if err != nil {
		return nil, err
	}
	s := f.streams
	return func() error {
		defer resp.Body.Close()
		return s.readEvents(resp.Body)
	}, nil
}

// readEvents checks that each event follows the last.
func (s *streams) readEvents(body io.Reader) error {
	lines := bufio.NewScanner(body)
	for next := 0; lines.Scan(); {
		if lines.Text() == "" {
			continue
		}
		made, ok := strings.CutPrefix(lines.Text(), "data: "+strconv.Itoa(next)+" ")
		microseconds, err := strconv.ParseInt(made, 10, 64)
		if !ok || err != nil {
			return fmt.Errorf("got %q in place of event %d", lines.Text(), next)
		}
		s.count(time.UnixMicro(microseconds))
		next++
	}
	return errors.Join(errors.New("it ended"), lines.Err())
}

// openBareStream is openStream for a bare node. It makes only the calls that a node would make to confirm the events.
func (f *fleet) openBareStream(ctx context.Context, id string, i int, every time.Duration) (read func() error, _ error) {
	node := f.bare[i%bareNodes]
	rec, _, err := node.Actors().Get(ctx, actor.ID(id))
	if err != nil {
		return nil, err
	}
	if rec, _, err = node.Steps().Apply(ctx, ownership.Activate(rec, node.self)); err != nil {
		return nil, err
	}
	s := f.streams
	return func() error {
		next := time.Now() // next is when the first event that has not been confirmed is made.
		for wait.Sleep(ctx, time.Until(next)) == nil {
			<-node.Steps().NextRound()
			asked := time.Now()
			if err := node.Steps().Confirm(ctx, rec); err != nil {
				return err
			}
			for ; next.Before(asked); next = next.Add(every) {
				s.count(next)
			}
		}
		return ctx.Err()
	}, nil
}

// watch runs read in the background, and notes its error unless the streams are being closed.
func (s *streams) watch(ctx context.Context, id string, read func() error) {
	s.readers.Go(func() {
		err := read()
		s.mu.Lock()
		defer s.mu.Unlock()
		if ctx.Err() == nil {
			s.errs = append(s.errs, fmt.Errorf("the stream of %s: %w", id, err))
		}
	})
}

// count notes that an event has arrived.
func (s *streams) count(made time.Time) {
	if s.events.Add(1)%delaySample != 1 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.delays = append(s.delays, time.Since(made))
}

// report describes the events since its last call. It returns an error if a stream has broken off. s may be nil.
func (s *streams) report() (string, error) {
	if s == nil {
		return "", nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	rate := float64(s.events.Swap(0)) / time.Since(s.since).Seconds()
	text := fmt.Sprintf("  streams: %.0f events/s, late by p50 %d p99 %d max %d ms; %d broken off\n",
		rate, quantile(s.delays, 0.5), quantile(s.delays, 0.99), quantile(s.delays, 1), len(s.errs))
	s.since = time.Now()
	s.delays = nil
	return text, errors.Join(s.errs[:min(len(s.errs), 5)]...)
}

// close closes every stream. s may be nil.
func (s *streams) close() {
	if s != nil {
		s.stop()
		s.readers.Wait()
	}
}
