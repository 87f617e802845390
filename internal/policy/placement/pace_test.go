package placement

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

const usual, limit = 48 * time.Millisecond, 60 * time.Millisecond

var noon = time.Unix(1e9, 0)

func paceOf(took time.Duration, restores int) *Pace {
	p := NewPace(4)
	for range restores {
		p.Begin()
		p.End(took, noon)
	}
	return p
}

func TestOnlyANodeThatIsKnownToBeSlowDeclines(t *testing.T) {
	t.Parallel()
	oneLarge := paceOf(usual, paceRestores)
	oneLarge.Begin()
	oneLarge.End(20*usual, noon)
	for name, c := range map[string]struct {
		pace  *Pace
		limit time.Duration
		want  bool
	}{
		"half speed":      {paceOf(2*usual, paceRestores), limit, true},
		"usual speed":     {paceOf(usual, paceRestores), limit, false},
		"few restores":    {paceOf(2*usual, paceRestores-1), limit, false},
		"no limit":        {paceOf(2*usual, paceRestores), 0, false},
		"one large actor": {oneLarge, limit, false},
	} {
		if got := c.pace.Declines(c.limit, true, noon); got != c.want {
			t.Errorf("%s: declines is %v", name, got)
		}
	}
}

func TestABusyNodeDeclinesOnlyWhatItHasNotCached(t *testing.T) {
	t.Parallel()
	p := paceOf(usual, paceRestores)
	p.Begin()
	if !p.Declines(limit, false, noon) || p.Declines(limit, true, noon) {
		t.Error("beside another restore, it should decline just the actor that is not cached")
	}
	p.Abandon()
	if p.Declines(limit, false, noon) {
		t.Error("it declines after that restore has ended")
	}
}

func TestANodeThatWasSlowTriesOneWakeAtATimeUntilItHasRecovered(t *testing.T) {
	t.Parallel()
	p := paceOf(2*usual, paceRestores)
	now := noon
	for trials := 0; p.Time() > limit; trials++ {
		for p.Declines(limit, true, now) {
			now = now.Add(time.Second)
		}
		p.Begin()
		if !p.Declines(limit, true, now) || trials > 2 || now.Sub(noon) > 2*time.Minute {
			t.Fatalf("trial %d, after %v, is late or not alone", trials, now.Sub(noon))
		}
		p.End(usual*9/10, now)
	}
}

func TestTheLimitFollowsTheMedianAndEndsWithTheFirstRound(t *testing.T) {
	t.Parallel()
	var p Paces
	for _, pace := range []time.Duration{usual, 0, 9 * usual, usual, usual / 9, usual} {
		p.Heard(pace)
	}
	rec := actor.Record{LastNode: "n0"}
	group := []string{"m0", "m1", "m2"}
	for try := range 12 {
		want := limit
		if try >= groupSize+outsidersPerRound {
			want = 0
		}
		if got := p.Limit(Choose(rec, cluster(9), group, try)); got != want {
			t.Errorf("try %d has the limit %v", try, got)
		}
	}
	if got := p.Limit(Choose(rec, cluster(9), nil, 0)); got != 0 {
		t.Errorf("with a bucket, the node that has the actor cached has the limit %v", got)
	}
	for range mostPaces {
		p.Heard(2 * usual)
	}
	if got := p.Limit(Choice{IfQuick: true}); got != 2*limit {
		t.Errorf("once all nodes are slow, the limit is %v", got)
	}
}
