package instance

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"regexp"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
)

const (
	// A template's command has this long to listen, or longer while it is still growing.
	bootTimeout, maxBootTimeout = 30 * time.Second, 10 * time.Minute
	// settleFor lets a warm template's server finish with the connection that found it listening.
	settleFor = 100 * time.Millisecond
)

// These bound a guest's limits: the sizes of its memory and its disk, and its processors. The kernel's smallest
// quota is a hundredth of a processor. The other bounds are only meant to catch a mistake in the units.
const (
	minSize, maxSize = 16 << 20, 1 << 40
	minCPUs, maxCPUs = 0.01, 4096
)

var userPattern = regexp.MustCompile(`^(\d{1,9}:\d{1,9})?$`)

// CompleteSpec fills in the defaults, and refuses a spec that cannot work.
func CompleteSpec(s actor.Spec) (actor.Spec, error) {
	s.Port = cmp.Or(s.Port, 8080)
	s.Memory = cmp.Or(s.Memory, 1<<30)
	s.Disk = cmp.Or(s.Disk, 4<<30) &^ (actor.PageSize - 1)
	s.CPUs = cmp.Or(s.CPUs, 4)
	s.Processes = cmp.Or(s.Processes, 1024)
	s.MaxBusy = cmp.Or(s.MaxBusy, time.Hour)
	var problem string
	switch {
	case len(s.Command) == 0 || s.Command[0] == "":
		problem = "a template needs a command: put it after --"
	case s.Port < 1 || s.Port > 65535:
		problem = "--port must be from 1 to 65535"
	case s.Memory < minSize || s.Memory > maxSize:
		problem = "--memory must be from 16MiB to 1TiB"
	case s.Disk < minSize || s.Disk > maxSize:
		problem = "--disk must be from 16MiB to 1TiB"
	case s.CPUs < minCPUs || s.Processes < 1 || s.MaxBusy < 0:
		problem = "--cpus, --processes and --max-busy must be above zero"
	case !userPattern.MatchString(s.User):
		problem = "the user must be UID:GID, in numbers"
	default:
		if err := network.CheckAllow(s.AllowEgress); err != nil {
			problem = err.Error()
		}
	}
	if problem != "" {
		return s, actor.Errorf(actor.BadRequest, "%s", problem)
	}
	return s, nil
}

// BuildTemplate stores a template's files as packs of uid, and boots its command
// once to see it listen. A warm template is saved after that boot, and any other before it.
func (rt *Runtime) BuildTemplate(ctx context.Context, uid actor.UID, spec actor.Spec, tar io.Reader) (saved checkpoint.Saved, err error) {
	image, err := rt.Engine.Open(ctx, uid, actor.Root{})
	if err != nil {
		return saved, err
	}
	if err = rt.Volumes.Build(ctx, image.Disk, spec.Disk, tar); err == nil && !spec.Warm {
		saved, err = saveTemplate(ctx, cut{Cut: image.Cut()})
	}
	if err != nil {
		image.Close()
		return saved, err
	}

	printed := new(guestlog.Buffer)
	g, err := rt.start(ctx, image, spec, printed, startOptions{gate: func(context.Context) error { return nil }})
	if err != nil {
		return saved, actor.Errorf(actor.BadRequest, "%q did not start: %v. Check that the root file system has it%s", spec.Command[0], err, lastOutput(printed))
	}
	if err := awaitListening(ctx, g); err != nil {
		g.Close() // which waits for the last of its output
		return saved, actor.Errorf(actor.BadRequest, "%v. The command must be an HTTP server that stays in the foreground and listens on 127.0.0.1 or 0.0.0.0:%d; for another port, use --port%s", err, spec.Port, lastOutput(printed))
	}
	if !spec.Warm {
		g.Close()
		return saved, nil
	}
	if saved, err = saveWarm(ctx, g); err != nil || !onlyAgent(spec) {
		return saved, err
	}
	return rt.rehearse(ctx, uid, spec, saved)
}

// saveWarm closes g.
func saveWarm(ctx context.Context, g *guest) (saved checkpoint.Saved, err error) {
	defer g.Close()
	time.Sleep(settleFor)
	if err := g.Freeze(); err != nil {
		return saved, err
	}
	c, err := g.Cut()
	if err != nil {
		return saved, err
	}
	return saveTemplate(ctx, c)
}

func saveTemplate(ctx context.Context, c node.Cut) (saved checkpoint.Saved, err error) {
	if saved.Root, saved.Dropped, err = c.Save(ctx, actor.TemplateFence, actor.PackID{}); err != nil {
		return saved, fmt.Errorf("store the template: %w", err)
	}
	c.Committed()
	return saved, nil
}

func awaitListening(ctx context.Context, g *guest) error {
	began := time.Now()
	grew, size := began, int64(0)
	for {
		dialing, cancel := context.WithTimeout(ctx, time.Second)
		conn, err := g.Dial(dialing, g.port)
		cancel()
		if err == nil {
			return conn.Close()
		}
		if now := g.Resident(); now > size+8<<20 {
			grew, size = time.Now(), now
		}
		if time.Since(grew) > bootTimeout || time.Since(began) > maxBootTimeout {
			return fmt.Errorf("nothing listened on port %d within %v", g.port, time.Since(began).Round(time.Second))
		}
		select {
		case <-g.Done():
			return fmt.Errorf("the command ended before it listened on port %d: %w", g.port, g.Err())
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// lastOutput returns the end of an error message.
func lastOutput(printed *guestlog.Buffer) string {
	text := guestlog.Text(guestlog.Last(2000, printed.Since(guestlog.Position{})))
	if len(text) == 0 {
		return ""
	}
	return ". Its last output was:\n" + strings.TrimSpace(string(text))
}
