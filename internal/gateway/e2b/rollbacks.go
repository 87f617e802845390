package e2b

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/registry"
)

// The SDK knows nothing of rollbacks. So the workspace keeps, for each client, the count that it has been told of, and
// each of its calls expects that count. After a rollback its calls fail, until one of those errors has reached it.

// client is the number of one create or connect, and so of one Sandbox object of the SDK's. It is an index of Workspace.Clients.
type client int

const (
	// anyClient stands for a caller with no access token of its own, such as one with an API key or a signed URL.
	anyClient client = -1
	creator   client = 0
	// maxClients bounds the numbers, since a router must try each to check a signed URL. It is a judgement.
	maxClients = 64
	// clientMark comes between an access token and its client's number. The number needs no signature, since it allows nothing.
	clientMark = "~"
)

// addClient numbers a client that connects. It has seen none of the state that earlier rollbacks undid, so it is told of those
// only if nobody has been. Once all the numbers are in use, it takes over the oldest but the creator's.
func addClient(ws *registry.Workspace) client {
	c := client(1 + ws.Connects%(maxClients-1))
	ws.Connects++
	ws.LastConnect = rand.Uint64()
	for len(ws.Clients) <= int(c) {
		ws.Clients = append(ws.Clients, ws.Told)
	}
	ws.Clients[c] = ws.Told
	return c
}

// suffix returns what follows the signature in the client's access token.
func (c client) suffix() string {
	if c == creator {
		return ""
	}
	return clientMark + strconv.Itoa(int(c))
}

// clientOf returns the client that makes a call into a sandbox. g is the grant that has let the call in.
func clientOf(r *http.Request, g token.Grant) client {
	text := r.Header.Get(headerAccess)
	if text == "" || g.Scope != token.ScopeActor {
		return anyClient
	}
	_, number, _ := strings.Cut(text, clientMark)
	n, _ := strconv.ParseUint(number, 10, 16) // The creator's token has no number.
	return client(n)
}

func (c client) isKnownTo(ws registry.Workspace) bool { return c >= 0 && int(c) < len(ws.Clients) }

// told returns the count of rollbacks that the client has been told of.
func (c client) told(ws registry.Workspace) uint64 {
	if c.isKnownTo(ws) {
		return ws.Clients[c]
	}
	return ws.Told
}

var errCrashed = actor.Errorf(actor.StateLost, "the sandbox crashed, and was rolled back to its last checkpoint: "+
	"what it did in its last seconds is undone, so check its files and processes before you go on. "+
	"If it was rebooted instead, it has all its files and none of its processes")

// crashReport is errCrashed for a call. Unlike the end of a handle, it lets the client's later calls through once it has arrived.
type crashReport struct {
	// ws.Told is the count that the call expected.
	ws registry.Workspace
	to client
	// rollbacks is the count that the report covers. It is read first, so that it includes no crash that comes after the report.
	rollbacks uint64
}

// reportCrash returns the error for a call that has met a rollback.
func (s *Server) reportCrash(ctx context.Context, ws registry.Workspace, to client) error {
	ctx, cancel := withStepTimeout(ctx)
	defer cancel()
	rec, err := s.Router.Lookup(ctx, ws.ID)
	if err != nil {
		return errCrashed // The next call is told again.
	}
	return &crashReport{ws: ws, to: to, rollbacks: rec.Rollbacks}
}

func (*crashReport) Error() string { return errCrashed.Error() }
func (*crashReport) Unwrap() error { return errCrashed }

// beginTelling must come before err is written to w, and finish after. If err is a crashReport, finish waits until the
// client's machine has acknowledged it, and only then records that the client has been told. If anything fails on the way,
// the client's next call is told again.
func (s *Server) beginTelling(w http.ResponseWriter, r *http.Request, err error) (finish func()) {
	report, ok := errors.AsType[*crashReport](err)
	if !ok {
		return func() {}
	}
	done := s.tellings.add(report.ws.ID)
	return func() {
		defer done()
		// A client may hang up as soon as it has the error.
		ctx, cancel := withStepTimeout(context.WithoutCancel(r.Context()))
		defer cancel()
		if http.NewResponseController(w).Flush() == nil && listener.ConnOf(r).AwaitAcknowledged(ctx) {
			s.recordTold(ctx, report)
		}
	}
}

// recordTold lets a client's calls through again, if it can.
func (s *Server) recordTold(ctx context.Context, report *crashReport) {
	if s.restoreEnv(ctx, report.ws, report.rollbacks) != nil {
		return
	}
	_, _ = s.Registry.Workspaces().Change(ctx, report.ws, func(ws *registry.Workspace) error {
		ws.Told = max(ws.Told, report.rollbacks)
		if report.to.isKnownTo(*ws) {
			ws.Clients[report.to] = max(ws.Clients[report.to], report.rollbacks)
		}
		return nil
	})
}

// tellings holds the crashReports that this router is sending or recording, by sandbox. A client's next call may come
// before the record is made, and waits for it, so that it is not told twice.
type tellings struct {
	mu   sync.Mutex
	open map[actor.ID]map[chan struct{}]bool
}

func (t *tellings) add(id actor.ID) (done func()) {
	ended := make(chan struct{})
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open[id] == nil {
		t.open[id] = map[chan struct{}]bool{}
	}
	t.open[id][ended] = true
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		close(ended)
		delete(t.open[id], ended)
		if len(t.open[id]) == 0 {
			delete(t.open, id)
		}
	}
}

// await returns when those of a sandbox that are open now have ended, or r has.
func (t *tellings) await(r *http.Request, id actor.ID) {
	t.mu.Lock()
	open := slices.Collect(maps.Keys(t.open[id]))
	t.mu.Unlock()
	for _, ended := range open {
		listener.ConnOf(r).Pass() // The wait is for a client, so it must hold up no other.
		select {
		case <-ended:
		case <-r.Context().Done():
		}
	}
}
