package peer

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net/http"
)

// Answer has a server from NewServer answer a question that is no part of a request's way. Call it before s serves.
func Answer[Q, A any](s *http.Server, name string, answer func(Q) (A, error)) {
	s.Handler.(*http.ServeMux).Handle("POST /"+name, handler(func(_ context.Context, q *Q, _ io.Reader, send func(frame) error) error {
		a, err := answer(*q)
		if err != nil {
			return err
		}
		var packed bytes.Buffer
		if err := gob.NewEncoder(&packed).Encode(a); err != nil {
			return err
		}
		return send(frame{Answer: packed.Bytes()})
	}))
}

// Ask puts such a question to the node at addr.
func Ask[A any](ctx context.Context, d *Dialer, addr, name string, q any) (a A, err error) {
	err = d.Node(addr).(remote).call(ctx, name, q, nil, func(f frame) error {
		return gob.NewDecoder(bytes.NewReader(f.Answer)).Decode(&a)
	})
	if err != nil {
		return a, fmt.Errorf("ask for the %s: %w", name, err)
	}
	return a, nil
}
