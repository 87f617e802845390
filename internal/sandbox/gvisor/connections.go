package gvisor

import (
	"time"

	"github.com/torpor-dev/torpor/internal/sandbox/network"
)

// This file implements network.Kernel. The guest sees nothing of these questions, and need not run.

// connectionArg is a network.Connection as the sentry takes it.
type connectionArg struct {
	Port, PeerPort uint16
	Peer           [4]byte
}

func connectionArgOf(c network.Connection) connectionArg {
	arg := connectionArg{Port: c.Port, PeerPort: c.Peer.Port()}
	copy(arg.Peer[:], c.Peer.Addr().AsSlice()) // A connection that ended at once has no address.
	return arg
}

// BytesRead returns how many bytes the guest has read from a connection.
// It returns false if the guest has no such connection, or its build is too old to say.
func (s *Sandbox) BytesRead(c network.Connection) (read int64, ok bool) {
	if s.ask("BytesRead", connectionArgOf(c), &read) != nil || read < 0 {
		return 0, false
	}
	return read, true
}

// AllArrived has connections end cleanly after a restore, although the guest has had no FIN. An older build ends all of the node's so.
func (s *Sandbox) AllArrived(connections []network.Connection) {
	args := make([]connectionArg, len(connections))
	for i, c := range connections {
		args[i] = connectionArgOf(c)
	}
	_ = s.ask("AllArrived", args, nil) // The save that follows reports a sandbox that has failed.
}

// KeepsUnread reports whether a restore keeps the bytes that the guest has been sent and has not read. An older build drops them.
func (s *Sandbox) KeepsUnread() bool {
	if known := s.keepsUnread.Load(); known != nil {
		return *known
	}
	keeps := s.ask("AllArrived", []connectionArg{}, nil) == nil // One patch brought both.
	s.keepsUnread.Store(&keeps)
	return keeps
}

// AwaitAnswers has the timers in the answers on some connections kept, even if nobody reads them.
// Each key names a request, and is not zero. serial is the key that HandlerAtWork follows, or zero.
// The other ends are patches 0720-late-answers and 0730-cut-handlers.
func (s *Sandbox) AwaitAnswers(requests map[uint64]network.Connection, serial uint64) {
	type openRequest struct {
		connectionArg
		Request uint64
		Serial  bool
	}
	var args []openRequest
	for request, c := range requests {
		args = append(args, openRequest{connectionArgOf(c), request, request == serial})
	}
	_ = s.ask("AwaitAnswers", args, nil) // The next save reports a sandbox that has failed.
}

// HandlerAtWork reports whether the guest has neither answered nor closed a serial request of AwaitAnswers, before or since a restore.
// It first adds ran to the time that each has had, and leaves out those that have had limit. An older build knows of none.
func (s *Sandbox) HandlerAtWork(ran, limit time.Duration) (atWork bool, _ error) {
	err := s.ask("HandlerAtWork", struct{ Ran, Limit time.Duration }{ran, limit}, &atWork)
	if _, refused := err.(refusal); refused {
		return false, nil
	}
	return atWork, err
}

// LateAnswer is the timers of an answer to a request of AwaitAnswers.
type LateAnswer struct {
	Request uint64
	At      int64 // At is when the guest wrote them, in Unix nanoseconds.
	Timers  []string
}

// TakeLateAnswers returns those that the guest has written since the last call. An older build has none.
func (s *Sandbox) TakeLateAnswers() (answers []LateAnswer, _ error) {
	err := s.ask("TakeLateAnswers", struct{}{}, &answers)
	if _, refused := err.(refusal); refused {
		return nil, nil
	}
	return answers, err
}

// ask makes a call to the sentry that changes nothing in the Sandbox.
func (s *Sandbox) ask(method string, arg, result any) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	defer s.limitSilence()()
	_, err := s.sentry.call(method, arg, result, nil, 0)
	return s.explainCallError(err)
}
