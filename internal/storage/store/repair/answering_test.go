package repair

import (
	"bytes"
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
)

// silenceLog is a store's log, which notes only whether a server has fallen silent.
type silenceLog struct{ silent atomic.Bool }

func (l *silenceLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("a store server is silent")) {
		l.silent.Store(true)
	}
	return len(line), nil
}

// repairWithAllAnswering ends with the first pass of repair in which no server was silent.
// An earlier pass rightly leaves its work to the next, and any harm that it does stays to be seen.
func (p sparePack) repairWithAllAnswering() {
	for {
		log := new(silenceLog)
		st := replica.New(p.cluster.Keys, "", slog.New(slog.NewTextHandler(log, nil)))
		p.t.Cleanup(st.Close)
		st.SetServers(p.cluster.List())
		st.Lister = func(context.Context) ([]actor.StoreServer, error) { return p.cluster.List(), nil }
		r := p.repairer(st)
		r.repair(p.t.Context(), r.repairing, survey(p.t.Context(), st.Servers()), p.id, st.Servers())
		if !log.silent.Load() {
			return
		}
		p.t.Log("a server was silent during that pass")
	}
}
