package clients

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/lab/verify/chain"
)

// reader fills in an op's answer, and notes the flaws in its form.
type reader struct {
	*checker.Op
	header http.Header
}

func (r reader) flaw(format string, args ...any) {
	r.Flaws = append(r.Flaws, fmt.Sprintf(format, args...))
}

// text returns a header's value. It notes a flaw if the header is missing, repeated or forged.
func (r reader) text(name string) string {
	values := r.header.Values(name)
	if len(values) != 1 || values[0] == chain.Forged {
		r.flaw("%s is %q", name, values)
	}
	return r.header.Get(name)
}

func (r reader) number(name string) uint64 {
	n, err := strconv.ParseUint(r.text(name), 10, 64)
	if err != nil {
		r.flaw("%s is no number", name)
	}
	return n
}

func (c *Client) read(resp *http.Response, op *checker.Op) error {
	r := reader{op, resp.Header}
	op.Status = resp.StatusCode
	if op.Kind == checker.Call && op.OK() {
		r.callHeaders()
		return c.readReports(resp.Body, r)
	}
	op.Code = resp.Header.Get("Torpor-Error")
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		if op.OK() {
			op.Status = 0 // half of this answer says nothing
		}
		return err
	}
	switch {
	case !op.OK():
		r.problem(body)
	case op.Kind == checker.Get:
		r.fields(body, map[string]any{"id": new(string), "template": new(string), "node": &op.Holder, "state": &op.State,
			"epoch": &op.Epoch, "checkpoint": &op.Checkpoint, "rollbacks": &op.Rollbacks, "lost": &op.Lost, "in_part": &op.InPart})
		if op.State != "running" && op.State != "waiting" && op.State != "asleep" {
			r.flaw("the state is %q", op.State)
		}
	case op.Kind == checker.Pause:
		r.fields(body, map[string]any{"checkpoint": &op.Checkpoint})
		op.Rollbacks = r.number("Torpor-Rollbacks")
	case op.Kind == checker.Delete && op.Status != http.StatusNoContent:
		r.flaw("a deletion gave %d", op.Status)
	}
	return nil
}

// fields decodes the named fields of a JSON body, and notes a flaw for each that is missing or malformed.
func (r reader) fields(body []byte, want map[string]any) {
	var got map[string]json.RawMessage
	json.Unmarshal(body, &got) // if it fails, every field is missing
	for name, into := range want {
		if json.Unmarshal(got[name], into) != nil {
			r.flaw("no good %q in %.200q", name, body)
		}
	}
}

// problem reads an error answer.
func (r reader) problem(body []byte) {
	r.text("Torpor-Error")
	r.fields(body, map[string]any{"detail": &r.Detail})
	var optional struct {
		InPart bool `json:"in_part"`
	}
	json.Unmarshal(body, &optional) // fields has noted a body that is no JSON
	r.RanInPart = optional.InPart
	if kind := r.header.Get("Content-Type"); !strings.HasPrefix(kind, "application/problem+json") {
		r.flaw("an error is of type %q", kind)
	}
	if r.Code == "not_delivered" || r.Code == "overloaded" {
		r.number("Retry-After")
	}
}

var timing = regexp.MustCompile(`\b(queue|lease|restore|actor); ?dur=([0-9.]+)`)

// callHeaders reads the headers that Torpor adds to a guest's answer.
func (r reader) callHeaders() {
	r.Epoch = r.number("Torpor-Epoch")
	r.Checkpoint = r.number("Torpor-Checkpoint")
	r.Seq = r.number("Torpor-Seq")
	r.Rollbacks = r.number("Torpor-Rollbacks")
	r.Node = r.text("Torpor-Node")
	r.WokeFrom = r.text("Torpor-Woke-From")
	if !slices.Contains([]string{"running", "memory", "disk", "remote", "template"}, r.WokeFrom) {
		r.flaw("it woke from %q", r.WokeFrom)
	}
	if r.header.Get("Torpor-Replayed") != "" {
		r.Replayed = r.text("Torpor-Replayed") == "true"
	}
	if code := r.header.Get("Torpor-Error"); code != "" {
		r.flaw("a success has the error %q", code)
	}
	if r.Key == "" {
		r.Key = r.text("Idempotency-Key")
	}
	steps := timing.FindAllStringSubmatch(strings.Join(r.header.Values("Server-Timing"), ","), -1)
	if len(steps) != 4 {
		r.flaw("Server-Timing is %q", r.header.Values("Server-Timing"))
	}
	for _, step := range steps {
		if d, err := time.ParseDuration(step[2] + "ms"); err == nil && step[1] != "actor" {
			r.Held += d
		}
	}
}

// readReports records each line of the guest's answer as it comes.
func (c *Client) readReports(body io.Reader, r reader) error {
	sum := sha256.New()
	lines := bufio.NewReader(body)
	for n := 0; ; n++ {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF {
			if len(line) > 0 || n != 1+r.Work.Stream {
				r.flaw("the answer ended as if whole, after %d of %d lines", n, 1+r.Work.Stream)
			}
			r.BodySum = hex.EncodeToString(sum.Sum(nil)[:8])
			return nil
		} else if err != nil {
			return err
		}
		sum.Write(line)
		r.BodyLen += len(line)
		var report chain.Report
		if err := json.Unmarshal(line, &report); err != nil {
			r.flaw("the guest did not write %.200q", line)
		} else if n == 0 {
			r.Link = report.Link
			c.Record.Report(report, checker.ViaAnswer)
		} else {
			c.Record.Report(report, checker.ViaStream)
		}
	}
}
