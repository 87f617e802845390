// Package rounds bounds the load that streams put on the registry.
//
// Every chunk of a stream is confirmed by a read that begins after the chunk was made. A node lets the chunks of all
// its streams wait for its next round, and then confirms them with one read. The member that answers that read says how
// long the node must pause before its next round. So nodes take their rounds one after another, at a rate that the member sets.
//
// A round confirms nothing. It only says when to ask, so no mistake in this package can let a fenced actor's output out.
package rounds

import (
	"context"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

const (
	// streamsKey is the header that marks a read as a round. Its value is the number of streams that waited for the round.
	streamsKey = "torpor-round-streams"
	// pauseKey is the trailer that gives the pause before the next round, in microseconds.
	pauseKey = "torpor-round-pause"

	// A member books timePerRound for each round, and timePerStream more for each stream in it.
	// So it serves at most 1,700 rounds a second, which take about one of its cores. journal/confirms.md has the measurements.
	timePerRound  = 600 * time.Microsecond
	timePerStream = 10 * time.Microsecond
	// freeBacklog is how much may be booked before any node pauses, so that a few streams never wait. It is a judgement.
	freeBacklog = 10 * time.Millisecond
	// maxPause bounds a chunk's wait. A node that pauses for so long makes fewer rounds than heartbeats.
	maxPause = time.Second
)

// Schedule is a member's account of the time that it has booked for rounds. The zero value is ready for use.
type Schedule struct {
	mu          sync.Mutex
	bookedUntil time.Time
}

// Book books a round of some streams that came at now. It returns how long their node must pause.
func (s *Schedule) Book(now time.Time, streams int) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	backlog := max(s.bookedUntil.Sub(now), 0)
	backlog += timePerRound + time.Duration(streams)*timePerStream
	backlog = min(backlog, freeBacklog+maxPause)
	s.bookedUntil = now.Add(backlog)
	return max(backlog-freeBacklog, 0)
}

// Intercept is a gRPC interceptor that books each round, and adds the pause to its answer. It delays no call.
func (s *Schedule) Intercept(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if streams, ok := firstNumber(metadata.ValueFromIncomingContext(ctx, streamsKey)); ok {
		pause := s.Book(time.Now(), streams)
		trailer := metadata.Pairs(pauseKey, strconv.FormatInt(pause.Microseconds(), 10))
		_ = grpc.SetTrailer(ctx, trailer) // It fails only if the client has gone.
	}
	return handle(ctx, req)
}

// Mark returns a context whose calls count as a round of some streams.
func Mark(ctx context.Context, streams int) context.Context {
	return metadata.AppendToOutgoingContext(ctx, streamsKey, strconv.Itoa(streams))
}

// PauseIn returns the pause that an answer's trailer asks for. It returns false if the call was no round.
func PauseIn(trailer metadata.MD) (time.Duration, bool) {
	microseconds, ok := firstNumber(trailer[pauseKey])
	return time.Duration(microseconds) * time.Microsecond, ok
}

func firstNumber(values []string) (int, bool) {
	if len(values) == 0 {
		return 0, false
	}
	n, err := strconv.ParseUint(values[0], 10, 31)
	return int(n), err == nil
}
