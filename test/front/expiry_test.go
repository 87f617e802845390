package front

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestActorsExpireWhileANodeStops(t *testing.T) {
	t.Parallel()
	r := own(t, 2)
	admin, slow := r.admin(t), r.actor(t, "slow")
	expect(t, "200", admin, "POST /v1/actors/"+slow+"/resume?node=node-2", "")
	go r.Client(0).Call(t.Context(), slow, http.MethodPost, "slow?sleep=3000", nil, nil)
	until(t, "503 not_delivered", admin, "GET "+client.ActorPath(slow, "log"), "Torpor-Wait: 1s") // The slow request has begun.
	rig.Check(t, r.Signal("node-2", syscall.SIGTERM))
	defer r.kill(t, "node-2")
	expect(t, "201", admin, "PUT /v1/actors/trial", `{"template": "probe", "ttl": "5s"}`)
	until(t, "404 not_found", admin, "GET /v1/actors/trial")
}
