package node

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/textproto"
	"strconv"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// headerEndEpoch is in the header of a kept answer that ended in a later epoch than it began in, and names that epoch.
// No client sees it.
const headerEndEpoch = "Torpor-End-Epoch"

// headerEndSynced is beside headerEndEpoch if a sync makes that end durable. No client sees it either.
const headerEndSynced = "Torpor-End-Synced"

// trailerPrefix comes before the name of each field of a kept answer's trailer, which is kept in its header.
const trailerPrefix = "Torpor-Trailer-"

// keepAnswer puts an answer that has ended in the ledger, for repeats. The caller holds cutMu.
func (x *exchange) keepAnswer(h http.Header, out *bodyBuffer) {
	h = h.Clone()
	h.Del(headerEndEpoch)
	h.Del(headerEndSynced)
	if out.endEpoch > x.epoch {
		peer.SetNumber(h, headerEndEpoch, out.endEpoch)
		if x.hasSynced() {
			h.Set(headerEndSynced, "true")
		}
	}
	for name, values := range out.trailer {
		h[trailerPrefix+name] = values
	}
	x.inc.keepNew(x.instance.Ledger(), keptAnswer{seq: x.entry.Seq, status: out.status, header: h, body: out.kept}, x.durable)
}

// takeEndEpoch removes headerEndEpoch from a kept answer's header, and returns its value, or zero if there is none.
func takeEndEpoch(h http.Header) actor.Epoch {
	n, _ := strconv.ParseUint(h.Get(headerEndEpoch), 10, 64) // An error gives zero.
	h.Del(headerEndEpoch)
	return actor.Epoch(n)
}

// takeTrailer removes the fields of a trailer from a kept answer's header, and returns them, or nil if there are none.
func takeTrailer(h http.Header) http.Header {
	trailer := http.Header{}
	for kept, values := range h {
		if name, ok := strings.CutPrefix(kept, trailerPrefix); ok {
			trailer[name] = values
			delete(h, kept)
		}
	}
	asPreview := peer.Request{Preview: true} // The trailer was scrubbed for its own request before it was kept.
	return asPreview.ScrubTrailer(trailer)
}

// encodeAnswer lays an answer out for the ledger:
//
//	the status in decimal, CRLF
//	the header as in HTTP/1.1, CRLF
//	the body
func encodeAnswer(status int, h http.Header, body []byte) []byte {
	var b bytes.Buffer
	fmt.Fprintf(&b, "%d\r\n", status)
	_ = h.Write(&b) // A write to a Buffer cannot fail.
	b.WriteString("\r\n")
	b.Write(body)
	return b.Bytes()
}

// decodeAnswer reverses encodeAnswer. It returns false if kept is not an answer.
func decodeAnswer(kept []byte) (peer.Event, bool) {
	r := textproto.NewReader(bufio.NewReader(bytes.NewReader(kept)))
	line, err := r.ReadLine()
	if err != nil {
		return peer.Event{}, false
	}
	status, err := strconv.Atoi(line)
	if err != nil || status < 200 || status > 999 {
		return peer.Event{}, false
	}
	h, err := r.ReadMIMEHeader()
	if err != nil {
		return peer.Event{}, false
	}
	trailer := takeTrailer(http.Header(h))
	body, err := io.ReadAll(r.R)
	return peer.Event{Stage: peer.Begun, Status: status, Header: http.Header(h), Body: body, Trailer: trailer}, err == nil
}

// checkpointOf returns the checkpoint that an answer's header names, or zero if it names none.
func checkpointOf(h http.Header) actor.Epoch {
	n, _ := strconv.ParseUint(h.Get(peer.HeaderCheckpoint), 10, 64) // An error gives zero.
	return actor.Epoch(n)
}
