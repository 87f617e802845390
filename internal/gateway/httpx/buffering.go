package httpx

import "net/http"

// ForbidBuffering asks a proxy to pass an answer of no known length on as it comes, unless the header says otherwise already.
// By default nginx holds back the last bytes of an answer that is still open.
func ForbidBuffering(h http.Header) {
	const name = "X-Accel-Buffering"
	if h.Get("Content-Length") == "" && h.Get(name) == "" {
		h.Set(name, "no")
	}
}
