package instance

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
)

const (
	// rehearsals is how many stays in a row must have read a block before it is read ahead.
	rehearsals       = 3
	rehearsalTimeout = 10 * time.Second
)

// onlyAgent reports whether a template has no command but the agent.
func onlyAgent(spec actor.Spec) bool {
	return len(spec.Command) == 3 && spec.Command[0] == protocol.Program
}

// rehearse wakes a warm template a few times, and has its agent start a shell. Its clones then
// inherit a working set, and their first command does not fetch bash one page after another.
func (rt *Runtime) rehearse(ctx context.Context, uid actor.UID, spec actor.Spec, saved checkpoint.Saved) (checkpoint.Saved, error) {
	for range rehearsals {
		image, err := rt.Engine.Open(ctx, uid, saved.Root)
		if err != nil {
			return saved, err
		}
		g, err := rt.start(ctx, image, spec, new(guestlog.Buffer), startOptions{})
		if err != nil {
			return saved, err
		}
		startShell(ctx, g)
		next, err := saveWarm(ctx, g)
		if err != nil {
			return saved, err
		}
		saved.Root = next.Root
		saved.Dropped = append(saved.Dropped, next.Dropped...)
	}
	return saved, nil
}

// startShell does what E2B's SDK does for a command. Nothing depends on its success: the files may have no bash.
func startShell(ctx context.Context, g *guest) {
	ctx, cancel := context.WithTimeout(ctx, 2*rehearsalTimeout)
	defer cancel()
	conn, err := g.Dial(ctx, protocol.Port)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	body := protocol.AppendFrame(nil, 0, []byte(`{"process": {"cmd": "/bin/bash", "args": ["-l", "-c", "/bin/echo"]}, "stdin": false}`))
	fmt.Fprintf(conn, "POST /process.Process/Start HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Type: %s\r\nContent-Length: %d\r\n%s: %d\r\n\r\n%s",
		protocol.StreamType, len(body), protocol.HeaderTimeout, rehearsalTimeout.Milliseconds(), body)
	_, _ = io.Copy(io.Discard, conn)
}
