package checker

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
)

// Event is one line of a saved history. Exactly one field is set.
type Event struct {
	Run    *Run          `json:"run,omitempty"`
	Op     *Op           `json:"op,omitempty"`
	Link   *Link         `json:"link,omitempty"`
	Output *Output       `json:"output,omitempty"`
	Call   *OutboundCall `json:"call,omitempty"`
	Fault  *Fault        `json:"fault,omitempty"`
	Lag    *Span         `json:"lag,omitempty"`
}

// Writer saves events as JSON lines, as they happen. It is safe for concurrent use.
type Writer struct {
	mu  sync.Mutex
	enc *json.Encoder
	err error
}

// NewWriter returns a Writer that writes to w.
func NewWriter(w io.Writer) *Writer { return &Writer{enc: json.NewEncoder(w)} }

// Add saves e. Err reports a failure.
func (w *Writer) Add(e Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = w.enc.Encode(e)
	}
}

// Err returns the first error of Add.
func (w *Writer) Err() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.err
}

// Read loads what a Writer saved.
func Read(r io.Reader) (*History, error) {
	var h History
	dec := json.NewDecoder(r)
	dec.DisallowUnknownFields()
	for line := 1; ; line++ {
		var e Event
		if err := dec.Decode(&e); errors.Is(err, io.EOF) {
			return &h, nil
		} else if err != nil {
			return nil, fmt.Errorf("read history: line %d: %w", line, err)
		}
		switch {
		case e.Run != nil:
			h.Run = *e.Run
		case e.Op != nil:
			h.Ops = append(h.Ops, *e.Op)
		case e.Link != nil:
			h.Links = append(h.Links, *e.Link)
		case e.Output != nil:
			h.Outputs = append(h.Outputs, *e.Output)
		case e.Call != nil:
			h.Calls = append(h.Calls, *e.Call)
		case e.Fault != nil:
			h.Faults = append(h.Faults, *e.Fault)
		case e.Lag != nil:
			h.Lags = append(h.Lags, *e.Lag)
		}
	}
}
