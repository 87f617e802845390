#!/bin/bash
# A guest's server dies, and the guest then needs a little processor time to exit. It gets that only slowly, as on a swamped machine.
# It must resume from its last sound checkpoint. Run this as root from the project's root.
#
# With the argument "between", the server closes its port between two requests. With "in", it hangs up in one, and closes its port last.
set -u
dir=$(mktemp -d)
bin/torpor up --dir "$dir/cluster" --port 0 --deny-egress 0.0.0.0/0,::/0 >/dev/null 2>&1 &
up=$!
trap 'kill $up; kill -INT $up; wait $up; rm -rf "$dir"' EXIT
for _ in $(seq 1200); do [ -s "$dir/cluster/cluster.json" ] && break; sleep 0.1; done
eval "$(bin/torpor env --dir "$dir/cluster")"
cat >"$dir/guest.py" <<'PY'
import http.server, os, socket, time
notes = []
class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        if self.path == "/in":
            self.connection.shutdown(socket.SHUT_RDWR)
            die(0.1)
        notes.append(self.path[1:])
        if self.path == "/between":
            self.server.socket.close()
        body = " ".join(notes).encode()
        self.send_response(200); self.send_header("Content-Length", str(len(body))); self.end_headers(); self.wfile.write(body)
        if self.path == "/between":
            die(0.25)
def die(seconds):
    for _ in range(int(seconds * steps_a_second)):
        pass
    os._exit(1)
def speed():
    began = time.perf_counter()
    for _ in range(100_000):
        pass
    return 100_000 / (time.perf_counter() - began)
# The fastest of many tries is that of a whole processor.
steps_a_second = max(speed() for _ in range(100))
http.server.HTTPServer(("", 8080), Handler).serve_forever()
PY
bin/torpor template create notes --rootfs build/rootfs.tar --copy "$dir/guest.py:/guest.py" -- python3 /guest.py >/dev/null || exit 2
bin/torpor actor create a --template notes >/dev/null || exit 2
send() { curl -sS -m 200 -X "$1" -H "Authorization: Bearer $TORPOR_TOKEN" -H 'Torpor-Wait: 2m' "${@:3}" "$TORPOR_URL/v1/actors/a$2"; }
send POST /http/one -H 'Torpor-Durable: true' >/dev/null
send PATCH "" -f -d '{"cpus": 0.03}' >/dev/null || exit 2
send POST "/http/$1"
echo "the server has died at $SECONDS s"
send POST /pause
echo "the pause has ended at $SECONDS s"
send PATCH "" -f -d '{"cpus": 1}' >/dev/null || exit 2
answer=$(send POST /http/two)
echo "$answer"
[ "$answer" = "one two" ]
