package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

func TestASessionNamesEachUndoneRequestOnce(t *testing.T) {
	var now atomic.Pointer[Actor]
	now.Store(&Actor{Rollbacks: 1, Lost: []SeqRange{{First: 1, Last: 1}}})
	s := serve(t, func(w http.ResponseWriter, r *http.Request) {
		a := now.Load()
		if expected := r.Header.Get(headerExpectRollbacks); expected != "" && expected != fmt.Sprint(a.Rollbacks) {
			w.Header().Set(headerError, StateLost)
			w.WriteHeader(http.StatusPreconditionFailed)
		}
		json.NewEncoder(w).Encode(a)
	}).Session("a")
	if _, err := s.Call(t.Context(), "GET", "/", nil, nil); err != nil {
		t.Fatal(err)
	}
	for _, rewind := range []struct{ lost, want []SeqRange }{
		{[]SeqRange{{First: 1, Last: 1}, {First: 5, Last: 9}}, []SeqRange{{First: 5, Last: 9}}},
		{[]SeqRange{{First: 5, Last: 9}, {First: 3, Last: 8}, {First: 10, Last: 11}}, []SeqRange{{First: 3, Last: 4}, {First: 10, Last: 11}}},
		{[]SeqRange{{First: 2, Last: 12}}, []SeqRange{{First: 2, Last: 2}, {First: 12, Last: 12}}},
		{[]SeqRange{{First: 2, Last: 12}}, nil},
	} {
		now.Store(&Actor{Rollbacks: now.Load().Rollbacks + 1, Lost: rewind.lost})
		_, err := s.Call(t.Context(), "GET", "/", nil, nil)
		told, ok := errors.AsType[*RollbackError](err)
		if !ok || !slices.Equal(told.Lost, rewind.want) {
			t.Fatalf("the newly lost requests are %v, and the session says: %v", rewind.want, err)
		}
		s.Accept(told)
	}
}

// rollingBack returns a retrying client of an actor that has the count of rollbacks in count.
func rollingBack(t *testing.T, count *atomic.Uint64) *Client {
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		now := count.Load()
		if r.Header.Get(headerUID) == "earlier" {
			w.Header().Set(headerError, NotFound)
			w.WriteHeader(http.StatusNotFound)
			return
		}
		if expected := r.Header.Get(headerExpectRollbacks); expected != "" && expected != fmt.Sprint(now) {
			w.Header().Set(headerError, StateLost)
			w.WriteHeader(http.StatusPreconditionFailed)
			return
		}
		if strings.HasSuffix(r.URL.Path, "/lost") {
			w.Header().Set(headerError, AlreadyRan)
			w.WriteHeader(http.StatusConflict)
			return
		}
		w.Header().Set(headerRollbacks, fmt.Sprint(now))
		json.NewEncoder(w).Encode(Actor{Rollbacks: now})
	}).Retrying()
}

func TestANewSessionReportsARollbackThatItsClientHasNotBeenToldOf(t *testing.T) {
	var count atomic.Uint64
	c := rollingBack(t, &count)
	for i, isTold := range []bool{false, true, false} {
		_, err := c.Session("a").Call(t.Context(), "GET", "/", nil, nil)
		if _, told := errors.AsType[*RollbackError](err); told != isTold || !told && err != nil {
			t.Errorf("job %d gave %v", i+1, err)
		}
		count.Store(1)
	}
}

func TestARetryingClientIsToldOfARollbackJustAfterAnother(t *testing.T) {
	var count atomic.Uint64
	c := rollingBack(t, &count)
	for i, want := range []string{"", StateLost, StateLost, ""} {
		count.Store(uint64(min(i, 2)))
		if resp, err := c.Call(t.Context(), "a", "GET", "/", nil, nil); err != nil || Code(resp.Err()) != want {
			t.Errorf("call %d gave %+v and %v, want %q", i+1, resp, err, want)
		}
	}
}

func TestARetryingClientIsToldOfTheRollbackOfAFirstCallWhoseAnswerWasLost(t *testing.T) {
	var count atomic.Uint64
	c := rollingBack(t, &count)
	for i, call := range []struct{ path, want string }{{"/lost", AlreadyRan}, {"/", StateLost}} {
		count.Store(uint64(i))
		if resp, err := c.Call(t.Context(), "a", "GET", call.path, nil, nil); err != nil || Code(resp.Err()) != call.want {
			t.Errorf("call %d gave %+v and %v, want %q", i+1, resp, err, call.want)
		}
	}
}

func TestACallForAnEarlierActorOfAnIDHidesNoRollback(t *testing.T) {
	var count atomic.Uint64
	c := rollingBack(t, &count)
	for i, call := range []struct{ uid, want string }{{"", ""}, {"earlier", NotFound}, {"", StateLost}} {
		count.Store(uint64(i / 2))
		resp, err := c.Call(t.Context(), "a", "GET", "/", http.Header{headerUID: {call.uid}}, nil)
		if err != nil || Code(resp.Err()) != call.want {
			t.Errorf("call %d gave %+v and %v, want %q", i+1, resp, err, call.want)
		}
	}
}

func TestASessionNamesWhatARestoreUndidAlsoIfTheCountHasFallen(t *testing.T) {
	earlier, latest := Restore{LastSeq: 1, NextSeq: 101}, Restore{LastSeq: 102, NextSeq: 201}
	var now atomic.Pointer[Actor]
	now.Store(&Actor{Rollbacks: 300, Restores: []Restore{earlier}})
	s := serve(t, func(w http.ResponseWriter, r *http.Request) {
		a := now.Load()
		w.Header().Set(headerRollbacks, fmt.Sprint(a.Rollbacks))
		w.Header().Set("Torpor-Seq", fmt.Sprint(a.Rollbacks+1))
		if expected := r.Header.Get(headerExpectRollbacks); expected != "" && expected != fmt.Sprint(a.Rollbacks) {
			w.Header().Set(headerError, StateLost)
			w.WriteHeader(http.StatusPreconditionFailed)
		}
		json.NewEncoder(w).Encode(a)
	}).Session("a")
	answer, err := s.Call(t.Context(), "GET", "/", nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	now.Store(&Actor{Rollbacks: 200, Restores: []Restore{earlier, latest}})
	_, err = s.Call(t.Context(), "GET", "/", nil, nil)
	if told, ok := errors.AsType[*RollbackError](err); !ok || !told.Undid(answer) || !slices.Equal(told.Restores, []Restore{latest}) {
		t.Errorf("a restore has undone the request, and the session says: %v", err)
	}
}
