package listener

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
)

// maxHead is where reading a request's head stops. It is above the API's own limit, so that most clients who exceed
// that limit keep their connection.
const maxHead = 128 << 10

var (
	errSlowHead  = actor.Errorf(actor.BadRequest, "the request's headers took too long to arrive: send them at once")
	errLargeHead = actor.Errorf(actor.TooLarge, "the path and headers are too large or too many: send that data in the body")
	errFraming   = actor.Errorf(actor.BadRequest,
		"it is not clear where the body ends: send either Content-Length or, with HTTP/1.1, Transfer-Encoding: chunked")
	errPlain = actor.Errorf(actor.BadRequest, "this port speaks TLS: use https://")
)

// translateRefusal turns an answer that net/http has made into an error of ours.
func translateRefusal(answer []byte) *actor.Error {
	line, _, _ := strings.Cut(string(answer), "\r\n")
	_, status, _ := strings.Cut(line, " ")
	switch code, reason, _ := strings.Cut(status, " "); code {
	case "431":
		return errLargeHead
	case "501":
		return errFraming
	default:
		return actor.Errorf(actor.BadRequest,
			"this is not a request that an HTTP/1.1 server can take (%s): check its first line and its headers", reason)
	}
}

// refuse answers a request that will reach no handler. The server then closes the connection.
func (c *Conn) refuse(err *actor.Error) {
	if !c.refused {
		c.refused = true
		_, _ = c.write(rawResponse(err)) // If this fails, the client has gone.
	}
}

// problem returns the parts of an error response, in the same form as the API's.
func problem(err *actor.Error) (status int, header http.Header, body []byte) {
	status = http.StatusBadRequest
	if err.Code == actor.TooLarge {
		status = http.StatusRequestEntityTooLarge
	}
	header = http.Header{
		"Content-Type": {"application/problem+json"},
		"Torpor-Error": {string(err.Code)},
		"Connection":   {"close"},
	}
	body, _ = json.Marshal(map[string]any{
		"type":   "urn:torpor:error:" + err.Code,
		"title":  http.StatusText(status),
		"status": status,
		"code":   err.Code,
		"detail": err.Detail,
	})
	return status, header, append(body, '\n')
}

// rawResponse returns the bytes of a whole HTTP response that reports err.
func rawResponse(err *actor.Error) []byte {
	status, header, body := problem(err)
	var b bytes.Buffer
	fmt.Fprintf(&b, "HTTP/1.1 %d %s\r\nContent-Length: %d\r\n", status, http.StatusText(status), len(body))
	_ = header.Write(&b)
	fmt.Fprintf(&b, "\r\n%s", body)
	return b.Bytes()
}

// checkFraming looks for a request that a proxy in front of us might end elsewhere than we do, and so smuggle another
// request in. net/http picks one meaning and drops the other header, so this reads the raw head. If the head was read
// along with an earlier request, it is not in head, and sure is false.
func checkFraming(r *http.Request, head []byte) (ambiguous, sure bool) {
	if r.ProtoAtLeast(1, 1) && len(r.TransferEncoding) == 0 {
		return false, true
	}
	first, rest, _ := bytes.Cut(bytes.TrimLeft(head, "\r\n"), []byte("\n"))
	// net/http's watch for a client that leaves may have taken the first byte.
	requestLine := r.Method + " " + r.RequestURI + " " + r.Proto
	if !strings.HasSuffix(string(bytes.TrimRight(first, "\r")), requestLine[1:]) {
		return false, false
	}
	var hasLength, hasEncoding bool
	for line := range bytes.Lines(rest) {
		if len(bytes.TrimRight(line, "\r\n")) == 0 && len(line) <= 2 {
			break
		}
		name, _, _ := bytes.Cut(line, []byte(":"))
		hasLength = hasLength || bytes.EqualFold(name, []byte("Content-Length"))
		hasEncoding = hasEncoding || bytes.EqualFold(name, []byte("Transfer-Encoding"))
	}
	return hasEncoding && (hasLength || !r.ProtoAtLeast(1, 1)), true
}

// withChecks wraps the server's own handler. It refuses ambiguous framing, and paces the body.
func withChecks(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c := ConnOf(r)
		if c.refused {
			// The head timed out and was refused, but net/http could parse the part that had come.
			panic(http.ErrAbortHandler)
		}
		ambiguous, sure := checkFraming(r, c.head)
		c.handled.Store(true)
		c.pipeline.noteRequest(c, r.Method)
		if r.ContentLength != 0 {
			r = paceBody(r)
		}
		if ambiguous {
			status, header, body := problem(errFraming)
			maps.Copy(w.Header(), header)
			w.WriteHeader(status)
			_, _ = w.Write(body)
			return
		}
		if !sure || c.Surplus() {
			w.Header().Set("Connection", "close")
		}
		hasReturned := false
		defer func() {
			if !hasReturned && r.ProtoAtLeast(1, 1) && r.Method != http.MethodHead && w.Header().Get("Content-Length") == "" {
				c.chunksBrokenOff.Store(true)
			}
		}()
		next.ServeHTTP(w, r)
		hasReturned = true
	}
}
