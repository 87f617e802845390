package front

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

func TestActorsExpireWhileANodeStops(t *testing.T) {
	t.Parallel()
	r := own(t, 2)
	admin, slow := r.admin(t), r.actor(t, "slow")
	expect(t, "200", admin, "POST /v1/actors/"+slow+"/resume?node=node-2", "")
	go r.Client(0).Call(t.Context(), slow, http.MethodPost, "sh", nil, []byte("echo begun >/proc/1/fd/1; sleep 3000"))
	hasBegun := func() bool {
		return strings.Contains(string(send(t, admin, "GET /v1/actors/"+slow+"/logs", "").Body), "begun")
	}
	rig.Equal(t, "whether the slow request has begun", poll.Until(hasBegun), true)
	rig.Check(t, r.Signal("node-2", syscall.SIGTERM))
	defer r.kill(t, "node-2")
	expect(t, "201", admin, "PUT /v1/actors/trial", `{"template": "probe", "ttl": "5s"}`)
	until(t, "404 not_found", admin, "GET /v1/actors/trial")
}
