"""A guest that works with no client is held between two calls, so a hang-up stalls no turn.

After its answer, an agent calls its model, waits 40 s for a job by looking once a second from an event loop, and calls the model again.
--control waits in one sleep.
"""

import http.server
import threading
import time

from rigs.deployed import Cluster
from rigs.script import CONTROL, main, need, until

calls = []


class Model(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        calls.append(time.time())
        time.sleep(1)
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


def test():
    server = http.server.HTTPServer(("127.0.0.1", 0), Model)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    c = Cluster()
    c.alone()
    c.template("--allow-egress", f"localhost:{server.server_port}")
    c.create(
        "a",
        f"""
import asyncio, urllib.request
async def turn():
    urllib.request.urlopen("http://169.254.7.1:{server.server_port}").close()
    for seconds in {[40] if CONTROL else [1] * 40}:
        await asyncio.sleep(seconds)
    urllib.request.urlopen("http://169.254.7.1:{server.server_port}").close()
""",
    )
    c.run("a", "threading.Thread(target=asyncio.run, args=[turn()]).start()")
    need(until(lambda: calls, 10), "the turn did not begin")
    until(lambda: len(calls) == 2, 55)
    return (
        len(calls) == 2,
        f"{time.time() - calls[0]:.0f} s into a turn of 42 s, it has made {len(calls)} of its 2 calls, "
        f"and the actor is {c.show('a')['state']}",
    )


main(test)
