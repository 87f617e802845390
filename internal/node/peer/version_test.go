package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer/peerpb"
	"github.com/torpor-dev/torpor/internal/telemetry/overview"
)

// describeProtocol lists the calls, the fields of every message, and the numbers of this package's constants.
func describeProtocol() (lines []string) {
	typeOf := func(f protoreflect.FieldDescriptor) string {
		if f.Message() != nil {
			return string(f.Message().Name())
		}
		return f.Kind().String()
	}
	for i := range calls.Len() {
		call := calls.Get(i)
		lines = append(lines, fmt.Sprintf("call %s %s %s", call.Name(), call.Input().Name(), call.Output().Name()))
	}
	messages := peerpb.File_peer_proto.Messages()
	for i := range messages.Len() {
		message := messages.Get(i)
		for j := range message.Fields().Len() {
			f := message.Fields().Get(j)
			kind := f.Cardinality().String() + " " + typeOf(f)
			if f.IsMap() {
				kind = "map " + typeOf(f.MapKey()) + " " + typeOf(f.MapValue())
			}
			lines = append(lines, fmt.Sprintf("%s %d %s %s", message.Name(), f.Number(), f.Name(), kind))
		}
	}
	return append(lines,
		// The messages do not show an array's length, and a node refuses any other than its own.
		fmt.Sprint("lengths of UID, Root.Sum and Histograms ", len(actor.UID{}), len(actor.Root{}.Sum), len(overview.Histograms{})),
		fmt.Sprintf("constants of Kind %d", []Kind{Call, Pause, Resume, Fork, Reboot, Limit, Reserve}),
		fmt.Sprintf("constants of Stage %d", []Stage{Queued, Delivered, Begun, Flowing, HalfClosed}),
		fmt.Sprintf("constants of Reason %d", []Reason{Stale, Busy, Swamped, Failed, NoBuild, Retired, Damaged}),
	)
}

// The test adds what is new to the version's file, and never takes a line out of it.
func TestMessagesMatchTheirVersion(t *testing.T) {
	file := filepath.Join("testdata", Version+".txt")
	text, err := os.ReadFile(file)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.Fatal(err)
	}
	recorded := strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' })
	current := describeProtocol()
	for _, line := range recorded {
		if !slices.Contains(current, line) {
			t.Fatalf("the last release has %q. Put it back, unless no release that can run beside this one uses it: then delete its line", line)
		}
	}
	if len(current) > len(recorded) {
		slices.Sort(current)
		t.Fatalf("added the new fields to %s: commit it (%v)", file, os.WriteFile(file, []byte(strings.Join(current, "\n")+"\n"), 0o644))
	}
}

// countingNode counts the attempts that reach it. Its other methods panic.
type countingNode struct {
	Node
	served int
}

func (n *countingNode) Serve(context.Context, *Attempt, func(Event) error) error {
	n.served++
	return nil
}

func TestANodeRefusesCallsOfAnotherVersion(t *testing.T) {
	var attempt bytes.Buffer
	if err := (codec{records}).write(&attempt, argumentOf("serve"), Attempt{Counter: 1}); err != nil {
		t.Fatal(err)
	}
	for path, wantInLog := range map[string]string{"/serve": "speaks no version", "/v0/serve": "speaks version v0"} {
		var log strings.Builder
		node := new(countingNode)
		server := NewServer(node, records, nil, time.Minute, slog.New(slog.NewTextHandler(&log, nil)))
		post := func(path string) *http.Response {
			w := httptest.NewRecorder()
			server.Handler.ServeHTTP(w, httptest.NewRequest(http.MethodPost, path, bytes.NewReader(attempt.Bytes())))
			return w.Result()
		}
		for range 3 {
			resp := post(path)
			if resp.StatusCode != http.StatusNotFound || resp.Header.Get(headerVersion) != Version || node.served != 0 {
				t.Fatalf("%s: got %s with %v, and %d attempts reached the node", path, resp.Status, resp.Header, node.served)
			}
		}
		if strings.Count(log.String(), wantInLog) != 1 {
			t.Errorf("%s: want one warning with %q, got %q", path, wantInLog, log.String())
		}
		if resp := post(pathOf("serve")); resp.StatusCode != http.StatusOK || node.served != 1 {
			t.Errorf("a call of this version got %s, and reached the node %d times", resp.Status, node.served)
		}
	}
}

func TestACallToAnotherVersionIsUnsent(t *testing.T) {
	for _, other := range []string{"", "v0"} {
		// A node without a version has only paths such as /serve, and sets no header.
		mux := http.NewServeMux()
		mux.HandleFunc("POST /serve", func(http.ResponseWriter, *http.Request) { t.Error("a node without a version got the call") })
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if other != "" {
				w.Header().Set(headerVersion, other)
			}
			mux.ServeHTTP(w, r)
		}))
		server.EnableHTTP2 = true
		server.StartTLS()
		defer server.Close()
		dialer := NewDialer(records, &tls.Config{InsecureSkipVerify: true}, time.Minute)
		defer dialer.Close()

		// The body is larger than a stream's window, so the refusal arrives while it is being sent.
		attempt := &Attempt{Request: Request{Body: make([]byte, 8<<20)}}
		err := dialer.Node(server.Listener.Addr().String()).Serve(t.Context(), attempt, nil)
		refusal, ok := errors.AsType[*VersionError](err)
		if !ok || refusal.Other != other || !errors.Is(err, ErrUnsent) {
			t.Errorf("a node of version %q: got %v", other, err)
		}
	}
}
