package e2b

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
)

// The SDK knows nothing of rollbacks. So the workspace keeps, for each client, the count that it has been told of, and
// each of its calls expects that count. After a rollback its calls fail, until one of those errors has reached it.

// client is the number of one create or connect, and so of one Sandbox object of the SDK's. No number is used twice.
type client int

const (
	// anyClient stands for a caller with no access token of its own, such as one with an API key.
	anyClient client = -1
	creator   client = 0
	// maxRuns bounds Workspace.Clients. It is a judgement.
	maxRuns = 256
	// clientMark comes between an access token and its client's number. The number needs no signature, since it allows nothing.
	clientMark = "~"
)

// links returns the client that stands for all who follow the URLs which c has signed. They are told apart from c, so that
// neither uses up the other's notice. Such a client is below anyClient.
func (c client) links() client { return anyClient - 1 - c }

// signer is the reverse of links. It returns any other client as it is.
func (c client) signer() client { return max(c, c.links()) }

// linksOf returns a workspace whose clients stand for the links of those of ws.
func linksOf(ws registry.Workspace) registry.Workspace {
	if ws.Links == nil {
		ws.Links = []registry.ClientRun{{}}
	}
	return registry.Workspace{Clients: ws.Links, Connects: math.MaxInt64} // No later client then shares the count of an earlier one.
}

// addClient numbers a client that connects, and that counts as told of so many rollbacks.
func addClient(ws *registry.Workspace, told uint64) client {
	if len(ws.Clients) == 0 {
		ws.Clients = []registry.ClientRun{{Told: ws.Told}}
	}
	ws.Connects++
	ws.LastConnect = rand.Uint64()
	c := client(ws.Connects)
	c.setTold(ws, told)
	return c
}

// noteTold raises the count that a known client has been told of.
func (c client) noteTold(ws *registry.Workspace, rollbacks uint64) {
	if c.told(*ws) < rollbacks {
		c.setTold(ws, rollbacks)
	}
}

// setTold sets the count that a known client has been told of. If that makes too many runs, the oldest connects share the
// lower of their counts. So one of those may be told again, but none misses a rollback.
func (c client) setTold(ws *registry.Workspace, rollbacks uint64) {
	i := c.runIn(*ws)
	old := ws.Clients[i]
	runs := slices.Clone(ws.Clients[:i+1])
	rest := ws.Clients[i+1:]
	if old.From == uint64(c) {
		runs = runs[:i]
	}
	runs = append(runs, registry.ClientRun{From: uint64(c), Told: rollbacks})
	if next := uint64(c) + 1; next <= ws.Connects && (len(rest) == 0 || rest[0].From > next) {
		runs = append(runs, registry.ClientRun{From: next, Told: old.Told})
	}
	runs = slices.CompactFunc(append(runs, rest...), func(a, b registry.ClientRun) bool { return a.Told == b.Told })
	for len(runs) > maxRuns {
		oldest := 1 // The first run has the creator.
		for runs[oldest].From <= uint64(c) && uint64(c) < runs[oldest+2].From {
			oldest++ // This client's calls must go through.
		}
		runs[oldest].Told = min(runs[oldest].Told, runs[oldest+1].Told)
		runs = slices.Delete(runs, oldest+1, oldest+2)
	}
	ws.Clients = runs
}

// runIn returns the index of a known client's run.
func (c client) runIn(ws registry.Workspace) int {
	return sort.Search(len(ws.Clients), func(i int) bool { return ws.Clients[i].From > uint64(c) }) - 1
}

// suffix returns what follows the signature in the client's access token.
func (c client) suffix() string {
	if c == creator {
		return ""
	}
	return clientMark + strconv.Itoa(int(c))
}

// clientOf returns the client that has an access token. g is the grant that has let its call in.
func clientOf(text string, g token.Grant) client {
	if text == "" || g.Scope != token.ScopeActor {
		return anyClient
	}
	_, number, _ := strings.Cut(text, clientMark)
	n, _ := strconv.ParseUint(number, 10, 63) // The creator's token has no number.
	return client(n)
}

func (c client) isKnownTo(ws registry.Workspace) bool {
	return c >= 0 && uint64(c) <= ws.Connects && len(ws.Clients) > 0
}

// told returns the count of rollbacks that the client has been told of.
func (c client) told(ws registry.Workspace) uint64 {
	if c.isKnownTo(ws) {
		return ws.Clients[c.runIn(ws)].Told
	}
	if signer := c.signer(); signer.isKnownTo(ws) {
		return max(signer.told(ws), signer.told(linksOf(ws)))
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
	// throughProxy is set if only a proxy can acknowledge the report.
	throughProxy bool
	// advice may be empty.
	advice string
}

// reportCrash returns the error for a call that has met a rollback.
func (s *Server) reportCrash(ctx context.Context, ws registry.Workspace, to client) error {
	ctx, cancel := withStepTimeout(ctx)
	defer cancel()
	rec, err := s.Router.Lookup(ctx, ws.ID)
	if err != nil {
		return errCrashed // The next call is told again.
	}
	report := &crashReport{ws: ws, to: to, rollbacks: rec.Rollbacks}
	if ownership.CrashLooping(rec) {
		report.advice = ". It keeps crashing. " + rec.CrashAdvice()
	}
	return report
}

func (c *crashReport) Error() string { return errCrashed.Error() + c.advice }
func (*crashReport) Unwrap() error   { return errCrashed }

// beginTelling must come before the text of err is taken, and finish after it is written. If err is a crashReport, finish waits until
// the client's machine has acknowledged it, and only then records that the client has been told. If anything fails on the way,
// the client's next call is told again.
func (s *Server) beginTelling(w http.ResponseWriter, r *http.Request, err error) (finish func()) {
	report, ok := errors.AsType[*crashReport](err)
	if !ok {
		return func() {}
	}
	report.throughProxy = s.cameThroughProxy(r)
	if report.throughProxy && report.to != anyClient {
		report.advice += ". Then go on with a new object from Sandbox.connect, since behind a proxy the old one keeps failing"
	}
	conn := listener.ConnOf(r)
	conn.Pass() // The wait is for a client, so it must hold up no other.
	tell := s.tellings.begin(report.ws.ID)
	return func() {
		// A client may hang up as soon as it has the error.
		ctx, cancel := withStepTimeout(context.WithoutCancel(r.Context()))
		defer cancel()
		deliver := func() bool { return http.NewResponseController(w).Flush() == nil && conn.AwaitAcknowledged(ctx) }
		tell(deliver, func() { s.recordTold(ctx, report) })
	}
}

// recordTold lets a client's calls through again, if it can.
func (s *Server) recordTold(ctx context.Context, report *crashReport) {
	if s.restoreEnv(ctx, report.ws, report.rollbacks) != nil {
		return
	}
	ws, err := s.Registry.Workspaces().Change(ctx, report.ws, func(ws *registry.Workspace) error {
		report.noteArrival(ws)
		return nil
	})
	if caller := report.to.callerIn(&ws); err == nil && caller != nil {
		_ = s.Registry.Workspaces().NoteKeyTold(ctx, ws, *caller) // If this fails, the key may be told again.
	}
}

// noteArrival changes a workspace once the report has been acknowledged.
//
// A proxy's acknowledgement proves nothing about its client, and nor does any later call of that client's. So behind a proxy, a client
// that may have lost work is never let through again. One that has connected since the crash has lost none, and is told once.
func (c *crashReport) noteArrival(ws *registry.Workspace) {
	ws.Told = max(ws.Told, c.rollbacks)
	to := c.to.signer()
	caller := to.callerIn(ws)
	switch {
	case !to.isKnownTo(*ws) || c.throughProxy && !to.connectedAfter(ws, c.rollbacks):
	case to != c.to:
		links := linksOf(*ws)
		to.noteTold(&links, c.rollbacks)
		ws.Links = links.Clients
	default:
		to.noteTold(ws, c.rollbacks)
		if caller != nil {
			caller.Told = max(caller.Told, min(caller.At, c.rollbacks))
		}
	}
}

// tellings holds the crashReports that this router is sending or recording, by sandbox. A client's next call may come
// before the record is made, and waits for it, so that it is not told twice.
type tellings struct {
	mu   sync.Mutex
	open map[actor.ID]map[chan struct{}]bool
}

// deliveryWait is how long a report that has not been acknowledged holds up its sandbox's calls. It allows for a delayed
// acknowledgement and a few lost packets. A client that is slower than that may be told twice.
const deliveryWait = 2 * time.Second

// begin opens a telling. tell ends it: it calls deliver, and then record if the report has arrived.
func (t *tellings) begin(id actor.ID) (tell func(deliver func() bool, record func())) {
	endDelivery := sync.OnceFunc(t.add(id))
	overdue := time.AfterFunc(deliveryWait, endDelivery)
	return func(deliver func() bool, record func()) {
		defer overdue.Stop()
		defer endDelivery()
		if deliver() {
			endRecord := t.add(id)
			defer endRecord()
			record()
		}
	}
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

// of returns a channel for each open telling of a sandbox, which is closed at its end.
func (t *tellings) of(id actor.ID) []chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Keys(t.open[id]))
}

// await returns when those of a sandbox that are open now have ended, or r has.
func (t *tellings) await(r *http.Request, id actor.ID) {
	for _, ended := range t.of(id) {
		listener.ConnOf(r).Pass() // The wait is for a client, so it must hold up no other.
		select {
		case <-ended:
		case <-r.Context().Done():
		}
	}
}
