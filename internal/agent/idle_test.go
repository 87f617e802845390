package agent

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestManyStreamsShareOneJudgement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, judgements := new(streams), 0
		table.idle.processes = func() []*process {
			judgements++
			return nil
		}
		for range 3 {
			for range 100 {
				open(t, table, "").idle.check()
			}
			time.Sleep(2 * time.Second)
		}
		if judgements != 3 {
			t.Errorf("3 rounds of keepalives took %d judgements", judgements)
		}
	})
}
