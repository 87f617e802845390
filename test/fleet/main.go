// Fleet runs up to a thousand real nodes, real store servers and a real registry of three on this machine, with a
// stand-in for the sandboxes. It checks every answer, and says what each step cost. It needs root.
//
//	fleet [flags] STEP...
//	fleet cells=3 [flags] STEP...   runs three such fleets behind a front; see cells.go
//
//	nodes=1000            starts or kills nodes until there are that many
//	actors=2000000        registers actors until there are that many
//	rest=30s              does nothing
//	load=600,10m[,FAULT]  wakes 600 actors a second; see faults.go
//	ramp=600,30s          repeats such a load, a fifth faster each time, until p99 reaches 500 ms
//	streams=10000,25ms    keeps that many streams open from now on, each with an event every 25 ms; see -streams
//	ask                   makes the calls that reach every node
//	bare                  has later loads reach only the registry; see bare.go
//
// It fails if an answer was wrong, a request was never served, or a stream broke off.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// roleVariable tells a copy of this program what to be.
const roleVariable = "TORPOR_FLEET_ROLE"

// options are the driver's flags. See drive for what each means.
type options struct {
	dir      string
	storeDir string
	bin      string
	keep     string
	servers  int
	active   int
	nice     int
	streams  int
	seed     uint64
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	roles := map[string]func(context.Context, []string) error{
		"":       isolate,
		"driver": drive,
		"node":   runNode,
		"member": runMember,
		"cells":  runCells,
	}
	run := roles[os.Getenv(roleVariable)]
	if err := run(ctx, os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "fleet:", err)
		os.Exit(1)
	}
}

// self returns a command that runs this program in a role, and dies with this process.
func self(ctx context.Context, role string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "/proc/self/exe", args...)
	cmd.Env = append(os.Environ(), roleVariable+"="+role)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// isolate gives the fleet a network of its own, so that it has every port, and its traffic can be counted.
func isolate(ctx context.Context, args []string) error {
	role := "driver"
	if len(args) > 0 && strings.HasPrefix(args[0], "cells=") {
		role = "cells"
	}
	cmd := self(ctx, role, args...)
	cmd.Stdout = os.Stdout
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd.Run()
}

// drive starts the fleet, runs each step that args name, and prints what the step cost.
func drive(ctx context.Context, args []string) error {
	var o options
	flags := flag.NewFlagSet("fleet", flag.ExitOnError)
	flags.StringVar(&o.dir, "dir", os.TempDir(), "where the registry's members keep their files")
	flags.StringVar(&o.storeDir, "store-dir", "/dev/shm", "where the store's folder goes. One disk cannot sync for a thousand nodes")
	flags.IntVar(&o.servers, "servers", 9, "how many store servers there are, in three zones. With 0 the store is one folder")
	flags.StringVar(&o.bin, "bin", "bin", "the folder that has the store servers' program")
	flags.StringVar(&o.keep, "keep", "", "a folder in which the first run leaves its actors, and from which later runs begin")
	flags.IntVar(&o.active, "active", 40000, "how many actors are in use at a time")
	flags.IntVar(&o.nice, "nice", 19, "the nodes' niceness. They give way to the registry, which would have machines of its own")
	flags.IntVar(&o.streams, "streams", 0, "how many streams each node has room for. Each adds a worker, and RAM for a guest")
	flags.Uint64Var(&o.seed, "seed", uint64(time.Now().UnixNano()), "seed of the traffic")
	_ = flags.Parse(args) // It exits on an error.
	f, err := startFleet(ctx, o)
	defer f.stop()
	if err != nil {
		return err
	}
	t := newTraffic(f, o)
	fmt.Printf("stand-in sandboxes; seed %d\n", o.seed)
	for steps := flags.Args(); len(steps) > 0; steps = steps[1:] {
		step := steps[0]
		if err := f.awaitOtherCells(ctx); err != nil {
			return err
		}
		before := f.measure()
		result, err := runStep(ctx, f, t, step)
		streamed, streamErr := f.streams.report()
		fmt.Printf("%s: %s\n%s%s", step, result, streamed, f.measure().since(before))
		if err := errors.Join(err, streamErr, ctx.Err(), f.checkAlive()); err != nil {
			return fmt.Errorf("%s: %w", step, err)
		}
		var rate int
		var length string
		if n, _ := fmt.Sscanf(step, "ramp=%d,%s", &rate, &length); n == 2 && t.metTarget() {
			steps = slices.Insert(steps, 1, fmt.Sprintf("ramp=%d,%s", nextRate(rate), length))
		}
	}
	if f.keep != "" && !f.restored {
		return f.saveKept()
	}
	return nil
}

// nextRate returns a rate that is a fifth higher, rounded up to a multiple of 100.
func nextRate(rate int) int { return (rate*6 + 499) / 500 * 100 }

// runStep runs one step of the command line, and describes its result.
func runStep(ctx context.Context, f *fleet, t *traffic, step string) (result string, err error) {
	verb, arg, _ := strings.Cut(step, "=")
	// An argument that is missing or malformed reads as zero, which no case below accepts.
	args := append(strings.Split(arg, ","), "", "")
	n, _ := strconv.Atoi(args[0])
	length, _ := time.ParseDuration(args[0])
	if verb == "ramp" {
		verb = "load"
	}
	if verb == "load" || verb == "streams" {
		length, _ = time.ParseDuration(args[1])
	}
	began := time.Now()
	switch {
	case verb == "nodes" && n > 0:
		err = f.resize(ctx, n)
	case verb == "rest" && length > 0:
		_ = wait.Sleep(ctx, length) // The caller checks ctx.
		return fmt.Sprintf("%d nodes, %d actors", len(f.nodes), f.actors), nil
	case verb == "actors" && n > 0 && len(f.nodes) > 0:
		err = f.register(ctx, n)
	case verb == "load" && n > 0 && length > 0 && f.actors > 0 && faults[args[2]] != nil:
		return t.run(ctx, n, length, faults[args[2]])
	case verb == "streams" && n > 0 && length > 0 && len(f.nodes) > 0:
		err = f.openStreams(ctx, n, length)
	case verb == "bare" && f.bare == nil:
		err = f.joinBare(ctx)
	case verb == "ask" && f.actors > 0:
		return f.ask(ctx)
	default:
		return "", errors.New("no such step, or it is too early: see go doc ./test/fleet")
	}
	return fmt.Sprintf("took %.1f s", time.Since(began).Seconds()), err
}
