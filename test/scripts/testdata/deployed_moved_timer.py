"""A guest puts one timer off by an hour, long before it is due. The save of that answer is slow, since two store servers are frozen.

Nothing crashes, so the timer must not fire. With the argument "off" it is cancelled instead. With "control", no server is frozen.
"""
from concurrent.futures import ThreadPoolExecutor

from deployed import *

GUEST = '''
import http.server, json, time
events = []
class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        events.append((self.path, time.time()))
        body = json.dumps(events).encode()
        self.send_response(200)
        if self.path.startswith("/set/"):
            self.send_header("Torpor-Timer", "t=" + self.path[5:])
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
http.server.HTTPServer(("", 8080), Handler).serve_forever()
'''
deploy(template=False)
torpor("template", "create", "t", "--rootfs", ROOT + "/build/rootfs.tar", "--", "python3", "-c", GUEST)
# On a busy machine, the save that sets the timer may leave no time to move it. Each try has an actor of its own,
# since setting a timer again would move it, and a try that is given up must not be able to show the bug.
for name in "abcde":
    assert call("PUT", name, {"template": "t"})[0] == 201
    assert call("POST", f"{name}/http/", Torpor_Durable="true", Torpor_Wait="1m")[0] == 200
    due = json.loads(call("POST", f"{name}/http/set/15s")[2])[-1][1] + 15
    if due - time.time() > 12 or name == "e":
        break
    assert call("DELETE", name)[0] == 204
frozen = [] if "control" in sys.argv else stores[:2]
for server in frozen:
    server.process.send_signal(signal.SIGSTOP)
moved = ThreadPoolExecutor().submit(call, "POST", f"{name}/http/set/" + ("off" if "off" in sys.argv else "1h"))
time.sleep(max(0, due + 2 - time.time()))
for server in frozen:
    server.process.send_signal(signal.SIGCONT)
assert moved.result()[0] == 200
assert json.loads(moved.result()[2])[-1][1] < due - 5, "the guest moved its timer too late, so this shows nothing"
time.sleep(5)
_, headers, body = call("POST", f"{name}/http/", Torpor_Wait="1m")
events = [(path, round(at - due, 1)) for path, at in json.loads(body)]
print("rollbacks:", headers["Torpor-Rollbacks"], "requests, with seconds after the old time:", events)
assert all(path != "/timers/t" for path, _ in events), "the old timer fired"
