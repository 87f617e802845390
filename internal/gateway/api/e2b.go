package api

import (
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/e2b"
)

// newE2B returns the server of E2B's API. It shares this API's listener, tokens and memory budget.
func (s *server) newE2B() *e2b.Server {
	if s.DialNode != nil {
		s.E2BBuilds.AtNode = s.passToNode
	}
	return e2b.New(e2b.Config{
		Tokens:      s.Tokens,
		Vault:       s.Vault,
		Registry:    s.Registry,
		Router:      s.Router,
		Base:        s.Base,
		CheckLimits: s.CheckLimits,
		Logs:        s.Logs,
		Builds:      s.E2BBuilds,
		Copy:        s.Copy,
		DialFor:     s.DialFor,
		EnvKey:      s.EnvKey,
		Background:  s.E2BBackground,
		Log:         s.Log,
		Admit:       s.admit,
		ChargeList:  chargeList,
		Charge:      charge,
		Wait:        waitOf,
		Streamed: func(r *http.Request, keeps int64) error {
			markStreamed(r)
			return charge(r.Context(), keeps)
		},
		TrustedProxies: s.TrustedProxies,
		Forward: func(w http.ResponseWriter, r *http.Request, id actor.ID, target string, way e2b.Way) error {
			err := s.call(w, r, string(id), target, way)
			if e2b.IsNotRunning(err) {
				return err
			}
			s.fail(w, r, err)
			return nil
		},
		FilterFor: answerFilter,
		Count:     func(err error, begun bool) { s.Metrics.Requests.WithLabelValues(outcome(err, begun)).Inc() },
	})
}
