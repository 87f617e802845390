package node

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/telemetry/tracing"
)

// maxHeader bounds the header of a guest's response. It is a judgement.
const maxHeader = 64 << 10

// maxFields bounds the fields of that header, since each takes far more memory than its few bytes.
const maxFields = 500

var errTooManyFields = fmt.Errorf("the guest's answer has more than %d headers", maxFields)

func countFields(h http.Header) (n int) {
	for _, values := range h {
		n += len(values)
	}
	return n
}

// writeRequest sends the request to the guest as it came.
func (x *exchange) writeRequest(conn net.Conn) error {
	h := x.Header.Clone()
	if h == nil {
		h = http.Header{}
	}
	// If the node is not tracing the request, the client's own Traceparent goes through.
	if parent := cmp.Or(x.guestSpan, x.span).Parent(); parent != (tracing.Parent{}) && !x.Preview {
		h.Set("Traceparent", parent.Span)
	}
	h.Set(peer.HeaderActor, string(x.rec.ID))
	if !x.Preview {
		h.Set(peer.HeaderKey, x.Key)
	}
	peer.SetNumber(h, peer.HeaderEpoch, x.entry.Epoch)
	peer.SetNumber(h, peer.HeaderSeq, x.entry.Seq)
	if x.asksToKeepConn() {
		h.Set("Connection", "keep-alive")
	} else if h.Get("Upgrade") == "" {
		h.Set("Connection", "close")
	}
	if x.Trailer != nil { // Only a body in chunks can have one.
		h.Del("Content-Length")
		h.Set("Transfer-Encoding", "chunked")
		x.AnnounceTrailer(h, x.Trailer)
	} else if len(x.Body) > 0 {
		peer.SetNumber(h, "Content-Length", len(x.Body))
	}
	const roomForHeader = 4096
	w := bufio.NewWriterSize(conn, min(len(x.Body), chunkSize)+roomForHeader)
	fmt.Fprintf(w, "%s %s HTTP/1.1\r\n", x.Method, x.Target)
	_ = h.Write(w) // Flush returns any error.
	_, _ = w.WriteString("\r\n")
	if x.Trailer == nil {
		x.writeBody(w)
		return w.Flush()
	}
	chunks := httputil.NewChunkedWriter(w)
	x.writeBody(chunks)
	_ = chunks.Close()
	_ = x.Trailer.Write(w)
	_, _ = w.WriteString("\r\n")
	return w.Flush()
}

// writeBody writes the request's body to a buffer that keeps any error.
func (x *exchange) writeBody(w io.Writer) {
	for chunk := range slices.Chunk(x.Body, chunkSize) {
		n, _ := w.Write(chunk)
		x.written.Add(int64(n))
	}
}

// readResponse reads the header of the guest's final response, and returns it with its body.
// It skips informational responses. After an upgrade, the body is the rest of the connection. It sets x.respondedAt.
func (x *exchange) readResponse(conn net.Conn) (*http.Response, io.Reader, error) {
	limited := &io.LimitedReader{R: x.header.Load(), N: maxHeader}
	reader := bufio.NewReader(limited)
	for {
		offset := maxHeader - limited.N - int64(reader.Buffered())
		resp, err := http.ReadResponse(reader, &http.Request{Method: x.Method})
		x.respondedAt = arrivedAt(conn, offset)
		switch {
		case err != nil:
			return nil, nil, err
		case countFields(resp.Header) > maxFields:
			return nil, nil, errTooManyFields
		case resp.StatusCode == http.StatusSwitchingProtocols && x.Header.Get("Upgrade") != "":
			limited.N = math.MaxInt64
			return resp, reader, nil
		case resp.StatusCode >= 200:
			limited.N = math.MaxInt64
			if x.asksToKeepConn() && !resp.Close {
				x.leftOpen = func() bool { return reader.Buffered() == 0 }
			}
			endsAtHangUp := resp.Body != http.NoBody && resp.ContentLength < 0 && resp.TransferEncoding == nil
			if aware, ok := conn.(CrashAwareConn); ok && endsAtHangUp {
				return resp, untilClosed{resp.Body, aware}, nil
			}
			if resp.Body != http.NoBody && resp.ContentLength > 0 && resp.ContentLength <= int64(reader.Buffered()) {
				return resp, arrivedBody{resp.Body}, nil
			}
			return resp, resp.Body, nil
		}
	}
}

// arrivedAt is OrderedConn.ArrivedAt, or the present time for another connection.
func arrivedAt(conn net.Conn, offset int64) time.Time {
	if ordered, ok := conn.(OrderedConn); ok {
		return ordered.ArrivedAt(offset)
	}
	return time.Now()
}

// arrivedBody is a body that can be read to its end with no wait.
type arrivedBody struct{ io.Reader }

// untilClosed is a body that has neither a length nor chunks, and so ends when the guest hangs up.
// A crash closes the connection too, and must not pass for the end of the body.
type untilClosed struct {
	io.Reader
	conn CrashAwareConn
}

func (b untilClosed) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	if err == io.EOF && b.conn.Dropped() {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}
