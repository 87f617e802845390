package agent

import (
	"context"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/test/rig"
)

const keyServer = `const crypto = require("crypto");
const key = () => crypto.generateKeyPairSync("ed25519").privateKey.export({format: "jwk"}).d;
require("http").createServer((_, answer) => answer.end([crypto.randomUUID(), crypto.randomInt(1e14), key()].join(" "))).listen(3000)`

func TestAForkOfBaseMakesItsOwnKeys(t *testing.T) {
	t.Parallel()
	const draw = `curl -s --retry 1000 --retry-connrefused --retry-delay 1 127.0.0.1:3000`
	source := newBox(t)
	source.sh(`node -e '` + keyServer + `' >/dev/null 2>&1 & ` + draw)

	fork := &box{agent.New(source.API, source.Actor+"-fork"), t, source.ctx}
	succeeds(t, "actor", "fork", source.Actor, fork.Actor)
	t.Cleanup(func() { rig.Check(t, fork.API.DeleteActor(context.Background(), fork.Actor)) })
	ours, theirs := strings.Fields(source.sh(draw)), strings.Fields(fork.sh(draw))
	for i, name := range []string{"UUID", "integer", "private key"} {
		if ours[i] == theirs[i] {
			t.Errorf("an actor and its fork both drew the %s %s", name, ours[i])
		}
	}
}
