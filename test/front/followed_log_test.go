package front

import (
	"io"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestAFollowedLogEndsWithItsToken(t *testing.T) {
	t.Parallel()
	r := pair(t)
	id := r.actor(t, "followed")
	token := r.token(t, client.Scope{Actor: id}, 0)
	log, err := r.as(t, 1, token.Token).Logs(rig.Context(t, patience), id, -1, true)
	rig.Check(t, err)
	defer log.Close()
	rig.Check(t, r.admin(t).RevokeToken(t.Context(), token.ID))
	if _, err := io.Copy(io.Discard, log); err != nil && err != io.ErrUnexpectedEOF {
		t.Errorf("the log ended with %v", err)
	}
}
