package node

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

func TestOnlyRequestsToTheTemplatesOwnCommandTakeTurns(t *testing.T) {
	for _, c := range []struct {
		spec       actor.Spec
		port       int
		concurrent bool
	}{
		{actor.Spec{Port: 8080}, 0, false},
		{actor.Spec{Port: 8080}, 8080, false},
		{actor.Spec{Port: 8080}, 3000, true},
		{actor.Spec{Port: 8080}, protocol.Port, true},
		{actor.Spec{Port: protocol.Port}, 0, true},
		{actor.Spec{Port: 8080, Concurrent: true}, 0, true},
	} {
		inc := &incarnation{spec: c.spec}
		if got := inc.isConcurrent(&queuedRequest{Attempt: &peer.Attempt{Request: peer.Request{Port: c.port}}}); got != c.concurrent {
			t.Errorf("for port %d of %+v, concurrent is %v", c.port, c.spec, got)
		}
	}
}
