package clients

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

type object = map[string]any

// host is the official client of the Model Context Protocol, with a `torpor mcp` of its own.
type host struct {
	*mcp.ClientSession
	t      testing.TB
	ctx    context.Context
	server *exec.Cmd
}

func startHost(t testing.TB, token string, routers []string, flags ...string) *host {
	ctx := rig.Context(t, 2*rig.Patience)
	cmd := exec.Command(rig.Program, append([]string{"mcp", "--wait", rig.Patience.String()}, flags...)...)
	cmd.Env = environment(token, routers)
	cmd.Stderr = os.Stderr
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(ctx, &mcp.CommandTransport{Command: cmd}, nil)
	rig.Check(t, err)
	t.Cleanup(func() { session.Close() })
	return &host{session, t, ctx, cmd}
}

func adminHost(t testing.TB) *host { return startHost(t, cluster.Info().Token, cluster.Info().Routers) }

// environment points a client at a cluster.
func environment(token string, routers []string) []string {
	return append(os.Environ(), "TORPOR_TOKEN="+token, "TORPOR_URL="+routers[0], "TORPOR_ROUTERS="+strings.Join(routers, ","))
}

func (h *host) try(tool string, args object) (text string, failed bool) {
	h.t.Helper()
	result, err := h.CallTool(h.ctx, &mcp.CallToolParams{Name: tool, Arguments: args})
	rig.Check(h.t, err)
	return result.Content[0].(*mcp.TextContent).Text, result.IsError
}

func (h *host) use(tool string, args object) (out object) {
	h.t.Helper()
	text, failed := h.try(tool, args)
	if failed {
		h.t.Fatalf("%s %.200v: %s", tool, args, text)
	}
	rig.Check(h.t, json.Unmarshal([]byte(text), &out))
	return out
}

// refuses fails the test unless a tool fails, with each of some words.
func (h *host) refuses(tool string, args object, words ...string) {
	h.t.Helper()
	text, failed := h.try(tool, args)
	if !failed {
		h.t.Errorf("%s %.200v has succeeded: %.200s", tool, args, text)
	}
	mentions(h.t, "the error of "+tool, text, words...)
}

func (h *host) sh(id, command string) string {
	h.t.Helper()
	return h.use("run_command", object{"id": id, "command": command})["stdout"].(string)
}

func (h *host) create() string {
	id := newID(h.t)
	h.use("create_sandbox", object{"id": id})
	return id
}

func TestAnAgentWorksThroughMCP(t *testing.T) {
	h := adminHost(t)
	manual, err := os.ReadFile(filepath.Join(rig.Root, "docs", "mcp.md"))
	rig.Check(t, err)
	for tool, err := range h.Tools(h.ctx, nil) {
		rig.Check(t, err)
		mentions(t, "docs/mcp.md", string(manual), "`"+tool.Name+"`")
	}

	id := h.create()
	h.use("write_file", object{"id": id, "path": "/work/a b&c.txt", "content": "größe"})
	command := `[[ -n $X ]] && cat *.txt; echo "$X" >&2; exit 3`
	ran := h.use("run_command", object{"id": id, "command": command, "workdir": "/work", "env": object{"X": "$(y)"}})
	rig.Equal(t, "a command's result", fmt.Sprint(ran["stdout"], ran["exit_code"], ran["stderr"]), "größe3$(y)\n")
	listed := h.use("list_files", object{"id": id, "path": "/work"})
	rig.Equal(t, "the folder", fmt.Sprint(listed["entries"]), "[map[name:a b&c.txt size:7 type:file]]")

	read := func(path string, offset, length int) string {
		return fmt.Sprint(h.use("read_file", object{"id": id, "path": path, "offset": offset, "length": length}))
	}
	rig.Equal(t, "a part that would end inside a character", read("/work/a b&c.txt", 0, 3), "map[content:gr next_offset:2 size:7]")
	rig.Equal(t, "the rest", read("/work/a b&c.txt", 2, 99), "map[content:öße size:7]")
	rig.Equal(t, "a part past the end", read("/work/a b&c.txt", 7, 1), "map[content: size:7]")
	mentions(t, "a file of /proc", read("/proc/version", 0, 99), "Linux")
	binary := base64.StdEncoding.EncodeToString([]byte{0, 255, 1})
	h.use("write_file", object{"id": id, "path": "/tmp/binary", "content": binary, "base64": true})
	rig.Equal(t, "a binary file", read("/tmp/binary", 0, 9), "map[base64:true content:"+binary+" size:3]")

	long := h.sh(id, "seq 500000")
	mentions(t, "long output", long, "1\n2\n3\n", "[3372511 bytes are left out here]", "499999\n500000\n")
	late := h.use("run_command", object{"id": id, "command": "sleep 1000", "timeout_seconds": 1})
	rig.Equal(t, "a command that took too long", fmt.Sprint(late["timed_out"], late["exit_code"]), "true <nil>")

	// The job is in the fork and the snapshot, which shows that those have the sandbox's processes.
	job := h.use("run_command", object{"id": id, "command": "until [ -e /tmp/go ]; do sleep 0.1; done; cat /tmp/go", "background": true})
	h.use("snapshot_sandbox", object{"id": id, "snapshot": id + "-saved"})
	h.use("fork_sandbox", object{"id": id, "new_ids": []string{id + "-fork"}})
	finishJob := func(id, word string) {
		h.sh(id, "echo "+word+" >/tmp/soon; mv /tmp/soon /tmp/go")
		var out object
		poll.Until(func() bool {
			out = h.use("read_output", object{"id": id, "pid": job["pid"]})
			return out["exit_code"] != nil
		})
		rig.Equal(t, "the job's output", out["stdout"], any(word+"\n"))
	}
	finishJob(id, "source")
	finishJob(id+"-fork", "fork")
	h.use("rewind_sandbox", object{"id": id, "snapshot": id + "-saved"})
	finishJob(id, "rewound")

	mentions(t, "the snapshots", fmt.Sprint(h.use("list_templates", object{})["snapshots"]), id+"-saved")
	h.use("delete_snapshot", object{"snapshot": id + "-saved"})
	h.use("delete_sandbox", object{"id": id + "-fork"})
	rig.Equal(t, "the sandboxes left", len(h.use("list_sandboxes", object{"prefix": id})["sandboxes"].([]any)), 1)
}

func TestMCPNamesWhatIsWrongWithItsInput(t *testing.T) {
	h := adminHost(t)
	id := h.create()
	const touch = "touch /tmp/touched"
	h.refuses("create_sandbox", object{"id": "Not An Id"}, "Not An Id")
	h.refuses("create_sandbox", object{"id": id + "-b", "template": "nothing"}, "no template", "nothing")
	h.refuses("create_sandbox", object{"id": id + "-b", "ttl_seconds": 0}, "ttl_seconds")
	h.refuses("run_command", object{"id": id}, "command")
	h.refuses("run_command", object{"id": id, "command": touch, "cwd": "/"}, "cwd")
	h.refuses("run_command", object{"id": id, "command": touch, "timeout_seconds": -1}, "timeout_seconds")
	h.refuses("run_command", object{"id": id, "command": touch, "timeout_seconds": 1, "background": true}, "timeout_seconds")
	h.refuses("run_command", object{"id": id, "command": touch, "workdir": "/nowhere"}, "/nowhere")
	h.refuses("run_command", object{"id": id + "-b", "command": touch}, "no actor")
	for _, notAnID := range []string{"", ".", "..", id + "/pause"} {
		h.refuses("run_command", object{"id": notAnID, "command": touch}, "id")
		h.refuses("delete_sandbox", object{"id": notAnID}, "id")
	}
	h.refuses("write_file", object{"id": id, "path": "/tmp/touched", "content": "?", "base64": true}, "base64")
	h.refuses("write_file", object{"id": id, "path": "/tmp/touched", "content": strings.Repeat("x", 8<<20+1)}, "8388608")
	h.refuses("read_file", object{"id": id, "path": "/nowhere"}, "/nowhere")
	h.refuses("read_file", object{"id": id, "path": "/etc/passwd", "length": 1<<20 + 1}, "length")
	h.refuses("read_output", object{"id": id, "pid": 99999}, "99999")
	h.refuses("fork_sandbox", object{"id": id, "new_ids": []string{id + "-b", id}}, id)
	h.refuses("rewind_sandbox", object{"id": id, "snapshot": "nothing"}, "nothing")
	h.refuses("delete_snapshot", object{"snapshot": template}, "no snapshot")
	rig.Equal(t, "the files made", h.sh(id, "ls /tmp/touched"), "")
	rig.Equal(t, "the sandboxes", len(h.use("list_sandboxes", object{"prefix": id})["sandboxes"].([]any)), 1)
}

func TestMCPKeepsToItsTenant(t *testing.T) {
	ctx := rig.Context(t, rig.Patience)
	hostOf := func(tenant string) *host {
		_, err := admin().CreateTenant(ctx, tenant, client.TenantSettings{})
		rig.Check(t, err)
		token, err := admin().CreateToken(ctx, client.Scope{Tenant: tenant}, 0, "")
		rig.Check(t, err)
		return startHost(t, token.Token, cluster.Info().Routers)
	}
	a, b := rig.NewName("a"), rig.NewName("b")
	owner, stranger := hostOf(a), hostOf(b)
	id, snapshot := a+"-box", a+"-saved"
	own := b + "-box"
	owner.use("create_sandbox", object{"id": id})
	owner.sh(id, "echo private >/tmp/file")
	owner.use("snapshot_sandbox", object{"id": id, "snapshot": snapshot})
	stranger.use("create_sandbox", object{"id": own})

	tried := []string{"list_sandboxes", "list_templates"}
	for _, call := range []struct {
		tool string
		args object
	}{
		{"create_sandbox", object{"id": a + "-other"}},
		{"create_sandbox", object{"id": b + "-copy", "template": snapshot}},
		{"run_command", object{"id": id, "command": "rm /tmp/file"}},
		{"read_output", object{"id": id, "pid": 1}},
		{"read_file", object{"id": id, "path": "/tmp/file"}},
		{"write_file", object{"id": id, "path": "/tmp/file", "content": ""}},
		{"list_files", object{"id": id, "path": "/tmp"}},
		{"fork_sandbox", object{"id": id, "new_ids": []string{b + "-copy"}}},
		{"fork_sandbox", object{"id": own, "new_ids": []string{a + "-other"}}},
		{"snapshot_sandbox", object{"id": id, "snapshot": b + "-copy"}},
		{"rewind_sandbox", object{"id": id, "snapshot": snapshot}},
		{"rewind_sandbox", object{"id": own, "snapshot": snapshot}},
		{"delete_sandbox", object{"id": id}},
	} {
		stranger.refuses(call.tool, call.args, "forbidden")
		tried = append(tried, call.tool)
	}
	stranger.refuses("delete_snapshot", object{"snapshot": snapshot}, "not_found")
	for tool, err := range stranger.Tools(ctx, nil) {
		rig.Check(t, err)
		rig.Equal(t, "whether the test tries "+tool.Name, slices.Contains(tried, tool.Name) || tool.Name == "delete_snapshot", true)
	}
	seen := fmt.Sprint(stranger.use("list_sandboxes", object{}), stranger.use("list_templates", object{}))
	if strings.Contains(seen, a) || !strings.Contains(seen, own) {
		t.Errorf("the other tenant's lists are %s", seen)
	}
	rig.Equal(t, "the owner's file", owner.sh(id, "cat /tmp/file"), "private\n")
	owner.use("rewind_sandbox", object{"id": id, "snapshot": snapshot})
}

func TestMCPDoesNothingTwiceAndTellsOfACrash(t *testing.T) {
	links := newLinks(t)
	h := startHost(t, cluster.Info().Token, links.urls[:1])
	id := h.create()
	links.plan(t, "/Start", loseAnswer)
	rig.Equal(t, "the output", h.sh(id, "echo once >>/tmp/file; cat /tmp/file"), "once\n")
	links.plan(t, "/snapshot", loseAnswer)
	h.use("snapshot_sandbox", object{"id": id, "snapshot": id})
	links.plan(t, "/rewind", loseAnswer)
	h.use("rewind_sandbox", object{"id": id, "snapshot": id})
	rig.Equal(t, "the file", h.sh(id, "cat /tmp/file"), "once\n")

	crash(t, id)
	h.refuses("run_command", object{"id": id, "command": "echo unaware >>/tmp/file"}, "did nothing", "rolled back")
	rig.Equal(t, "the file after the crash", h.sh(id, "cat /tmp/file"), "once\n")
}

func TestMCPKillsTheCommandOfACancelledCall(t *testing.T) {
	h := adminHost(t)
	id := h.create()
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	args := object{"id": id, "command": "echo $$ >/tmp/pid; sleep 3000", "timeout_seconds": 3600}
	go h.CallTool(ctx, &mcp.CallToolParams{Name: "run_command", Arguments: args})
	runs := func() bool { return h.sh(id, "kill -0 $(cat /tmp/pid) && echo runs") != "" }
	rig.Equal(t, "whether the command began", poll.Until(runs), true)
	cancel()
	rig.Equal(t, "whether the command ended", poll.Until(func() bool { return !runs() }), true)
}

// runEndless begins a command, and returns the function that cancels its call.
func (h *host) runEndless(id string) (cancel func()) {
	ctx, cancel := context.WithCancel(h.ctx)
	args := object{"id": id, "command": endless, "timeout_seconds": 3600}
	go h.CallTool(ctx, &mcp.CallToolParams{Name: "run_command", Arguments: args})
	return cancel
}

func TestMCPKillsACommandThatIsCancelledAtItsStart(t *testing.T) {
	links := newLinks(t)
	h := startHost(t, cluster.Info().Token, links.urls[:1])
	id := h.create()
	began := make(chan struct{})
	links.meanwhile.Store(new(func() { close(began) }))
	links.plan(t, "/Start", holdAnswer)
	cancel := h.runEndless(id)
	<-began
	cancel()
	awaitEndless(t, id, false)
}

func TestMCPTellsOfACrashThatOnlyACancelledCallHasMet(t *testing.T) {
	links := newLinks(t)
	h := startHost(t, cluster.Info().Token, links.urls[:1])
	id := h.create()
	cancel := h.runEndless(id)
	awaitEndless(t, id, true)
	// The first call that follows the cancellation finds a crash.
	links.gate.Store(new(sync.OnceFunc(func() { crash(t, id) })))
	cancel()
	rig.Equal(t, "whether the kill has met the crash", poll.Until(links.toldOfLoss.Load), true)
	time.Sleep(200 * time.Millisecond) // A server that takes that for the notice has done so by now, as a rule.
	h.refuses("list_files", object{"id": id, "path": "/tmp"}, "rolled back")
	h.use("list_files", object{"id": id, "path": "/tmp"})
}

func TestMCPKillsItsCommandsWhenItIsStopped(t *testing.T) {
	h := adminHost(t)
	id := h.create()
	defer h.runEndless(id)()
	awaitEndless(t, id, true)
	rig.Check(t, h.server.Process.Signal(syscall.SIGTERM))
	awaitEndless(t, id, false)
}

func TestMCPGivesUpAFrozenRouter(t *testing.T) {
	frozen, err := net.Listen("tcp", "127.0.0.1:0") // It accepts nothing.
	rig.Check(t, err)
	defer frozen.Close()
	h := startHost(t, "token", []string{"http://" + frozen.Addr().String()}, "--wait", "1s")
	h.refuses("list_sandboxes", object{}, "no router answers")
}

func TestMCPDeletesASnapshotWithATokenForAPrefix(t *testing.T) {
	id := newID(t)
	token, err := admin().CreateToken(rig.Context(t, rig.Patience), client.Scope{Prefix: id + "-"}, 0, "")
	rig.Check(t, err)
	h := startHost(t, token.Token, cluster.Info().Routers)
	h.use("create_sandbox", object{"id": id + "-box"})
	h.use("snapshot_sandbox", object{"id": id + "-box", "snapshot": id + "-saved"})
	h.use("delete_snapshot", object{"snapshot": id + "-saved"})
	h.refuses("delete_snapshot", object{"snapshot": template}, "forbidden")
}
