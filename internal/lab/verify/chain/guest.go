package chain

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/checker"
)

const tickEvery = 100 * time.Millisecond

// Guest is the guest's HTTP handler.
type Guest struct {
	start   time.Time // of the run, by the wall clock
	boot    time.Time
	witness string
	reports chan Report
	// working counts the requests that have not begun their response.
	working atomic.Int32

	mu    sync.Mutex
	state state
	actor checker.Actor
	// known is the number of links that the client already has.
	known  int
	lastOp int
	uptime time.Duration
}

// NewGuest returns a guest that will keep its files in dir, which must not exist.
func NewGuest(dir, witness string, start time.Time) *Guest {
	g := &Guest{start: start.Round(0), boot: time.Now(), witness: witness,
		reports: make(chan Report, 64), state: state{dir: dir}}
	go reportToWitness(witness, g.reports)
	return g
}

func (g *Guest) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var order Order
	var actor checker.Actor
	if json.NewDecoder(r.Body).Decode(&order) != nil || json.Unmarshal([]byte(r.Header.Get(ActorHeader)), &actor) != nil {
		http.Error(w, "this is no request of torpor verify", http.StatusTeapot)
		return
	}
	flaws := flawsOf(r, actor)
	if g.working.Add(1) > 1 {
		flaws = append(flaws, "a request came before the last had begun its response")
	}
	op := int(number(r, OpHeader))
	report := g.deliver(r, actor, op, order.Audit, flaws)
	if order.Crash {
		time.Sleep(tickEvery / 2) // the witness may hear of it first
		os.Exit(1)
	}
	time.Sleep(order.Sleep)
	report.Ran = g.compute(order.Compute)
	if order.Calls > 0 {
		g.startCalls(op, r.Header.Get("Idempotency-Key"), order.Calls)
	}

	for _, name := range []string{"Epoch", "Checkpoint", "Seq", "Rollbacks", "Node", "Woke-From", "Replayed", "Error"} {
		w.Header().Set("Torpor-"+name, Forged)
	}
	if order.Hold > 0 {
		w.Header().Set("Torpor-Keep-Awake", order.Hold.String())
		go g.hold(op, g.now()+order.Hold/2)
	}
	g.working.Add(-1)
	enc := json.NewEncoder(w)
	report.Made = g.now()
	enc.Encode(report)
	for range order.Stream {
		if http.NewResponseController(w).Flush() != nil || r.Context().Err() != nil {
			return
		}
		time.Sleep(tickEvery + order.Pace)
		g.mu.Lock()
		report := g.addLocked(checker.Link{Op: op, Tick: true}, nil)
		g.mu.Unlock()
		enc.Encode(report)
	}
}

func number(r *http.Request, header string) uint64 {
	n, _ := strconv.ParseUint(r.Header.Get(header), 10, 64) // flawsOf objects to the 0
	return n
}

// flawsOf lists what is wrong with the headers that Torpor delivered.
func flawsOf(r *http.Request, actor checker.Actor) (flaws []string) {
	if r.Header.Get("Authorization") != "" {
		flaws = append(flaws, "the guest saw the token")
	}
	if r.Header.Get("Torpor-Actor") != actor.ID || r.Header.Get("Idempotency-Key") == "" ||
		number(r, "Torpor-Seq") == 0 || number(r, "Torpor-Epoch") == 0 ||
		slices.Contains(slices.Concat(r.Header["Torpor-Seq"], r.Header["Torpor-Epoch"]), Forged) {
		flaws = append(flaws, fmt.Sprintf("the guest saw the headers %v", r.Header))
	}
	return flaws
}

func (g *Guest) now() checker.Time { return time.Since(g.start) }

// deliver adds the link for a request. With audit set, it first checks all of the state.
func (g *Guest) deliver(r *http.Request, actor checker.Actor, op int, audit bool, flaws []string) Report {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.lastOp == 0 {
		g.actor = actor
	} else if g.actor != actor {
		g.state.note(fmt.Errorf("a request for %s met the state of %s", actor, g.actor))
	}
	g.lastOp = op
	for hash := range strings.SplitSeq(r.Header.Get(KnownHeader), ",") {
		g.known = max(g.known, g.state.height[hash])
	}
	var auditTime time.Duration
	if audit && len(g.state.links) > 0 {
		began := time.Now()
		g.state.audit()
		auditTime = time.Since(began)
	}
	link := checker.Link{
		AuditTime: auditTime,
		Op:        op,
		Key:       r.Header.Get("Idempotency-Key"),
		Seq:       number(r, "Torpor-Seq"),
		Epoch:     number(r, "Torpor-Epoch"),
	}
	return g.addLocked(link, flaws)
}

// hold ticks until a time, or until the next request, which may end the hold.
func (g *Guest) hold(op int, until checker.Time) {
	for going := true; going; {
		time.Sleep(tickEvery)
		g.mu.Lock()
		going = g.lastOp == op && g.now() < until
		if going {
			g.addLocked(checker.Link{Op: op, Tick: true}, nil)
		}
		g.mu.Unlock()
	}
}

// addLocked extends the chain, and tells the witness.
//
// Preconditions: g.mu is held.
func (g *Guest) addLocked(link checker.Link, flaws []string) Report {
	uptime := time.Since(g.boot)
	if uptime < g.uptime {
		g.state.note(fmt.Errorf("the monotonic clock fell from %v to %v", g.uptime, uptime))
	}
	g.uptime = uptime
	link.Actor = g.actor
	link.Made = g.now()
	g.state.add(link)
	report := Report{
		Output: checker.Output{Actor: g.actor, Link: g.state.tip(), Made: g.now(), Damage: g.state.damage, Flaws: flaws},
		Links:  g.state.links[g.known:],
	}
	select {
	case g.reports <- report:
	default: // the next report has these links too
	}
	return report
}

// reportToWitness sends reports to the witness, on old connections and on new ones. It loses some.
// Ticks stay on one connection, so that those of a fenced guest are ready to get out.
func reportToWitness(witness string, reports <-chan Report) {
	const perConnection = 16
	for report := range reports {
		conn, err := net.DialTimeout("tcp", witness, 10*time.Second)
		if err != nil {
			continue
		}
		enc := json.NewEncoder(conn)
		for left := perConnection; ; report = <-reports {
			conn.SetWriteDeadline(time.Now().Add(time.Minute))
			if enc.Encode(report) != nil {
				break
			}
			if !report.Links[len(report.Links)-1].Tick {
				left--
			}
			if left == 0 {
				break
			}
		}
		conn.Close()
	}
}
