package front

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestOnlyARepeatOfTheSameCallMayFindItsNameTaken(t *testing.T) {
	t.Parallel()
	r := pair(t)
	first, second := r.admin(t), r.as(t, 1, r.Info().Token)
	id := r.actor(t, "twice")
	for verb, field := range map[string]string{"fork": "id", "snapshot": "name"} {
		call, body := "POST /v1/actors/"+id+"/"+verb, `{"`+field+`": "`+id+`-copy"}`
		made := expect(t, "201", first, call, body)
		expect(t, "200", first, "POST "+client.ActorPath(id, "later"), "")

		expect(t, "409 conflict", second, call, body)
		expect(t, "409 conflict", second, call, body, "Idempotency-Key: another")
		key := "Idempotency-Key: " + made.Header.Get("Idempotency-Key")
		rig.Equal(t, "the answer to a repeat", string(expect(t, "200", second, call, body, key).Body), string(made.Body))
		if verb == "fork" {
			expect(t, "409 conflict", second, call, `{"id": "`+id+`-copy", "allow_egress": []}`, key)
			expect(t, "409 conflict", second, call, `{"ids": ["`+id+`-copy", "`+id+`-more"]}`, key)
			expect(t, "404 not_found", second, "GET /v1/actors/"+id+"-more", "")
		}
	}
}

func TestTheClientRepeatsAForkWhoseAnswerWasLost(t *testing.T) {
	t.Parallel()
	r, ctx := pair(t), rig.Context(t, patience)
	var lose atomic.Int32
	c, id := client.New(lossy(t, r.admin(t), &lose, http.MethodGet), "").Retrying(), r.actor(t, "lost")
	for _, makeCopy := range []func() (client.Forked, error){
		func() (client.Forked, error) { return c.Fork(ctx, id, id+"-copy") },
		func() (client.Forked, error) { return c.Snapshot(ctx, id, id+"-copy") },
	} {
		lose.Store(1)
		_, err := makeCopy()
		rig.Check(t, err)
		_, err = makeCopy()
		rig.Equal(t, "the error of a second call", client.Code(err), client.Conflict)
	}
}
