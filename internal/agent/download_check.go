package agent

import (
	"net/http"
	"strconv"
)

// checkedEnd is a response of known length, whose last bytes are sent only if check returns nil.
type checkedEnd struct {
	http.ResponseWriter
	check   func() error
	written int64
}

func (w *checkedEnd) Write(p []byte) (int, error) {
	w.written += int64(len(p))
	if strconv.FormatInt(w.written, 10) == w.Header().Get("Content-Length") {
		if err := w.check(); err != nil {
			return 0, err
		}
	}
	return w.ResponseWriter.Write(p)
}
