package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/lab/verify/faults"
)

// A local cluster has fewer workers than a run should have actors.
const nodes, workers = 4, 2

// Play starts a cluster, plays a scenario on it under load, again and again
// until cfg.For has passed, and stops it. It leaves the history and the logs.
func Play(ctx context.Context, cfg Config, scenario faults.Scenario) error {
	return withCluster(ctx, cfg, scenario, func(s *Session, in *faults.Injector) error {
		return s.Drive(ctx, func(ctx context.Context) error {
			play := func() error {
				for until := s.Record.Now() + cfg.For; ; {
					if err := in.Play(ctx, scenario); err != nil || s.Record.Now() > until {
						return err
					}
				}
			}
			if cfg.AroundFaults != nil {
				return cfg.AroundFaults(play)
			}
			return play()
		})
	})
}

// withCluster starts a cluster that suits scenario, and hands it to test. Afterwards
// every process must still run, the store must pass its check, and the cluster must stop cleanly.
func withCluster(ctx context.Context, cfg Config, scenario faults.Scenario, test func(*Session, *faults.Injector) error) (err error) {
	dir := filepath.Join(cfg.Dir, "cluster")
	if _, err := os.Stat(dir); err == nil {
		return fmt.Errorf("%s is left from another run: remove it, or choose another folder", dir)
	}
	unmount, err := scenario.MountDisks(dir)
	if err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, keepLogs(dir, cfg.Dir), unmount())
		if !cfg.KeepData {
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}()
	starting, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	program := filepath.Join(cfg.Bin, "torpor")
	running, err := localcluster.Launch(starting, localcluster.Options{
		Program: program,
		Dir:     dir,
		Nodes:   nodes,
		Workers: workers,
		Netns:   true,
		Args: []string{
			"--deny-egress", "0.0.0.0/0,::/0", // The guests reach only the witness, whose address they are given outright.
			"--routers", strconv.Itoa(cfg.LoneRouters),
			"--lease", cfg.Lease.String(),
			"--checkpoint-every", cfg.CheckpointEvery.String(),
			"--node-memory", "1GiB",
			"--node-cache", "256MiB",
			"--hurry=" + strconv.FormatBool(cfg.Hurry),
			"--direct-reads=" + strconv.FormatBool(!cfg.AskServers),
		},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, running.Stop()) }()
	if cfg.BeforeLoad != nil {
		if err := cfg.BeforeLoad(starting, running); err != nil {
			return err
		}
	}

	info := running.Info()
	target := Target{Token: info.Token, Witness: net.JoinHostPort(info.Host, "0"), Skew: 250 * time.Millisecond}
	for _, p := range info.APIs() {
		target.Routers = append(target.Routers, p.Router)
	}
	cfg.ladder = scenario.Ladder
	cfg.pairBallast = pairBallast
	if scenario.LargePairs {
		cfg.pairBallast = ballast
	}
	run := checker.Run{Name: scenario.Name, Calm: scenario.Calm(), Harmless: scenario.Harmless, Gentle: scenario.Gentle}
	if scenario.Waiting {
		run.Workers = workers
	}
	s, err := Open(ctx, cfg, target, run)
	if err != nil {
		return err
	}
	in := &faults.Injector{Cluster: running, Record: s.Record, Canary: s.Canary, Rand: rand.New(rand.NewPCG(cfg.Seed, 2)),
		CheckpointEvery: cfg.CheckpointEvery, Log: cfg.Log}
	in.NewLightCanary = func(ctx context.Context) (faults.Canary, error) { return s.Canary.NewLight(ctx) }
	err = errors.Join(test(s, in), s.Close(), in.StayedFull())
	if cfg.Strict {
		err = errors.Join(err, in.Arranged())
	}
	for _, p := range running.Info().Processes {
		if !p.Alive() {
			err = errors.Join(err, fmt.Errorf("%w: %s has died: see %s", checker.ErrRecovery, p.Name, p.Log()))
		}
	}
	return errors.Join(err, in.CheckStore(ctx))
}

// keepLogs copies the logs of the cluster in dir to another folder.
func keepLogs(dir, to string) error {
	logs := map[string]string{"up.log": filepath.Join(dir, "up.log")}
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		logs[e.Name()+".log"] = localcluster.Process{Dir: filepath.Join(dir, e.Name())}.Log()
	}
	for name, path := range logs {
		if text, missing := os.ReadFile(path); missing == nil {
			err = errors.Join(err, os.WriteFile(filepath.Join(to, name), text, 0o600))
		}
	}
	return err
}
