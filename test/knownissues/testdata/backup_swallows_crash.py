"""If a backup is the first to ask for the actor of a dead node, no webhook ever gets that actor's actor.crashed.

--control sends the actor a request before the backup.
"""

import http.server
import json
import threading
import time

from rigs.script import CONTROL, Unable, main, until
from rigs.up import Cluster, temp_folder

events = []


class Webhook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        events.append(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["type"])
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


def test():
    temp = temp_folder()
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Webhook)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    c = Cluster(temp + "/cluster").start("--lease", "5s")
    c.torpor("webhook", "set", f"http://127.0.0.1:{server.server_port}/")
    c.make_template()
    c.create("alice")
    c.write("alice", "saved", Torpor_Durable="true")
    c.write("alice", "unsaved")
    c.kill(c.processes("node")[0])
    c.end()

    c.start("--lease", "5s")
    time.sleep(6)
    if CONTROL:
        c.ask("alice")
    print(c.torpor("backup", "create", temp + "/backups", "--dir", c.dir))
    head, state = c.ask("alice", "/ran")
    if state["ran"] != ["saved"]:
        raise Unable("the crash lost nothing")
    c.torpor("actor", "label", "alice", "last=event")
    if not until(lambda: "actor.updated" in events, 30):
        raise Unable("the webhook is not called")
    until(lambda: "actor.crashed" in events, 10)
    return "actor.crashed" in events, f"alice has lost a request, and has {head['Torpor-Rollbacks']} rollbacks; the webhook got {events}"


main(test)
