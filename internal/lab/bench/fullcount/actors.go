package fullcount

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/lab/bench"
)

const (
	// registerCallers is how many callers register actors, on all clients together. docs/deploy.md has their speed.
	registerCallers = 8
	// registerBatch is the most that one call of the API takes.
	registerBatch = 1000
	// registerSayEvery is the batches between two lines of progress.
	registerSayEvery = 50
)

// Register registers the actors that get no request. The clients take the batches in turn.
func (m *Machine) Register(ctx context.Context) error {
	return m.step(ctx, "register", func(ctx context.Context, _ *record) (string, error) {
		if m.role != roleClient {
			return "", nil
		}
		if err := m.awaitTemplate(ctx); err != nil {
			return "", err
		}
		idle := m.plan.Registered - m.plan.Active - m.plan.Cold
		var done atomic.Int64
		callers, ctx := errgroup.WithContext(ctx)
		callers.SetLimit(max(1, registerCallers/m.plan.Clients))
		for batch := m.cfg.Place - m.plan.firstClient(); batch*registerBatch < idle && ctx.Err() == nil; batch += m.plan.Clients {
			callers.Go(func() error {
				n, err := m.registerBatch(ctx, batch, idle)
				if total := done.Add(int64(n)); n > 0 && total%(registerSayEvery*registerBatch) == 0 {
					m.say("registered %d actors", total)
				}
				return err
			})
		}
		cutShort := context.Cause(ctx)
		err := cmp.Or(callers.Wait(), cutShort)
		return fmt.Sprintf("%d actors registered.", done.Load()), err
	})
}

// registerBatch registers one batch of the idle actors, and returns its size. To register an actor again changes nothing.
func (m *Machine) registerBatch(ctx context.Context, batch, idle int) (int, error) {
	var ids []string
	for n := batch * registerBatch; n < min(idle, (batch+1)*registerBatch); n++ {
		ids = append(ids, fmt.Sprint(m.plan.Name, "-idle-", n))
	}
	turn := batch
	err := m.keepTrying(ctx, "a batch to be registered", func() error {
		turn++
		router := m.router(turn)
		defer router.HTTP.CloseIdleConnections()
		return router.CreateActors(ctx, ids, m.plan.Name)
	})
	if err != nil {
		return 0, err
	}
	return len(ids), nil
}

// awaitTemplate lets the operator go on to the next step while the first client is still setting up.
func (m *Machine) awaitTemplate(ctx context.Context) error {
	router := m.router(m.cfg.Place)
	return m.keepTrying(ctx, "the template", func() error {
		_, err := router.Template(ctx, m.plan.Name)
		return err
	})
}

// Fill has each client make its share of the active and the cold actors. It goes on from where an earlier call ended.
func (m *Machine) Fill(ctx context.Context) error {
	return m.step(ctx, "fill", func(ctx context.Context, r *record) (string, error) {
		return m.withShare(r, func(share *bench.Share) error {
			if err := m.awaitTemplate(ctx); err != nil {
				return err
			}
			return share.Fill(ctx)
		})
	})
}

// Audit has each client compare every byte of its actors, going on from where an earlier call ended.
// The other machines put the ends of their logs beside their records.
func (m *Machine) Audit(ctx context.Context) error {
	return m.step(ctx, "audit", func(ctx context.Context, r *record) (string, error) {
		if err := m.keepLogs(); err != nil {
			return "", err
		}
		return m.withShare(r, func(share *bench.Share) error { return share.Audit(ctx) })
	})
}

// keptLogBytes bounds each log's copy, so that those of 200 servers come to 25 MiB at most.
const keptLogBytes = 64 << 10

func (m *Machine) keepLogs() error {
	for _, p := range m.processes() {
		log, err := os.ReadFile(p.Log())
		if err != nil {
			return err
		}
		kept := filepath.Join(m.cfg.Out, fmt.Sprintf("%s-%s.log", p.Name, p.Role))
		if err := os.WriteFile(kept, log[max(0, len(log)-keptLogBytes):], 0o644); err != nil {
			return err
		}
	}
	return nil
}
