package containers

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// tryer answers with what its own process may do now, and with how many requests it has had.
// Raising a hard limit needs CAP_SYS_RESOURCE, which no guest may use.
const tryer = `
import ctypes, http.server, itertools, resource, socket
libc = ctypes.CDLL(None)
count = itertools.count(1)

def works(do):
    try:
        return do() != -1
    except (PermissionError, ValueError):
        return False

class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        tries = {
            "mount": lambda: libc.mount(b"x", b"/mnt", b"tmpfs", 0, None),
            "raw": lambda: socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP).close(),
            "net": lambda: socket.socket().setsockopt(socket.SOL_SOCKET, 33, 4096), # SO_RCVBUFFORCE
            "limit": lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 70000)),
        }
        self.answer(" ".join(name for name, do in tries.items() if works(do)))

    def do_POST(self):
        self.answer(str(next(count)))

    def answer(self, text):
        self.send_response(200)
        self.send_header("Content-Length", len(text))
        self.end_headers()
        self.wfile.write(text.encode())

http.server.HTTPServer(("", 8080), Handler).serve_forever()
`

const everything = "mount raw net"

var on, off = client.Limits{Privileged: new(true)}, client.Limits{Privileged: new(false)}

// rights is a cluster with two shared warm templates, "plain" and "strong", and the tenant "acme".
type rights struct {
	t           *testing.T
	admin, acme *client.Client
	url         string
}

func newRights(t *testing.T) rights {
	cluster := rig.Start(t, localcluster.Options{Nodes: 1, Workers: 2, Args: []string{"--lease", "1m"}})
	r := rights{t: t, admin: cluster.Client(0), url: cluster.Info().Routers[0]}
	for name, privileged := range map[string]bool{"plain": false, "strong": true} {
		rig.Check(t, rig.CreatePythonTemplate(t.Context(), r.admin, name, client.Spec{Warm: true, Privileged: privileged}, []byte(tryer)))
		r.must(r.admin.ShareTemplate(t.Context(), name, client.Sharing{Shared: true, SharePages: true}))
	}
	r.must(r.admin.CreateTenant(t.Context(), "acme", client.TenantSettings{}))
	r.acme = r.clientFor(client.Scope{Tenant: "acme"})
	return r
}

func (r rights) must(_ any, err error) {
	r.t.Helper()
	rig.Check(r.t, err)
}

func (r rights) clientFor(scope client.Scope) *client.Client {
	token, err := r.admin.CreateToken(r.t.Context(), scope, 0, "")
	rig.Check(r.t, err)
	return client.New(r.url, token.Token)
}

func (r rights) allow(limits client.Limits) {
	r.must(r.admin.SetTenant(r.t.Context(), "acme", client.TenantSettings{Limits: limits}))
}

func (r rights) may(id string) string { return call(r.t, r.admin, id, http.MethodGet, "") }

func (r rights) want(what, id, want string) {
	r.t.Helper()
	rig.Equal(r.t, "what "+id+" may do "+what, r.may(id), want)
}

// soon waits for a change of the tenant, which each node hears of in its own time.
func (r rights) soon(id, want string) {
	r.t.Helper()
	if !(rig.Poller{Every: 100 * time.Millisecond, Limit: rig.Patience}).Until(func() bool { return r.may(id) == want }) {
		r.t.Fatalf("%s may do %q, and not %q", id, r.may(id), want)
	}
}

func errorOf(_ any, err error) error { return err }

func TestAGuestIsPrivilegedOnlyWhileItsLimitsSaySo(t *testing.T) {
	t.Parallel()
	r, ctx := newRights(t), t.Context()
	for id, c := range map[string]struct {
		template string
		limits   client.Limits
		want     string
	}{
		"usual": {"plain", client.Limits{}, ""}, "raised": {"plain", on, everything},
		"given": {"strong", client.Limits{}, everything}, "lowered": {"strong", off, ""},
	} {
		rig.Check(t, r.admin.CreateActorWithLimits(ctx, id, c.template, c.limits))
		r.want("at first", id, c.want)
		sleep(t, r.admin, id, client.DropAll)
		r.want("after a sleep", id, c.want)
		a, err := r.admin.Actor(ctx, id)
		rig.Check(t, err)
		rig.Equal(t, "whether "+id+" is said to be privileged", a.Privileged != nil, c.want != "")
	}

	r.must(r.admin.ForkWithLimits(ctx, "given", off, "weaker"))
	r.want("as a fork without it", "weaker", "")
	r.must(r.admin.Snapshot(ctx, "given", "before"))
	own := r.clientFor(client.Scope{Actor: "given"})
	r.must(own.SetLimits(ctx, "given", off))
	r.want("at once", "given", "")
	r.must(r.admin.Rewind(ctx, "given", "before"))
	r.want("after a rewind to when it was privileged", "given", "")
	rig.Equal(t, "its own token's try to undo that", client.Code(errorOf(own.SetLimits(ctx, "given", on))), client.Forbidden)
	r.must(r.admin.SetLimits(ctx, "given", on))
	r.want("once an admin has given it back", "given", everything)

	r.must(r.admin.SetLimits(ctx, "usual", on))
	r.want("before its reboot", "usual", "")
	r.must(r.admin.Reboot(ctx, "usual"))
	r.want("after its reboot", "usual", everything)
}

func TestNoCallGetsATenantRoundItsLimit(t *testing.T) {
	t.Parallel()
	r, ctx := newRights(t), t.Context()
	rig.Check(t, r.admin.CreateActor(ctx, "admins", "strong"))
	r.want("for the admins", "admins", everything)
	rig.Check(t, r.acme.CreateActor(ctx, "acme-a", "plain"))
	for who, c := range map[string]*client.Client{"tenant": r.acme, "admin": r.admin, "prefix": r.clientFor(client.Scope{Prefix: "acme-"})} {
		for what, err := range map[string]error{
			"a creation with the limit": c.CreateActorWithLimits(ctx, "acme-b", "plain", on),
			"a creation":                c.CreateActor(ctx, "acme-b", "strong"),
			"many creations":            c.CreateActors(ctx, []string{"acme-b", "acme-c"}, "strong"),
			"a change":                  errorOf(c.SetLimits(ctx, "acme-a", on)),
			"a fork with the limit":     errorOf(c.ForkWithLimits(ctx, "acme-a", on, "acme-b")),
			"a fork":                    errorOf(c.Fork(ctx, "admins", "acme-b")),
		} {
			rig.Equal(t, what+" by the "+who, client.Code(err), client.Forbidden)
		}
	}
	sandbox, err := r.acme.Do(ctx, http.MethodPost, "/sandboxes", nil, bytes.NewReader([]byte(`{"templateID": "strong"}`)))
	rig.Check(t, err)
	rig.Equal(t, "an E2B sandbox", sandbox.Status, http.StatusForbidden)
	from := client.TemplateRequest{Spec: client.Spec{Command: []string{"python3", "/guest.py"}, Privileged: true}, From: "plain"}
	for what, err := range map[string]error{
		"a template":          errorOf(r.acme.PutTemplate(ctx, "acme-t", from, bytes.NewReader(nil))),
		"an import of files":  r.acme.ImportFiles(ctx, "acme-b", "strong", bytes.NewReader(make([]byte, 1024))),
		"a change of its own": errorOf(r.acme.SetTenant(ctx, "acme", client.TenantSettings{Limits: on})),
	} {
		rig.Equal(t, what, client.Code(err), client.Forbidden)
	}

	var file bytes.Buffer
	r.must(r.admin.Export(ctx, "admins", &file))
	rig.Check(t, r.admin.Import(ctx, "acme-imported", &file))
	r.want("though its memory was privileged", "acme-imported", "")
}

func TestAWithdrawalBindsEveryActorOfATenantAndLosesNothing(t *testing.T) {
	t.Parallel()
	r, ctx := newRights(t), t.Context()
	r.allow(on)
	ids := []string{"acme-awake", "acme-parked", "acme-stored", "acme-rebooted"}
	for _, id := range ids {
		rig.Check(t, r.acme.CreateActor(ctx, id, "strong"))
		r.soon(id, everything)
		call(t, r.acme, id, http.MethodPost, "")
	}
	sleep(t, r.acme, "acme-parked", client.DropMemory)
	sleep(t, r.acme, "acme-stored", client.DropAll)

	r.allow(off)
	r.soon("acme-awake", "")
	r.want("at its wake", "acme-stored", "")
	r.soon("acme-parked", "")
	r.must(r.acme.Reboot(ctx, "acme-rebooted"))
	r.want("after a reboot", "acme-rebooted", "")
	rig.Equal(t, "a fork", client.Code(errorOf(r.acme.Fork(ctx, "acme-awake", "acme-fork"))), client.Forbidden)
	r.must(r.acme.ForkWithLimits(ctx, "acme-awake", off, "acme-fork"))

	r.allow(on)
	for _, id := range ids[:3] {
		r.soon(id, everything)
		rig.Equal(t, "the count of "+id, call(t, r.acme, id, http.MethodPost, ""), "2")
	}
}

// With many tenants, a node's copy of them lags. A guest that booted by that copy would lack the privilege until a reboot.
func TestAStartGoesByWhatItsTenantIsAllowedNow(t *testing.T) {
	t.Parallel()
	r, ctx := newRights(t), t.Context()
	var creating errgroup.Group
	creating.SetLimit(16)
	for i := range 500 {
		creating.Go(func() error {
			return errorOf(r.admin.CreateTenant(ctx, fmt.Sprint("other", i), client.TenantSettings{}))
		})
	}
	rig.Check(t, creating.Wait())

	// A node shows the first change after a quiet time at once, and gathers the next ones.
	flip := func(from, to client.Limits) {
		time.Sleep(time.Second)
		r.allow(from)
		r.allow(to)
	}
	r.allow(on)
	rig.Check(t, r.acme.CreateActor(ctx, "acme-a", "strong"))
	flip(off, on)
	r.want("just after its tenant was allowed", "acme-a", everything)

	sleep(t, r.acme, "acme-a", client.DropAll)
	r.allow(off)
	flip(on, off)
	r.want("at a wake just after a withdrawal", "acme-a", "")
}
