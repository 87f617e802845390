package agent

import (
	"io"
	"testing"

	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestInputForACommandThatHasClosedItsStdinIsRefused(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	p, err := b.Start(b.ctx, agent.Command{Config: bash(`exec <&-; touch /tmp/closed; sleep 1000`), Stdin: true})
	rig.Check(t, err)
	b.sh(`until [ -e /tmp/closed ]; do sleep .05; done`)
	if n, err := p.Write([]byte("lost")); err != io.ErrClosedPipe {
		t.Errorf("the command is said to have taken %d bytes, with the error %v", n, err)
	}
}
