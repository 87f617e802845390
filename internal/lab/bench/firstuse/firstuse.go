// Package firstuse measures what a coding agent meets: the first command in a new actor, one in
// a sleeping actor, and everyday tools against the same programs outside a sandbox.
package firstuse

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/internal/lab/bench"
)

// Bench is one run's settings.
type Bench struct {
	API      *client.Client
	Template string
	AtOnce   int          // AtOnce is how many actors are made, and woken, together.
	Rounds   int          // Rounds is how often that is done.
	Files    int          // Files is the number of files in the repository and in the tar.
	Rootfs   string       // Rootfs is a tar of the template's files, for the native side.
	Projects bool         // Projects is set if those files are the ones from `make tools-rootfs`, which have more tools.
	Say      func(string) // Say is told of each step as it begins.
}

// Latency sums up the times of one kind of command, in milliseconds.
type Latency struct {
	What   string  `json:"what"`
	Count  int     `json:"count"`
	Median float64 `json:"p50_ms"`
	// P99 is zero if Count is too low for one.
	P99 float64 `json:"p99_ms,omitempty"`
	Max float64 `json:"max_ms"`
}

func latency(what string, ms []float64) Latency {
	slices.Sort(ms)
	l := Latency{What: what, Count: len(ms), Median: ms[len(ms)/2], Max: ms[len(ms)-1]}
	if len(ms) >= bench.MinForP99 {
		l.P99 = ms[(len(ms)*99+99)/100-1]
	}
	return l
}

// shell runs a script as E2B's SDK does, and returns what it prints.
func shell(ctx context.Context, a *agent.Client, script string) (string, error) {
	var stdout, stderr bytes.Buffer
	end, err := a.Run(ctx, agent.Config{Cmd: "/bin/bash", Args: []string{"-l", "-c", script}}, nil, &stdout, &stderr)
	if err == nil && end.ExitCode != 0 {
		err = fmt.Errorf("a command in %s failed, with %s: %s", a.Actor, end.Status, &stderr)
	}
	return strings.TrimSpace(stdout.String()), err
}

func (b Bench) newActor(ctx context.Context) (*agent.Client, error) {
	a := agent.New(b.API, "bench-"+strings.ToLower(rand.Text()))
	return a, b.API.CreateActor(ctx, a.Actor, b.Template)
}

func (b Bench) delete(ctx context.Context, actors ...*agent.Client) {
	for _, a := range actors {
		if a != nil {
			_ = b.API.DeleteActor(context.WithoutCancel(ctx), a.Actor) // The actor may never have been made.
		}
	}
}

// together makes AtOnce concurrent calls of do, and appends the time of each to ms.
func (b Bench) together(ms *[]float64, do func(i int) error) error {
	took := make([]float64, b.AtOnce)
	var all errgroup.Group
	for i := range took {
		all.Go(func() error {
			began := time.Now()
			defer func() { took[i] = time.Since(began).Seconds() * 1000 }()
			return do(i)
		})
	}
	err := all.Wait()
	*ms = append(*ms, took...)
	return err
}

// Commands times first commands, and then commands to the same actors once no node has them cached.
func (b Bench) Commands(ctx context.Context) ([]Latency, error) {
	b.Say("Making one actor, which may have to wait for its template")
	began := time.Now()
	a, err := b.newActor(ctx)
	if err == nil {
		_, err = shell(ctx, a, "true")
	}
	first := []float64{time.Since(began).Seconds() * 1000}
	b.delete(ctx, a)

	b.Say(fmt.Sprintf("Making %d actors at once, %d times", b.AtOnce, b.Rounds))
	var fresh, asleep []float64
	for round := 0; round < b.Rounds && err == nil; round++ {
		err = b.round(ctx, &fresh, &asleep)
	}
	if err != nil {
		return nil, err
	}
	return []Latency{
		latency("the very first actor", first),
		latency("create, and a first command", fresh),
		latency("a command, from the store", asleep),
	}, nil
}

// round makes some actors, pauses them and wakes them. It appends the times of their first commands to fresh, and of the wakes to asleep.
func (b Bench) round(ctx context.Context, fresh, asleep *[]float64) error {
	actors := make([]*agent.Client, b.AtOnce)
	defer b.delete(ctx, actors...)
	time.Sleep(time.Second) // The nodes replace their spare sandboxes meanwhile.
	err := b.together(fresh, func(i int) (err error) {
		if actors[i], err = b.newActor(ctx); err == nil {
			_, err = shell(ctx, actors[i], "echo kept >note")
		}
		return err
	})
	if err != nil {
		return err
	}
	err = b.together(new([]float64), func(i int) error {
		_, err := b.API.Pause(ctx, actors[i].Actor, client.DropAll)
		return err
	})
	if err != nil {
		return err
	}
	time.Sleep(time.Second)
	return b.together(asleep, func(i int) error {
		note, err := shell(ctx, actors[i], "cat note")
		if err == nil && note != "kept" {
			err = fmt.Errorf("%s woke with the note %q", actors[i].Actor, note)
		}
		return err
	})
}
