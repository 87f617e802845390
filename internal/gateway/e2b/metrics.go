package e2b

import (
	"cmp"
	"encoding/json"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// sampleSlack is how many seconds a sample may lie outside the period that was asked for. It is the time between two of E2B's.
const sampleSlack = 5

// metricNames gives the guest agent's name for each of the SDK's.
var metricNames = map[string]string{
	"cpuCount":   "cpu_count",
	"cpuUsedPct": "cpu_used_pct",
	"memTotal":   "mem_total",
	"memUsed":    "mem_used",
	"memCache":   "mem_cache",
	"diskTotal":  "disk_total",
	"diskUsed":   "disk_used",
}

// metrics answers with one sample, which it takes now. To keep earlier ones would keep every sandbox awake.
func (s *Server) metrics(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	start, badStart := numberOf(r, "start", 0)
	end, badEnd := numberOf(r, "end", math.MaxInt64)
	if err := cmp.Or(badStart, badEnd); err != nil {
		return err
	}
	ws, rec, err := s.loadOwned(r, g)
	if err != nil {
		return err
	}
	now := time.Now().UTC().Truncate(time.Second)
	if ws.IsPaused() || now.Unix()+sampleSlack < start || now.Unix()-sampleSlack > end {
		return httpx.Reply(w, http.StatusOK, []any{})
	}

	ws.Told = rec.Rollbacks // A crash is left for a call that depends on the guest's state to report.
	c := &agentCall{Server: s, ws: ws}
	a, err := c.askWithRetries(r.Context(), peer.Request{Method: http.MethodGet, Target: "/metrics"}, nil)
	if err != nil {
		return err
	}
	var measured map[string]float64
	if a.Status != http.StatusOK || json.Unmarshal(a.Body, &measured) != nil {
		return actor.Errorf(actor.Conflict, "the guest agent gave no metrics (%d): %.300s", a.Status, a.Body)
	}
	sample := map[string]any{"timestamp": now, "timestampUnix": now.Unix()}
	for ours, its := range metricNames {
		sample[ours] = measured[its]
	}
	return httpx.Reply(w, http.StatusOK, []any{sample})
}

// numberOf reads a parameter that may be left out.
func numberOf(r *http.Request, name string, otherwise int64) (int64, error) {
	text := r.URL.Query().Get(name)
	if text == "" {
		return otherwise, nil
	}
	n, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, actor.Errorf(actor.BadRequest, "%s must be a whole number, not %.40q", name, text)
	}
	return int64(n), nil
}
