package dashboard

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// hold keeps an actor awake, and unsaved.
const hold = "/http/?header=Torpor-Keep-Awake:1h"

// Chromium gives up its requests, even those to loopback, when an address of its machine changes.
// Other tests add and remove addresses all the time, so these have a network namespace of their own.
func TestMain(m *testing.M) {
	rig.Isolate()
	m.Run()
}

// fixture is one cluster and one browser. The tests take turns on it, and later ones see the earlier ones' actors.
type fixture struct {
	*localcluster.Running
	browser context.Context
	api     *client.Client // api calls node-2, which neither gathers the overview nor runs an actor.
}

func TestDashboard(t *testing.T) {
	c := startCluster(t)
	r := fixture{c, startBrowser(t), c.Client(1)}
	_ = t.Run("SigningIn", r.signingIn) &&
		t.Run("AWorkerFillsAndEmpties", r.aWorkerFillsAndEmpties) &&
		t.Run("ATimelineOutlivesItsNode", r.aTimelineOutlivesItsNode) &&
		t.Run("ALimitedTokenSeesOnlyItsActors", r.aLimitedTokenSeesOnlyItsActors) &&
		t.Run("ASlowRequestsWakeCountsAtOnce", r.aSlowRequestsWakeCountsAtOnce) &&
		t.Run("ALongListHasPages", r.aLongListHasPages) &&
		t.Run("ASplitRequestIsNotJustCalledLost", r.aSplitRequestIsNotJustCalledLost) &&
		t.Run("TextIsNeverMarkup", r.textIsNeverMarkup) &&
		t.Run("ScrollingHidesNothingNew", r.scrollingHidesNothingNew) &&
		t.Run("AThousandNodes", r.aThousandNodes) &&
		t.Run("AFrozenNodeAndAFrozenRouter", r.aFrozenNodeAndAFrozenRouter)
}

func (r fixture) admin(t *testing.T) *page {
	p := open(t, r.browser, r.api.URL)
	p.signIn(r.Info().Token)
	p.shows("#status", "Live")
	return p
}

func (r fixture) statusWith(t *testing.T, token, path string) int {
	resp, err := client.New(r.api.URL, token).Do(t.Context(), http.MethodGet, path, nil, nil)
	rig.Check(t, err)
	return resp.Status
}

func (r fixture) signingIn(t *testing.T) {
	for _, path := range []string{"/v1/overview", "/v1/actors/ada/timeline"} {
		if status := r.statusWith(t, "", path); status != http.StatusUnauthorized {
			t.Errorf("%s without a token: %d", path, status)
		}
	}
	p := open(t, r.browser, r.api.URL)
	p.signIn("not-the-token")
	p.shows("#refusal, #app", "That token is wrong.*revoked\\.")

	p.signIn(r.Info().Token)
	p.shows("#in-use p, #registered, .node b", `0 of 6 \| node-1 \| node-2 \| node-3 \| 0 registered`)
	p.shows("#found", "There are no actors yet.*")
	p.yields(`[document.cookie.length, localStorage.length, sessionStorage.length,
		(await indexedDB.databases()).length, token.value.length]`, "0,0,0,0,0")

	p.do(chromedp.Click(chromedp.CSS("#sign-out")))
	p.shows("#sign-in button, #app", "Sign in")
}

func (r fixture) aWorkerFillsAndEmpties(t *testing.T) {
	p := r.admin(t)
	const tiers = "[class*=count-]" // These count the actors that are running, waiting, in memory, on disk, and elsewhere.
	rig.Check(t, r.api.CreateActors(t.Context(), []string{"ada", "bob-1", "bob-2", "cy"}, "probe"))
	p.shows(tiers, `0 \| 0 \| 0 \| 0 \| 4`)

	rig.Check(t, post(t, r.api, "ada/resume?node=node-3"))
	p.shows(".wakes-template", "1")
	rig.Check(t, post(t, r.api, "ada"+hold))
	p.shows(tiers, `0 \| 1 \| 0 \| 0 \| 3`)
	p.shows("[data-node=node-3] .note", "1 waiting · 0 frozen .*")
	rig.Check(t, post(t, r.api, "ada"+hold+"&compute=1"))
	p.shows("[data-node=node-3] .slot.busy, #in-use p", `1 of 6 \| ada`)
	p.shows(tiers, `1 \| 0 \| 0 \| 0 \| 3`)

	// A request that the guest sits on keeps the next two in the mailbox.
	rig.Check(t, post(t, r.api, "bob-1/resume?node=node-3"))
	waiting, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	for range 3 {
		waitsLong := http.Header{"Torpor-Wait": {"5m"}}
		go r.api.Call(waiting, "bob-1", http.MethodGet, "/?sleep=3600", waitsLong, nil) // The test gives this call up.
	}
	p.shows("#held p, .mailbox", `2 \| bob-1 2 requests .* on node-\d`)
	giveUp()
	rig.Check(t, r.api.DeleteActor(t.Context(), "bob-1"))
	p.shows("#held p, #longest", `0 \| No request is waiting.*`)

	p.do(chromedp.Click(chromedp.CSS(".slot[title=ada]")))
	p.shows("#actor h2, #actor .pill", `ada \| Running on node-3`)
	_, err := r.api.Call(t.Context(), "ada", http.MethodPost, "/sh", nil, []byte(`echo "<b>hello</b>" >/proc/$PPID/fd/1`))
	rig.Check(t, err)
	p.shows("#output pre", `.*<b>hello</b>.*`)

	for _, step := range [][2]string{
		{"", `0 \| 0 \| 1 \| 0 \| 2`},
		{"?drop=memory", `0 \| 0 \| 0 \| 1 \| 2`},
		{"?drop=true", `0 \| 0 \| 0 \| 0 \| 3`},
	} {
		rig.Check(t, post(t, r.api, "ada/pause"+step[0]))
		p.shows(tiers, step[1])
	}
	p.shows(".slot:not(:empty), #in-use p, #actor .pill", `0 of 6 \| Asleep`)

	rig.Check(t, post(t, r.api, "ada/http/"))
	p.shows(".wake-times p:first-of-type",
		`\d.* m?s from the store .* queue .* lease .* restore .* then the guest began its answer in \d.* m?s`)
	rig.Check(t, post(t, r.api, "ada/pause?drop=true"))
}

func (r fixture) aTimelineOutlivesItsNode(t *testing.T) {
	rig.Check(t, post(t, r.api, "cy/resume?node=node-1"))
	rig.Check(t, post(t, r.api, "cy"+hold))
	rig.Check(t, post(t, r.api, "cy/resume?node=node-3"))
	rig.Check(t, post(t, r.api, "cy"+hold))
	rig.Check(t, post(t, r.api, "cy"+hold))
	rig.Check(t, r.Signal("node-3", syscall.SIGKILL))
	rig.Check(t, r.Wait(t.Context(), "node-3"))
	rig.Check(t, r.Restart("node-3")) // The restart ends the old lease.
	rig.Check(t, r.Ready(t.Context(), "node-3"))

	p := r.admin(t)
	p.enter("#prefix", "c")
	p.shows(".result .id", "cy")
	p.enter("#prefix", "cy\r")
	p.shows("#actor .move", `Moved from node-1 to node-3 .* From the store.*`)
	p.shows("#actor li:first-child", `Rolled back to checkpoint \d+ .* Its node was lost\. Lost requests 2–3\.`)
	p.shows("#actor li:last-child", `Woke on node-1 .* From its template.*`)
	p.shows(".wake-times .warning", `The times of its wakes on node-3 are not known, so these may not be the latest\.`)
	p.shows(".wake-times .note", `queue [^·]* · lease [^·]* · restore [^·]*`)

	if err := post(t, r.api, "cy/http/?crash=exit"); err == nil {
		t.Fatal("a guest that exited has answered")
	}
	p.shows("#actor li:first-child", `Rolled back to .* The guest crashed\. Lost request 4\. the guest exited with status 3`)

	p.shows("#rollbacks li:first-child", `cy .*, on node-\d: the guest exited with status 3`)
	p.shows("#refusals li", `.*\d+ × interrupted .*`)
	p.yields(`[...document.querySelectorAll(".trouble li")].some((li) => getComputedStyle(li, "::after").content !== "none")`, "false")
	// The wake for the request that crashed is listed, and is the latest.
	p.shows(".wake-times p", `.*\d m?s from .* \| \d.* m?s from its template .* queue .* lease .* restore .*`)
	p.shows(".wake-times div", `The times of its earlier wakes on node-3 are not known\.`)

	cmd := exec.CommandContext(t.Context(), "../../bin/torpor", "actor", "timeline", "cy")
	cmd.Env = append(os.Environ(), "TORPOR_URL="+r.api.URL, "TORPOR_TOKEN="+r.Info().Token)
	timeline := regexp.MustCompile(`(?s)node-1 -> node-3 .*node lost, rolled back, lost 2-3\n.*status 3.*lost 4\n`)
	if out, err := cmd.CombinedOutput(); err != nil || !timeline.Match(out) {
		t.Errorf("%v:\n%s", err, out)
	}
	p.enter("#prefix", "nobody\r")
	p.shows("#found p, #actor li", "There is no actor “nobody”.")
}

func (r fixture) aLimitedTokenSeesOnlyItsActors(t *testing.T) {
	token, err := r.api.CreateToken(t.Context(), client.Scope{Prefix: "bob-"}, 0, "")
	rig.Check(t, err)
	for path, want := range map[string]int{"/v1/overview": 403, "/v1/actors/ada/timeline": 403, "/v1/actors/bob-2/timeline": 200} {
		if status := r.statusWith(t, token.Token, path); status != want {
			t.Errorf("%s: %d, want %d", path, status, want)
		}
	}
	p := open(t, r.browser, r.api.URL)
	p.signIn(token.Token)
	p.shows("#cluster, .result .id", "bob-2")
	p.enter("#prefix", "ada\r")
	p.shows("#found p, #actor li", "This token may not see that.")
	p.enter("#prefix", "bob-2\r")
	p.shows("#actor .empty", "It has never run.*")

	rig.Check(t, r.api.RevokeToken(t.Context(), token.ID))
	p.shows("#sign-in button, #app", "Sign in")
	p.shows("#refusal", "The token has expired.*")
}

func (r fixture) aSlowRequestsWakeCountsAtOnce(t *testing.T) {
	rig.Check(t, r.api.CreateActors(t.Context(), []string{"slow"}, "probe"))
	waiting, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	go r.api.Call(waiting, "slow", http.MethodGet, "/?sleep=3600", http.Header{"Torpor-Wait": {"5m"}}, nil) // The test gives this call up.
	p := r.admin(t)
	p.enter("#prefix", "slo\r")
	p.shows(".wake-times p, .wake-times div", `\d.* from its template .* restore [^·|]*`)
	p.shows("#output .note", "Its main program has written nothing.*torpor actor output.*")
	giveUp()
	rig.Check(t, r.api.DeleteActor(t.Context(), "slow"))

	p.yields(`import("./details.js").then((m) => {
		m.showOutput("\x1b[1;31mred\x1b[0m \x1b]0;title\x07plain", "");
		const text = document.querySelector("#output pre").innerText;
		const stay = { node: "node-9", began: "2020-01-01T00:00:00Z" };
		const warning = (...wakes) => m.wakeTimes(wakes, ["node-9"], stay).querySelector(".warning").innerText;
		return [text, warning(), warning({ node: "node-1", at: "2020-01-01T00:00:00.1Z" })];
	})`, "red plain,The times of its wakes on node-9 are not known.,"+
		"The times of its wakes on node-9 are not known, so these may not be the latest.")
}

func (r fixture) aLongListHasPages(t *testing.T) {
	var ids []string
	for i := range 17 {
		ids = append(ids, fmt.Sprintf("many-%02d", i))
	}
	rig.Check(t, r.api.CreateActors(t.Context(), ids, "probe"))
	p := r.admin(t)
	p.enter("#prefix", "many\r")
	p.shows(".result .id, .pages button", `many-00 .* many-14 \| Next`)
	p.do(chromedp.Click(chromedp.CSS(".pages button")))
	p.shows(".result .id, .pages button", `many-15 \| many-16 \| Previous`)
	p.do(chromedp.Click(chromedp.CSS(".pages button")))
	p.shows(".result .id, .pages button", `many-00 .* many-14 \| Next`)
}

func (r fixture) aSplitRequestIsNotJustCalledLost(t *testing.T) {
	split := []client.SeqRange{{First: 4, Last: 4}}
	timeline, _ := json.Marshal(client.Timeline{Actor: client.Actor{ID: "a", Lost: split, InPart: split}, Stays: []client.Stay{}})
	r.admin(t).yields(fmt.Sprintf(`import("./actor.js").then((m) => {
		m.showActor(%s);
		return document.querySelector(".in-part").innerText;
	})`, timeline), "Only a part was undone of request 4. The guest may have finished that work since.")
}

func (r fixture) textIsNeverMarkup(t *testing.T) {
	p := r.admin(t)
	const evil = `<img src=x onerror=alert(1)>`
	timeline, _ := json.Marshal(client.Timeline{
		Actor: client.Actor{ID: evil, Template: evil, Lost: []client.SeqRange{}, CrashLoop: &client.CrashLoop{Cause: evil}},
		Stays: []client.Stay{{Node: evil, Wakes: map[string]uint64{"disk": 1}, End: "crashed", Cause: evil}}})
	p.yields(fmt.Sprintf(`import("./actor.js").then((m) => {
		m.showActor(%s);
		return [document.querySelectorAll("aside img").length, actor.innerText.split(%q).length - 1];
	})`, timeline, evil), "0,5")

	// Even a mistake in the page could not make markup.
	p.yields(`(() => { try { actor.innerHTML = "<b>"; return "allowed"; } catch { return "refused"; } })()`, "refused")
	// Another page of this origin, as a guest's would be, gets no handle on it.
	p.do(chromedp.Navigate(r.api.URL + "/healthz"))
	p.yields(`new Promise((done) => {
		const opened = window.open("/dashboard/");
		setInterval(() => {
			try {
				if (opened.closed) done("cut off");
				else if (opened.document.querySelector("#token")) done("in reach");
			} catch {} // it is being cut off
		}, 20);
	})`, "cut off")
}

func (r fixture) scrollingHidesNothingNew(t *testing.T) {
	r.admin(t).yields(`import("./details.js").then((m) => {
		const pre = () => document.querySelector("#output pre");
		const show = (lines) => m.showOutput("line\n".repeat(lines), "");
		const atEnd = () => pre().scrollHeight - pre().scrollTop - pre().clientHeight < 2;
		show(100);
		const opensAtEnd = atEnd();
		show(110);
		const follows = atEnd();
		pre().scrollTop = 50;
		show(120);
		document.querySelector("#columns").style.minHeight = "5000px";
		scrollTo(0, 2000);
		return [opensAtEnd, follows, pre().scrollTop, document.querySelector("#status").getBoundingClientRect().top >= 0];
	})`, "true,true,50,true")
}

func (r fixture) aThousandNodes(t *testing.T) {
	o, err := r.api.Overview(t.Context())
	rig.Check(t, err)
	o.Nodes = nil
	for i := range 1000 {
		running := []actor.Worker{{ID: actor.ID(fmt.Sprint("a", i))}}
		o.Nodes = append(o.Nodes, actor.NodeOverview{Name: fmt.Sprint("n", i), State: "up", Workers: 2, Running: running})
	}
	o.Nodes[700].State = "silent"
	o.Nodes[700].Running = []actor.Worker{}
	overview, _ := json.Marshal(o)
	r.admin(t).yields(fmt.Sprintf(`import("./cluster.js").then((m) => {
		m.showCluster(%s);
		document.querySelector(".tile[data-node=n900]").click();
		const all = (selector) => [...document.querySelectorAll(selector)];
		return [all(".tile").length, all(".node b").map((e) => e.innerText),
			all(".slot.busy")[0].innerText, document.querySelector("#node-count").innerText];
	})`, overview), "1000,n900,n700,n0,n1,a900,1,000 nodes · 1 silent")
}

func (r fixture) aFrozenNodeAndAFrozenRouter(t *testing.T) {
	p := r.admin(t)
	whileFrozen := func(node string, look func()) {
		rig.Check(t, r.Signal(node, syscall.SIGSTOP))
		defer func() { rig.Check(t, r.Signal(node, syscall.SIGCONT)) }()
		look()
	}
	whileFrozen("node-1", func() { // This node gathers the overview.
		p.shows("#status, #node-count, .node[data-state=silent] > :first-child", `1 problem \| 3 nodes · 1 silent \| node-1 Not answering`)
	})
	whileFrozen("node-2", func() {
		p.shows("#status, #banner", `(Stale|Unreachable) \| .* What you see is \d+ (s|min) old.*`)
	})
	p.shows("#status, #banner, #node-count", `Live \| 3 nodes`)
}
