package nodelog

import (
	"crypto/tls"
	"testing"
	"time"
)

func TestAClusterOfAnySizeRetriesAboutAHundredTimesASecondAtMost(t *testing.T) {
	for _, nodes := range []int{1, 100, 155, 1000, 10_000} {
		client := NewClient(Config{TLS: &tls.Config{}, Cluster: func() Cluster { return Cluster{Nodes: nodes} }})
		const draws = 10_000
		var total time.Duration
		for range draws {
			total += client.RetryPause()
		}
		rate := float64(nodes*draws) / total.Seconds()
		if want := float64(min(nodes, 100)); rate < 0.9*want || rate > 1.1*want {
			t.Errorf("%d nodes try %.0f times a second", nodes, rate)
		}
	}
}
