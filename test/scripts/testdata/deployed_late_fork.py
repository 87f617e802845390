"""A client gives a fork up at a router that is frozen, makes it through another, and later deletes it. The first router then thaws.

The client ends its series of calls before it tries again, as docs/api.md describes for attempts that may arrive late.
With the argument "control", the call is a creation.
"""
from deployed import *

deploy()
frozen = Process("n2", "node", "--machine", "m2", "--host", "127.0.0.2", "--listen", "127.0.0.2:7420", *JOIN, "--workers", "2",
                 "--node-memory", "2GiB", "--node-cache", "200MiB", "--deny-egress", "0.0.0.0/0,::/0")
nodes.append(frozen)
frozen.start()
ready()
create("a")
assert call("POST", "a/pause", Torpor_Wait="1m")[0] == 200
method, path, body = ("PUT", "b", {"template": "t"}) if "control" in sys.argv else ("POST", "a/fork", {"id": "b"})

# The router does not hear that the client has gone, as when a proxy is between them.
frozen.process.send_signal(signal.SIGSTOP)
late = http.client.HTTPConnection("127.0.0.2:7420", timeout=60)
late.request(method, "/v1/actors/" + path, json.dumps(body),
             {"Authorization": "Bearer " + os.environ["TORPOR_TOKEN"], "Torpor-Series": "0", "Torpor-Wait": "1m"})
series = call("PUT", "a", {"template": "t"}, Torpor_Series="0", Torpor_End_Series="true")[1]["Torpor-Series"]
assert call(method, path, body, Torpor_Series=series)[0] == 201
assert call("DELETE", "b", Torpor_Series=series)[0] == 204
frozen.process.send_signal(signal.SIGCONT)
print("the late attempt got", late.getresponse().status)
assert call("GET", "b")[0] == 404, "the deleted actor is back"
