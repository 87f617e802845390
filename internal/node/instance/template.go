package instance

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/unpack"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
)

// These values are judgements.
const (
	// A template's command has bootTimeout to listen. That begins again whenever its memory grows, up to maxBootTimeout in all.
	bootTimeout    = 30 * time.Second
	maxBootTimeout = 10 * time.Minute
	// settleFor lets a warm template's server finish with the connection that found it listening.
	settleFor = 100 * time.Millisecond
)

// These bound a guest's limits: the sizes of its memory and its disk, and its processors. The kernel's smallest
// quota is a hundredth of a processor. The other bounds are only meant to catch a mistake in the units.
const (
	minSize, maxSize = 16 << 20, 1 << 40
	minCPUs, maxCPUs = 0.01, 4096
)

// maxGroups keeps the arguments of a boot small.
const maxGroups = 1024

var userPattern = regexp.MustCompile(`^(\d{1,9}:\d{1,9})?$`)

// CompleteSpec fills in the defaults, and refuses a spec that cannot work.
func CompleteSpec(s actor.Spec) (actor.Spec, error) {
	s.Port = cmp.Or(s.Port, actor.DefaultPort)
	s.Memory = cmp.Or(s.Memory, actor.DefaultMemory)
	s.Disk = cmp.Or(s.Disk, actor.DefaultDisk) &^ (actor.PageSize - 1)
	s.CPUs = cmp.Or(s.CPUs, actor.DefaultCPUs)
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
	case s.CheckpointEvery != 0 && (s.CheckpointEvery < time.Second || s.CheckpointEvery > time.Hour):
		problem = "--checkpoint-every must be from 1s to 1h"
	case !userPattern.MatchString(s.User):
		problem = "the user must be UID:GID, in numbers"
	case len(s.Groups) > maxGroups:
		problem = fmt.Sprintf("the user may have at most %d other groups", maxGroups)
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

// SavedTemplate is a template's checkpoint.
type SavedTemplate struct {
	Root    actor.Root
	Dropped []actor.PackID // Dropped is as in checkpoint.Saved.
	Lasting int64          // Lasting is as in actor.Template.
	All     int64          // All is as checkpoint.Cut.Size returns it.
}

// BuildTemplate stores a template's files as packs of uid, and boots its command
// once to see it listen. A warm template is saved after that boot, and any other before it.
//
// The files are made to trust the egress authority, and the variables for that are added to spec. That is
// done for every template, because an actor can be given egress headers after its programs have started.
//
// Unless parent is zero, the tar is unpacked over the files of that checkpoint, whose packs the template then shares.
func (rt *Runtime) BuildTemplate(ctx context.Context, uid actor.UID, parent actor.Root, spec *actor.Spec,
	tar io.Reader) (saved SavedTemplate, err error) {
	image, err := rt.Engine.Open(ctx, uid, parent)
	if err != nil {
		return saved, err
	}
	trust := func(root *os.File) (err error) {
		spec.Env, err = unpack.Authority(ctx, root, rt.Proxy.Authority.PEM(), spec.Env)
		return err
	}
	if parent.IsZero() {
		err = rt.Volumes.Build(ctx, image.Disk, spec.Disk, tar, trust)
	} else if err = image.ForgetMemory(); err == nil {
		err = rt.Volumes.Extend(ctx, image.Disk, spec.Disk, tar, trust)
	}
	if err == nil && !spec.Warm {
		saved, err = saveTemplate(ctx, cut{Cut: image.Cut()})
	}
	if err != nil {
		image.Close()
		return saved, err
	}

	output := new(guestlog.Buffer)
	inst, err := rt.start(ctx, image, *spec, output, startOptions{gate: func(context.Context) error { return nil }})
	if err != nil {
		return saved, actor.Errorf(actor.BadRequest, "%q did not start: %v. Check that the root file system has it%s",
			spec.Command[0], err, lastOutput(output))
	}
	if err := awaitListening(ctx, inst); err != nil {
		inst.Close() // This waits for the last of the guest's output.
		return saved, actor.Errorf(actor.BadRequest, "%v. The command must be an HTTP server that stays in the foreground "+
			"and listens on 127.0.0.1 or 0.0.0.0:%d; for another port, use --port%s", err, spec.Port, lastOutput(output))
	}
	if !spec.Warm {
		inst.Close()
		return saved, nil
	}
	if saved, err = saveWarm(ctx, inst); err != nil || !onlyAgent(*spec) {
		return saved, err
	}
	return rt.warmUp(ctx, uid, *spec, saved)
}

// saveWarm saves a running guest as a template, and closes it.
func saveWarm(ctx context.Context, inst *instance) (saved SavedTemplate, err error) {
	defer inst.Close()
	time.Sleep(settleFor)
	if err := inst.Freeze(); err != nil {
		return saved, err
	}
	c, err := inst.Cut()
	if err != nil {
		return saved, err
	}
	return saveTemplate(ctx, c)
}

func saveTemplate(ctx context.Context, c node.Cut) (saved SavedTemplate, err error) {
	if saved.Root, saved.Dropped, err = c.Save(ctx, actor.TemplateFence, actor.PackID{}); err != nil {
		return saved, fmt.Errorf("store the template: %w", err)
	}
	_, saved.All = c.(node.SizedCut).Size()
	c.Committed()
	saved.Lasting = c.Lasting()
	return saved, nil
}

// awaitListening returns once the guest accepts a connection on its template's port.
func awaitListening(ctx context.Context, inst *instance) error {
	began := time.Now()
	grewAt := began
	var size int64
	for {
		dialing, cancel := context.WithTimeout(ctx, time.Second)
		conn, err := inst.Dial(dialing, inst.port)
		cancel()
		if err == nil {
			return conn.Close()
		}
		if now := inst.Resident(); now > size+8<<20 {
			grewAt = time.Now()
			size = now
		}
		if time.Since(grewAt) > bootTimeout || time.Since(began) > maxBootTimeout {
			return fmt.Errorf("nothing listened on port %d within %v", inst.port, time.Since(began).Round(time.Second))
		}
		select {
		case <-inst.Done():
			return fmt.Errorf("the command ended before it listened on port %d: %w", inst.port, inst.Err())
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// lastOutput returns the end of the guest's output, as a sentence to add to an error.
func lastOutput(output *guestlog.Buffer) string {
	text := guestlog.Text(guestlog.Last(2000, output.Since(guestlog.Position{})))
	if len(text) == 0 {
		return ""
	}
	return ". Its last output was:\n" + strings.TrimSpace(string(text))
}
