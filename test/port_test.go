package test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/coder/websocket"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// otherServer is the probe once more, on the address and port in its arguments. It forks once it listens.
const otherServer = `python3 -c '
import http.server, os, socket, sys
source = open("/guest.py").read()
exec(source[:source.rindex("\nhttp.server.Threading")])
class Server(http.server.ThreadingHTTPServer):
    address_family = socket.AF_INET6 if ":" in sys.argv[1] else socket.AF_INET
server = Server((sys.argv[1], int(sys.argv[2])), Handler)
os.fork() or server.serve_forever()' %s %d >/dev/null 2>&1`

func TestOtherPorts(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		a.call("/early", "Torpor-Port: 3000", "Idempotency-Key: k").refused(http.StatusBadGateway, "port_closed")
		for _, bad := range []string{"0", "65536", "http"} {
			a.call("/", "Torpor-Port: "+bad).refused(http.StatusBadRequest, "bad_request")
		}
		for i, host := range []string{"127.0.0.1", "::1", "0.0.0.0"} {
			a.shell(fmt.Sprintf(otherServer, host, 3000+i))
		}
		a.pause(client.DropAll)

		// The refusal did not spend the id, and the port is part of what an id stands for.
		a.call("/early", "Torpor-Port: 3000", "Idempotency-Key: k").ok()
		rig.Equal(t, "Torpor-Replayed", a.call("/early", "Torpor-Port: 3000", "Idempotency-Key: k").ok().Header.Get("Torpor-Replayed"), "true")
		a.call("/early", "Torpor-Port: 3001", "Idempotency-Key: k").refused(http.StatusUnprocessableEntity, "key_reused")
		a.call("/early", "Idempotency-Key: k").refused(http.StatusUnprocessableEntity, "key_reused")
		a.call("/own", "Idempotency-Key: own").ok()
		a.call("/own", "Idempotency-Key: own", "Torpor-Port: 8080").ok()

		c := a.router()
		for i, want := range []string{"[early socket hello]", "[socket hello]", "[socket hello]"} {
			port := fmt.Sprint("Torpor-Port: ", 3000+i)
			conn, _, err := websocket.Dial(t.Context(), c.URL+client.ActorPath(a.id, "socket"),
				&websocket.DialOptions{HTTPHeader: headers("Authorization: Bearer "+c.Token, port)})
			rig.Check(t, err)
			socket{conn, t}.echo("hello")
			rig.Check(t, conn.Close(websocket.StatusNormalClosure, ""))
			var log struct{ Notes []string }
			a.call("/log", port).ok().decode(&log)
			rig.Equal(t, "what was noted at "+port, fmt.Sprint(log.Notes), want)
		}
		a.call("/", "Torpor-Port: 3003").refused(http.StatusBadGateway, "port_closed")
		rig.Equal(t, "rollbacks", a.status().Rollbacks, 0)
	})
}
