package monitor

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// scrape sums each series over both nodes.
func (r testCluster) scrape(t testing.TB) map[string]float64 {
	t.Helper()
	sums := map[string]float64{}
	for i := range 2 {
		c := r.Client(i)
		for line := range strings.Lines(string(send(t, 200, c, "GET /metrics").Body)) {
			if line[0] != '#' {
				at := strings.LastIndexByte(line, ' ')
				value, err := strconv.ParseFloat(strings.TrimSpace(line[at:]), 64)
				rig.Check(t, err)
				sums[line[:at]] += value
			}
		}
		c.HTTP.CloseIdleConnections()
	}
	return sums
}

// raises does something, and waits until each series is higher than before.
func raises(t *testing.T, do func(), series ...string) {
	t.Helper()
	before := shared.scrape(t)
	do()
	poll.Eventually(t, func() error {
		now := shared.scrape(t)
		for _, s := range series {
			if now["torpor_"+s] <= before["torpor_"+s] {
				return fmt.Errorf("%s was %v, and is %v", s, before["torpor_"+s], now["torpor_"+s])
			}
		}
		return nil
	})
}

func becomes(t *testing.T, series string, want float64) {
	t.Helper()
	poll.Eventually(t, func() error {
		if got, ok := shared.scrape(t)["torpor_"+series]; !ok || got != want {
			return fmt.Errorf("%s is %v (present: %v), want %v", series, got, ok, want)
		}
		return nil
	})
}

// holder returns the node that runs an actor, and its own router, which never gives up on reaching it.
func holder(t *testing.T, id string) (string, *client.Client) {
	t.Helper()
	a, err := shared.router(t, 0).Actor(t.Context(), id)
	rig.Check(t, err)
	return a.Node, shared.router(t, map[string]int{"node-1": 0, "node-2": 1}[a.Node])
}

func TestMetricsFollowAnActor(t *testing.T) {
	c := shared.router(t, 0)
	id := newActor(t, c)
	call := func() { send(t, 200, c, ask(id, "hold=1h")) }
	becomes(t, "unsaved_age_seconds", 0)
	raises(t, call, `wakes_total{from="template"}`, `wake_seconds_count{from="template"}`, `requests_total{code="ok"}`,
		`request_seconds_sum{kind="call"}`, `queue_seconds_sum{queue="mailbox"}`, `queue_seconds_sum{queue="worker"}`)
	raises(t, func() { pause(t, c, id, "false") },
		"checkpoints_total", `save_seconds_sum{step="upload"}`, "store_stored_bytes_total", `request_seconds_sum{kind="pause"}`)
	becomes(t, "unsaved_age_seconds", 0)
	for _, drop := range []string{"false", "memory", "true"} {
		pause(t, c, id, drop)
		before := shared.scrape(t)
		from := fmt.Sprintf("{from=%q}", send(t, 200, c, ask(id, "")).Header.Get("Torpor-Woke-From"))
		if after := shared.scrape(t); after["torpor_wakes_total"+from] != before["torpor_wakes_total"+from]+1 {
			t.Errorf("a wake %s was not counted as one", from)
		}
	}
	raises(t, func() { send(t, 502, c, ask(id, "then=exit")) }, "crashes_total", "rollbacks_total", `requests_total{code="interrupted"}`)

	// An actor that is busy for good has its next request wait, and its answered ones go unsaved.
	busy := newActor(t, c)
	raises(t, func() { send(t, 200, c, ask(busy, "then=end-stream")) }, "unsaved_age_seconds")
	pause(t, c, busy, "false")
	becomes(t, "unsaved_age_seconds", 0)
	stream, err := c.Open(t.Context(), "POST", client.ActorPath(busy, "?then=stream"), nil, nil)
	rig.Check(t, err)
	defer stream.Body.Close()
	// A stream is acknowledged only when it ends, so it is the next answer that must have an age.
	if age := shared.scrape(t)["torpor_unsaved_age_seconds"]; age != 0 {
		t.Errorf("an open stream has an age of %v s", age)
	}
	raises(t, func() { send(t, 200, c, ask(busy, "")) }, "unsaved_age_seconds")
	first := hang(t, c, busy, "out=hanging")
	_, home := holder(t, busy)
	poll.Eventually(t, func() error {
		if !strings.Contains(logsOf(t, c, busy), "hanging") {
			return fmt.Errorf("the request has not been delivered")
		}
		return nil
	})
	raises(t, func() { hang(t, c, busy, "") }, "mailbox_oldest_seconds")
	becomes(t, "mailbox_requests", 1)
	becomes(t, "router_held_requests", 1)
	raises(t, func() { rig.Check(t, home.DeleteActor(t.Context(), busy)) }, `fenced_total{kind="answer"}`, `fenced_total{kind="checkpoint"}`)
	<-first
	raises(t, func() { rig.Check(t, c.DeleteActor(t.Context(), id)) }, "collected_packs_total")
}

func TestMetricsFollowTheCluster(t *testing.T) {
	c := shared.router(t, 0)
	id := newActor(t, c)
	hang(t, c, id, "out=hanging")
	poll.Eventually(t, func() error {
		if logsOf(t, c, id) == "" {
			return fmt.Errorf("the request has not been delivered")
		}
		return nil
	})
	node, home := holder(t, id)
	send(t, 200, home, "POST /v1/nodes/"+node+"/drain?force=true")
	becomes(t, "draining", 1)
	poll.Eventually(t, func() error {
		if shared.scrape(t)["torpor_drain_actors_left"] == 0 {
			return fmt.Errorf("no actor is left")
		}
		return nil
	})
	rig.Check(t, home.DeleteActor(t.Context(), id))
	becomes(t, "drain_actors_left", 0)
	send(t, 200, home, "DELETE /v1/nodes/"+node+"/drain")

	const store = `member_up{name="store-1",role="store"}`
	becomes(t, `member_up{name="registry-1",role="registry"}`, 2)
	becomes(t, store, 2)
	rig.Check(t, shared.Signal("store-1", syscall.SIGKILL))
	for before := shared.scrape(t); shared.scrape(t)["torpor_store_detours_total"] == before["torpor_store_detours_total"]; {
		id := newActor(t, c) // Most actors have a copy on that server.
		send(t, 200, c, ask(id, ""))
		pause(t, c, id, "true")
	}
	becomes(t, store, 0)
	raises(t, func() { shared.restart(t, "store-1") }, "repair_copies_total")
	becomes(t, "nodes", 4)
}

var metricName = regexp.MustCompile(`\btorpor_[a-z_]+`)

func namesIn(text string) map[string]bool {
	names := map[string]bool{}
	for _, name := range metricName.FindAllString(text, -1) {
		names[name] = true
	}
	return names
}

func read(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	rig.Check(t, err)
	return string(data)
}

func TestTheDocsAndTheRulesNameWhatANodeHas(t *testing.T) {
	token, err := shared.router(t, 0).CreateToken(t.Context(), client.Scope{Read: true}, 0, "")
	rig.Check(t, err)
	c := shared.router(t, 0)
	c.Token = token.Token
	var page string
	poll.Eventually(t, func() error {
		page = string(send(t, 200, c, "GET /metrics").Body)
		if !strings.Contains(page, `torpor_member_free_bytes{name="registry-1"`) ||
			!strings.Contains(page, `torpor_member_free_bytes{name="store-2"`) {
			return fmt.Errorf("the members have not been examined")
		}
		return nil
	})
	families := namesIn(strings.Join(regexp.MustCompile(`(?m)^# TYPE .*`).FindAllString(page, -1), "\n"))
	documented := namesIn(read(t, "../../docs/monitoring.md"))
	both := maps.Clone(families)
	maps.Copy(both, documented)
	for name := range both {
		if families[name] != documented[name] {
			t.Errorf("%s: a node has it: %v; docs/monitoring.md has it: %v", name, families[name], documented[name])
		}
	}
	for name := range namesIn(read(t, "../../deploy/prometheus/alerts.yml")) {
		if !namesIn(page)[name] {
			t.Errorf("a rule names %s, which a node does not have", name)
		}
	}
	if strings.Contains(page, "actor=") {
		t.Error("a metric has a label for each actor")
	}
}

func TestPromtoolAcceptsTheRules(t *testing.T) {
	promtool, _ := filepath.Abs("../../build/promtool")
	for _, args := range []string{"check rules alerts.yml", "test rules alerts_test.yml", "check config --syntax-only prometheus.yml"} {
		cmd := exec.CommandContext(t.Context(), promtool, strings.Fields(args)...)
		cmd.Dir = "../../deploy/prometheus"
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args, err, out)
		}
	}
	tests := read(t, "../../deploy/prometheus/alerts_test.yml")
	for _, found := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(read(t, "../../deploy/prometheus/alerts.yml"), -1) {
		if !strings.Contains(tests, `alertname="`+found[1]+`"`) {
			t.Errorf("no test makes %s fire", found[1])
		}
	}
}

// plainLine is from Go's libraries inside SeaweedFS, which go round its log.
var plainLine = regexp.MustCompile(`^\d{4}/\d\d/\d\d `)

// It comes after the faults above, so that there is something to read.
func TestEveryRoleLogsInJSON(t *testing.T) {
	c := shared.router(t, 0)
	id := newActor(t, c)
	send(t, 502, c, ask(id, "then=exit"))
	poll.Eventually(t, func() error {
		for _, p := range shared.Info().Role(localcluster.RoleNode) {
			if regexp.MustCompile(`"actor":"` + id + `","fence":\d+,.*"error":".+"}\n`).MatchString(read(t, p.Log())) {
				return nil
			}
		}
		return fmt.Errorf("no log has the crash of %s, with its fence and error", id)
	})
	for _, p := range shared.Info().Processes {
		log := read(t, p.Log())
		for line := range strings.Lines(log[:strings.LastIndexByte(log, '\n')+1]) {
			if p.Role == localcluster.RoleStore && plainLine.MatchString(line) {
				continue
			}
			var fields map[string]any
			if err := json.Unmarshal([]byte(line), &fields); err != nil || fields["level"] == nil || fields["msg"] == nil {
				t.Errorf("%s logged %q", p.Name, line)
			} else if p.Role != localcluster.RoleStore && (fields["process"] != p.Name || fields["role"] != p.Role) {
				t.Errorf("%s did not sign %q", p.Name, line)
			}
		}
	}
}
