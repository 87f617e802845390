// Package verify tests Torpor's promises from outside. It puts real sandboxes
// under load (traffic, chain), injects faults (faults), records what guests
// send to the outside (witness), and has package history judge the record.
package verify

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/lab/verify/chain"
	"github.com/torpor-dev/torpor/internal/lab/verify/clients"
	"github.com/torpor-dev/torpor/internal/lab/verify/record"
	"github.com/torpor-dev/torpor/internal/lab/verify/witness"
)

// HistoryFile is the name of the history in Config.Dir.
const HistoryFile = "history.jsonl"

// ballast is the MiB that guests have in a scenario of the ladder. A node of a local cluster then has RAM for about two awake.
const ballast = 128

// pairBallast is the MiB that the guests of PlayPairs have. Each then holds about 185 MiB, of the 474 that a node has for guests.
const pairBallast = 80

// Config describes a run.
type Config struct {
	// LoneRouters is how many processes of a local cluster only route. The load goes through those as well as the nodes.
	LoneRouters int
	// BeforeLoad, if it is set, is given a local cluster as soon as that serves.
	BeforeLoad func(context.Context, *localcluster.Running) error

	Bin    string // the folder of torpor and verify-guest
	Dir    string // for the history, and the cluster if one is started
	Actors int
	Rate   float64 // client sessions a second; most are one request
	Seed   uint64
	// For is the least time for which the load runs.
	For time.Duration
	// KeepData leaves a local cluster's folder, of some GiB, beside the logs.
	KeepData bool
	// Hurry has a local cluster collect, scrub, vacuum and repair with hardly a rest.
	Hurry bool
	// AskServers keeps a local cluster's nodes from reading the store servers' files directly.
	AskServers bool
	// Strict adds the demands that a right system can miss by chance, or on a swamped machine. docs/promises.md lists them.
	Strict bool
	// These are the cluster's settings.
	Lease, CheckpointEvery time.Duration
	Log                    *slog.Logger
	// AroundFaults, unless nil, is called in place of play, which plays the scenario's faults under load.
	// The cluster has started before it, and the last audit comes after it.
	AroundFaults func(play func() error) error

	ladder      bool // see faults.Scenario
	pairBallast int  // in MiB
}

// Target is a cluster that serves.
type Target struct {
	Routers []string
	Token   string
	// Witness is a HOST:PORT of this machine that the nodes can reach. The port may be 0.
	Witness string
	// Skew bounds how far the nodes' clocks are from this machine's.
	Skew time.Duration
	// MoveTo, unless empty, names the only nodes to which the load moves actors. In a large cluster, few would otherwise meet a fault.
	MoveTo []string
}

// Session is a cluster that has been made ready for a test, and the history being written of it.
type Session struct {
	Record *record.Recorder
	Load   *clients.Load
	Canary *clients.Canary

	cfg       Config
	file      *os.File
	stop      context.CancelFunc
	listeners sync.WaitGroup
}

// length is how long the load lasts at least, however soon the faults are over.
func (cfg Config) length() time.Duration { return max(cfg.For, 20*time.Second) }

// Open starts the witness and the history, and makes the template and the actors.
// run gives the name and the expectations; Open fills in the rest.
func Open(ctx context.Context, cfg Config, t Target, run checker.Run) (_ *Session, err error) {
	run.Start = time.Now()
	run.Seed = cfg.Seed
	run.Skew = t.Skew
	run.Strict = cfg.Strict
	run.Lease = cfg.Lease
	run.CheckpointEvery = cfg.CheckpointEvery
	// The final audit alone gets two answers from each actor.
	run.MinAnswers = 2*cfg.Actors + int(cfg.Rate*cfg.length().Seconds()/5)
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	s := &Session{cfg: cfg}
	if s.file, err = os.Create(filepath.Join(cfg.Dir, HistoryFile)); err != nil {
		return nil, err
	}
	s.Record = record.New(s.file, run)
	var listening context.Context
	listening, s.stop = context.WithCancel(context.WithoutCancel(ctx))
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	l, err := net.Listen("tcp", t.Witness)
	if err != nil {
		return nil, fmt.Errorf("start the witness: %w", err)
	}
	s.listeners.Go(func() { witness.Serve(listening, l, s.Record) })
	s.listeners.Go(func() { s.Record.WatchLag(listening) })

	c := &clients.Client{Routers: t.Routers, Token: t.Token, Record: s.Record, Template: "v" + strconv.FormatInt(run.Start.UnixMilli(), 36)}
	nodes, err := install(ctx, cfg, c, l.Addr().String(), run.Start)
	if err != nil {
		return nil, err
	}
	if len(t.MoveTo) > 0 {
		nodes = t.MoveTo
	}
	if s.Load, err = clients.NewLoad(ctx, c, cfg.Actors, nodes); err != nil {
		return nil, err
	}
	if run.Gentle {
		if err := s.Load.AddSlow(ctx, max(1, cfg.Actors/8)); err != nil {
			return nil, err
		}
	}
	if run.Workers > 0 {
		if err := s.Load.AddWaiting(ctx, run.Workers, run.Gentle); err != nil {
			return nil, err
		}
	}
	s.Canary, err = s.Load.NewCanary(ctx)
	return s, err
}

// install makes the guest's template, and returns the names of the nodes.
func install(ctx context.Context, cfg Config, c *clients.Client, witness string, start time.Time) (names []string, err error) {
	guest, err := os.ReadFile(filepath.Join(cfg.Bin, "verify-guest"))
	if err != nil {
		return nil, fmt.Errorf("%w: `make build` puts it beside torpor", err)
	}
	var rootfs bytes.Buffer
	w := tar.NewWriter(&rootfs)
	w.WriteHeader(&tar.Header{Name: "guest", Mode: 0o755, Size: int64(len(guest))}) // Close reports any error
	w.Write(guest)
	if err := w.Close(); err != nil {
		return nil, err
	}
	api := client.New(c.Routers[0], c.Token)
	defer api.HTTP.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	spec := client.Spec{Command: []string{"/guest", witness, fmt.Sprint(start.UnixNano())}, Env: []string{"GOMAXPROCS=2"},
		Port: 8080, AllowEgress: []string{witness}, Memory: 256 << 20, Disk: 256 << 20}
	if cfg.ladder {
		for name, mib := range map[string]int{c.LightTemplate(): 0, c.PairTemplate(): cfg.pairBallast} {
			if _, err := api.CreateTemplate(ctx, name, withBallast(spec, mib), bytes.NewReader(rootfs.Bytes())); err != nil {
				return nil, fmt.Errorf("create the template %s: %w", name, err)
			}
		}
		spec = withBallast(spec, ballast)
	}
	if _, err := api.CreateTemplate(ctx, c.Template, spec, &rootfs); err != nil {
		return nil, fmt.Errorf("create the guest's template: %w", err)
	}
	nodes, err := api.Nodes(ctx)
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names, err
}

// Drive runs the load for Config.For, but at least 20 s, and until during has returned. Then it audits every actor.
func (s *Session) Drive(ctx context.Context, during func(context.Context) error) error {
	loading, stop := context.WithCancel(ctx)
	var load sync.WaitGroup
	load.Go(func() { s.Load.Run(loading, s.cfg.Rate, s.cfg.Seed) })
	if s.cfg.ladder {
		load.Go(func() { s.Load.Hint(loading, s.cfg.Seed) })
	}
	enough := time.After(s.cfg.length())
	err := during(ctx)
	if err == nil {
		select {
		case <-enough:
		case <-ctx.Done():
		}
	}
	stop()
	load.Wait()
	return errors.Join(err, s.Load.Audit(ctx))
}

// Close ends the history.
func (s *Session) Close() error {
	s.stop()
	s.listeners.Wait()
	return errors.Join(s.Record.Err(), s.file.Close())
}

func withBallast(spec client.Spec, mib int) client.Spec {
	spec.Env = append(slices.Clip(spec.Env), fmt.Sprint(chain.BallastVariable, "=", mib))
	spec.Memory *= 2
	return spec
}
