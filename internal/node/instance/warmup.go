package instance

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
)

const (
	// warmUpRounds is how many wakes in a row must have read a block before it is read ahead.
	warmUpRounds = 3
	// warmUpTimeout bounds the command of one round. It is a judgement.
	warmUpTimeout = 10 * time.Second
)

// onlyAgent reports whether a template has no command but the guest agent.
func onlyAgent(spec actor.Spec) bool {
	return len(spec.Command) == 3 && spec.Command[0] == protocol.Program
}

// warmUp wakes a warm template a few times, and has its guest agent start a shell. Its actors then
// inherit a working set, and their first command does not fetch bash one page after another.
func (rt *Runtime) warmUp(ctx context.Context, uid actor.UID, spec actor.Spec, saved SavedTemplate) (SavedTemplate, error) {
	for range warmUpRounds {
		image, err := rt.Engine.Open(ctx, uid, saved.Root)
		if err != nil {
			return saved, err
		}
		inst, err := rt.start(ctx, image, spec, new(guestlog.Buffer), startOptions{})
		if err != nil {
			return saved, err
		}
		startShell(ctx, inst)
		next, err := saveWarm(ctx, inst)
		if err != nil {
			return saved, err
		}
		saved.Root = next.Root
		saved.Lasting = next.Lasting
		saved.Dropped = append(saved.Dropped, next.Dropped...)
	}
	return saved, nil
}

// startShell does what E2B's SDK does for a command. Nothing depends on its success: the files may have no bash.
func startShell(ctx context.Context, inst *instance) {
	ctx, cancel := context.WithTimeout(ctx, 2*warmUpTimeout)
	defer cancel()
	conn, err := inst.Dial(ctx, protocol.Port)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	body := protocol.AppendFrame(nil, 0, []byte(`{"process": {"cmd": "/bin/bash", "args": ["-l", "-c", "/bin/echo"]}, "stdin": false}`))
	const format = "POST /process.Process/Start HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n" +
		"Content-Type: %s\r\nContent-Length: %d\r\n%s: %d\r\n\r\n%s"
	fmt.Fprintf(conn, format, protocol.StreamType, len(body), protocol.HeaderTimeout, warmUpTimeout.Milliseconds(), body)
	_, _ = io.Copy(io.Discard, conn)
}
