// Package dashboard looks at a real cluster through headless Chromium. It needs root, and `make build rootfs chromium`.
package dashboard

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// patience bounds every wait. No test passes or fails by being quick.
const patience = rig.Patience

var poll = rig.Poller{Every: 50 * time.Millisecond, Limit: patience}

// startCluster starts three nodes of two workers, with the template "probe". They save only
// when asked, and no lease runs out, so the test knows what a crash loses.
func startCluster(t *testing.T) *localcluster.Running {
	dir := rig.TempDir(t)
	ctx := rig.Context(t, 2*patience)
	c := &rig.Cluster{StartLimit: 2 * patience, Options: localcluster.Options{
		Dir:     dir,
		Nodes:   3,
		Workers: 2,
		Args:    []string{"--store", filepath.Join(dir, "packs"), "--checkpoint-every", "1h", "--lease", "10m", "--node-memory", "1GiB"},
	}}
	c.Start(t)
	rig.Check(t, rig.CreateProbeTemplate(ctx, c.Client(0)))
	return c.Running
}

// post makes a call that may wait as long as it needs, and returns the runtime's error, if any.
func post(t *testing.T, c *client.Client, path string) error {
	t.Helper()
	resp, err := c.Do(t.Context(), http.MethodPost, "/v1/actors/"+path, http.Header{"Torpor-Wait": {patience.String()}}, nil)
	rig.Check(t, err)
	return resp.Err()
}

// startBrowser returns a context for tabs. The browser can reach nothing but loopback.
func startBrowser(t *testing.T) context.Context {
	options := append(slices.Clone(chromedp.DefaultExecAllocatorOptions[:]), chromedp.ExecPath("chromium"), chromedp.NoSandbox,
		chromedp.WindowSize(1440, 900), chromedp.WSURLReadTimeout(patience), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewContext(ctx)
	t.Cleanup(stop)
	rig.Check(t, chromedp.Do(ctx))
	return ctx
}

// page is a tab with the dashboard in it. It fails its test if a script throws, or a token is in any URL or is sent elsewhere.
type page struct {
	t   *testing.T
	ctx context.Context

	mu     sync.Mutex
	urls   []string
	thrown []string
	tokens []string
}

func open(t *testing.T, browser context.Context, router string) *page {
	ctx, stop := chromedp.NewContext(browser, chromedp.WithNewWindow(true))
	p := &page{t: t, ctx: ctx}
	t.Cleanup(func() {
		stop()
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, url := range p.urls {
			holds := func(token string) bool { return strings.Contains(url, token) }
			if !strings.HasPrefix(url, router+"/") || slices.ContainsFunc(p.tokens, holds) {
				t.Errorf("the page asked for %s", url)
			}
		}
		if len(p.urls) == 0 || len(p.thrown) > 0 {
			t.Errorf("the page made %d requests, and threw %q", len(p.urls), p.thrown)
		}
	})
	rig.Check(t, chromedp.Do(ctx))
	rig.Check(t, chromedp.Listen(ctx, func(event any) {
		p.mu.Lock()
		defer p.mu.Unlock()
		switch e := event.(type) {
		case *network.EventRequestWillBeSent:
			p.urls = append(p.urls, e.Request.URL)
		case *runtime.EventExceptionThrown:
			p.thrown = append(p.thrown, fmt.Sprintf("%+v", e.ExceptionDetails.Exception))
		}
	}))
	p.do(chromedp.Navigate(router + "/"))
	return p
}

func (p *page) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, patience)
	defer cancel()
	rig.Check(p.t, chromedp.Do(ctx, steps...))
}

func (p *page) eval(script string) (string, error) {
	ctx, cancel := context.WithTimeout(p.ctx, patience)
	defer cancel()
	return chromedp.Run(ctx, chromedp.Evaluate[string](script, chromedp.EvalAwaitPromise))
}

// yields checks what a script returns.
func (p *page) yields(script, want string) {
	p.t.Helper()
	if got, err := p.eval("(async () => String(await (" + script + ")))()"); got != want || err != nil {
		p.t.Errorf("%s\ngave %q and %v, want %q", script, got, err, want)
	}
}

// shows waits until the text of the visible elements that match a selector, joined by " | ", matches a pattern in full.
func (p *page) shows(selector, pattern string) {
	p.t.Helper()
	script := fmt.Sprintf(`(() => {
		const text = [...document.querySelectorAll(%q)].filter((e) => e.checkVisibility())
			.map((e) => e.innerText.replace(/\s+/g, " ").trim()).join(" | ");
		return new RegExp(%q).test(text) ? "" : "'" + text + "'";
	})()`, selector, "^(?:"+pattern+")$")
	poll.Eventually(p.t, func() error {
		other, err := p.eval(script) // This fails while the page reloads.
		if other != "" || err != nil {
			return fmt.Errorf("%s shows %s (%v), want %q", selector, other, err, pattern)
		}
		return nil
	})
}

// enter replaces the text of a field, by typing.
func (p *page) enter(field, keys string) {
	p.t.Helper()
	p.yields(fmt.Sprintf(`document.querySelector(%q).value = ""`, field), "")
	p.do(chromedp.SendKeys(chromedp.CSS(field), keys))
}

// signIn returns once the router has judged the token.
func (p *page) signIn(token string) {
	p.t.Helper()
	p.mu.Lock()
	p.tokens = append(p.tokens, token)
	p.mu.Unlock()
	p.shows("#sign-in button", "Sign in")
	p.enter("#token", token+"\r")
	p.shows("#refusal:not(:empty), #sign-out", ".+")
}
