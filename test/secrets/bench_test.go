package secrets

import (
	"fmt"
	"os"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// BenchmarkCost compares a host that gets a header with one that does not. Both are the same server. Run it with -benchtime=1x.
func BenchmarkCost(b *testing.B) {
	w := newWorld(b, 1)
	rig.Check(b, w.admin().CreateActor(w.ctx, "work", "keyed"))
	root, err := os.ReadFile(w.root)
	rig.Check(b, err)
	w.sh(b, "work", fmt.Sprintf("echo '%s' >/tmp/both.pem; cat $NODE_EXTRA_CA_CERTS >>/tmp/both.pem", root))
	node, err := procfs.NewProc(w.Info().Role(localcluster.RoleNode)[0].PID)
	rig.Check(b, err)

	// The two hosts take turns, so that both meet the same load.
	const measure = `python3 - <<'END'
import http.client, os, ssl, statistics, subprocess, time
trust = ssl.create_default_context(cafile="/tmp/both.pem")
def connect(host): return http.client.HTTPSConnection(os.environ[host][len("https://"):], context=trust)
def ask(c, path="/digest", body=None):
    c.request("POST" if body else "GET", path, body)
    c.getresponse().read()
def compare(what, times, do, sides=("PLAIN", "KEYED")):
    taken = {side: [] for side in sides}
    for _ in range(times):
        for side in sides:
            began = time.perf_counter()
            do(side)
            taken[side].append(1000 * (time.perf_counter() - began))
    print(what, *(f"{side} {statistics.median(ms):.2f} ms" for side, ms in taken.items()), sep="; ")
kept = {host: connect(host) for host in ("PLAIN", "KEYED")}
compare("a request on an open connection", 500, lambda host: ask(kept[host]))
compare("a connection and a request", 100, lambda host: ask(connect(host)))
compare("a download of 64 MiB", 5, lambda host: ask(connect(host), "/zeros"))
compare("an upload of 64 MiB", 5, lambda host: ask(connect(host), body=bytes(64 << 20)))
compare("a start of Node", 15, lambda side: subprocess.run(["node", "-e", "0"], env=None if side == "with" else {}), ("without", "with"))
END`
	b.Log("\n" + w.sh(b, "work", measure))

	// This guest leaves 250 connections in the middle of as long a head as the node will take.
	const hog = `python3 - <<'END' >/tmp/held 2>&1 &
import os, socket, ssl, time
host, port = os.environ["KEYED"][len("https://"):].split(":")
trust = ssl.create_default_context(cafile="/tmp/both.pem")
address = socket.gethostbyname(host)
held = [trust.wrap_socket(socket.create_connection((address, int(port))), server_hostname=host) for _ in range(250)]
for s in held:
    s.sendall(b"GET / HTTP/1.1\r\n" + b"".join(b"H%d: %s\r\n" % (i, b"a" * 250) for i in range(120)))
print("held", flush=True)
time.sleep(60)
END
until [ -s /tmp/held ]; do sleep 0.2; done; cat /tmp/held`
	before, err := node.NewStatus()
	rig.Check(b, err)
	rig.Equal(b, "the hog's output", w.sh(b, "work", hog), "held")
	after, err := node.NewStatus()
	rig.Check(b, err)
	b.Logf("250 unfinished heads: the node's anonymous memory went from %d to %d MiB", before.RssAnon>>20, after.RssAnon>>20)
}
