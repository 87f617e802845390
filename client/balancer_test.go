package client

import (
	"net/http"
	"testing"
)

func TestTheErrorOfABalancerIsNotTheGuestsAnswer(t *testing.T) {
	keys := make(chan string, 10)
	c := serve(t, func(w http.ResponseWriter, r *http.Request) {
		keys <- r.Header.Get(headerKey)
		if len(keys) == 2 { // Only the second answer is the guest's.
			w.Header().Set("Torpor-Epoch", "1")
		}
		w.WriteHeader(http.StatusBadGateway)
	})
	answer, err := c.Retrying().Call(t.Context(), "a", "POST", "/order", nil, nil)
	if err != nil || answer.Err() != nil || len(keys) != 2 {
		t.Fatalf("the request was not repeated until the guest had answered: %+v, %v", answer, err)
	}
	if first, second := <-keys, <-keys; first != second {
		t.Errorf("the request %q was repeated as %q", first, second)
	}
	answer, err = c.Call(t.Context(), "a", "POST", "/order", nil, nil)
	if err != nil || Code(answer.Err()) != Unconfirmed {
		t.Errorf("a client that does not retry got %+v, %v", answer, err)
	}
}

func TestACallThatABalancerBrokeOffEndsItsSeries(t *testing.T) {
	c := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete && r.Header.Get(headerEndSeries) == "" {
			w.WriteHeader(http.StatusGatewayTimeout)
		}
	})
	if err := c.Retrying().DeleteActor(t.Context(), "a"); err != nil {
		t.Error(err)
	}
}
