package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// shapeOf returns one line for each value that gob sends of a type. Gob ignores the names of types and the order of fields.
func shapeOf(path string, t reflect.Type) []string {
	for _, custom := range []reflect.Type{reflect.TypeFor[gob.GobEncoder](), reflect.TypeFor[encoding.BinaryMarshaler]()} {
		if reflect.PointerTo(t).Implements(custom) {
			return []string{path + " encoded by " + t.String()}
		}
	}
	switch t.Kind() {
	case reflect.Pointer:
		return shapeOf(path, t.Elem())
	case reflect.Slice:
		return shapeOf(path+"[]", t.Elem())
	case reflect.Array:
		return shapeOf(fmt.Sprintf("%s[%d]", path, t.Len()), t.Elem())
	case reflect.Map:
		return append(shapeOf(path+"[key]", t.Key()), shapeOf(path+"[value]", t.Elem())...)
	case reflect.Struct:
		var lines []string
		for field := range t.Fields() {
			if field.IsExported() {
				lines = append(lines, shapeOf(path+"."+field.Name, field.Type)...)
			}
		}
		return lines
	}
	return []string{path + " " + t.Kind().String()}
}

func (q Question[Q, A]) shape() []string {
	return append(shapeOf(q.name, reflect.TypeFor[Q]()), shapeOf(q.name+"-answer", reflect.TypeFor[A]())...)
}

// describeProtocol lists the fields of every message, and the numbers of this package's constants.
func describeProtocol() []string {
	lines := slices.Concat(
		shapeOf("frame", reflect.TypeFor[frame]()),
		shapeOf("serve", reflect.TypeFor[Attempt]()),
		shapeOf("drop", reflect.TypeFor[Drop]()),
		shapeOf("prefetch", reflect.TypeFor[Prefetch]()),
		shapeOf("drain", reflect.TypeFor[Drain]()),
		PermitsQuestion.shape(),
		OutputQuestion.shape(),
		HeldQuestion.shape(),
		ReachQuestion.shape(),
		RelayQuestion.shape(),
		HoldingQuestion.shape(),
		HoldingNotice.shape(),
		ReportQuestion.shape(),
		OverviewQuestion.shape(),
		ShortageQuestion.shape(),
		WakesQuestion.shape(),
	)
	lines = append(lines,
		fmt.Sprintf("constants of Kind %d", []Kind{Call, Pause, Resume, Fork, Reboot, Limit}),
		fmt.Sprintf("constants of Stage %d", []Stage{Queued, Delivered, Begun, Flowing, HalfClosed}),
		fmt.Sprintf("constants of Reason %d", []Reason{Stale, Busy, Swamped, Failed, NoBuild, Retired, Damaged}),
	)
	slices.Sort(lines)
	return lines
}

// The test writes the file of a new version, and never changes that of an existing one.
func TestMessagesMatchTheirVersion(t *testing.T) {
	file := filepath.Join("testdata", Version+".txt")
	current := describeProtocol()
	text, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		if err := os.WriteFile(file, []byte(strings.Join(current, "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
		t.Fatalf("wrote %s for the new version: commit it, and delete the file of the old version", file)
	}
	if err != nil {
		t.Fatal(err)
	}
	recorded := strings.Split(strings.TrimSpace(string(text)), "\n")
	for _, line := range recorded {
		if !slices.Contains(current, line) {
			t.Errorf("removed: %s", line)
		}
	}
	for _, line := range current {
		if !slices.Contains(recorded, line) {
			t.Errorf("added: %s", line)
		}
	}
	if t.Failed() {
		t.Log("a message between nodes has changed: raise Version in version.go, and say in the changelog that this upgrade cannot roll")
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
	if err := gob.NewEncoder(&attempt).Encode(Attempt{Counter: 1}); err != nil {
		t.Fatal(err)
	}
	for path, wantInLog := range map[string]string{"/serve": "speaks no version", "/v0/serve": "speaks version v0"} {
		var log strings.Builder
		node := new(countingNode)
		server := NewServer(node, nil, time.Minute, slog.New(slog.NewTextHandler(&log, nil)))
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
		dialer := NewDialer(&tls.Config{InsecureSkipVerify: true}, time.Minute)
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
