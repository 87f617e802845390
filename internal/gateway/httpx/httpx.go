// Package httpx holds what the handlers of Torpor's API and of E2B's share: reading a body, replying, and bounding a
// call to the registry. Each API keeps its own table from error codes to statuses, because their clients differ.
package httpx

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
)

// MaxJSON is the size of the largest JSON body that a call takes.
const MaxJSON = 1 << 20

// ReadAtMost reads body to its end, unless it has more than limit bytes. Then it returns only tooLarge.
func ReadAtMost(body io.Reader, limit int64) (data []byte, tooLarge bool, err error) {
	data, err = io.ReadAll(io.LimitReader(body, limit+1))
	if int64(len(data)) > limit {
		return nil, true, nil
	}
	return data, false, err
}

// A Charger is a request's body whose caller pays for the memory that it takes.
type Charger interface {
	// Charge reserves n more bytes until the request ends, or returns actor.Overloaded.
	Charge(n int64) error
}

// ReadJSON is ReadAtMost for a body of JSON that is about to be decoded.
func ReadJSON(r *http.Request) (text []byte, tooLarge bool, err error) {
	if text, tooLarge, err = ReadAtMost(r.Body, MaxJSON); err == nil {
		err = ChargeJSON(r, text)
	}
	if err != nil {
		return nil, false, err
	}
	return text, tooLarge, nil
}

// ChargeJSON charges a request for the decoded form of text, in which the three bytes of an empty object can take hundreds.
func ChargeJSON(r *http.Request, text []byte) error {
	const copies, valueCost = 3, 256
	body, ok := r.Body.(Charger)
	if !ok {
		return nil
	}
	values := bytes.Count(text, []byte(",")) + bytes.Count(text, []byte("{"))
	return body.Charge(int64(copies*len(text) + valueCost*values))
}

// ReadBody returns a request's whole body. The limit is a whole number of MiB. A larger body is actor.TooLarge, with
// a message that ends in advice. If the request's header declares such a size, none of the body is read.
func ReadBody(r *http.Request, limit int64, advice string) (body []byte, err error) {
	if r.ContentLength == 0 {
		return nil, nil
	}
	tooLarge := r.ContentLength > limit
	if !tooLarge {
		body, tooLarge, err = ReadAtMost(r.Body, limit)
	}
	if tooLarge {
		return nil, actor.Errorf(actor.TooLarge, "the body is larger than %d MiB: %s", limit>>20, advice)
	}
	return body, err
}

// BearerOf returns the bearer token in a request's Authorization, or "".
func BearerOf(r *http.Request) string {
	scheme, text, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return text
}

// Reply answers with body as JSON. It always returns nil, so that a handler can end with it.
func Reply(w http.ResponseWriter, status int, body any) error {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // If this fails, the client has gone.
	return nil
}

// NoContent answers 204 if err is nil. Otherwise it writes nothing, and returns err for the caller to report.
func NoContent(w http.ResponseWriter, err error) error {
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// CloseIfBodyUnread must come before an error is written. If some of the request's body is still to come, it marks the
// connection to be closed. Otherwise net/http would wait for the rest of the body before it answered.
func CloseIfBodyUnread(w http.ResponseWriter, r *http.Request) {
	if listener.ConnOf(r).HasUnreadBody() {
		w.Header().Set("Connection", "close")
	}
}

// CallRegistry runs a step that only needs the registry, and gives it timeout to finish. An error with an actor.Code is
// the step's own answer, and is returned as it is. Any other means that the registry did not answer, and goes through
// unanswered, which says what the client may assume.
func CallRegistry(ctx context.Context, timeout time.Duration, step func(context.Context) error, unanswered func(error) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := step(ctx)
	if err == nil || actor.CodeOf(err) != "" {
		return err
	}
	refusal := unanswered(err)
	if _, waited := errors.AsType[actor.StoreWait](err); waited && actor.CodeOf(refusal) != "" {
		return actor.Errorf(actor.CodeOf(refusal), "the call was waiting for the store (%v): try again", err)
	}
	return refusal
}
