"""An export whose router dies ends as a whole one does, for a client or a proxy that speaks HTTP/1.0.

--control speaks HTTP/1.1.
"""

import http.client
import time

from rigs.script import CONTROL, Unable, main
from rigs.up import Cluster, temp_folder


def test():
    temp = temp_folder()
    c = Cluster(temp + "/cluster").start()
    c.make_template()
    c.create("alice")
    c.write("alice", "first")
    whole = len(c.ok("POST", "/v1/actors/alice/export")[1])

    connection = http.client.HTTPConnection(c.routers[0].removeprefix("http://"), timeout=90)
    if not CONTROL:
        connection._http_vsn, connection._http_vsn_str = 10, "HTTP/1.0"  # As `curl --http1.0` does, and nginx towards the router.
    connection.request("POST", "/v1/actors/alice/export", b"", {"Authorization": "Bearer " + c.token})
    answer = connection.getresponse()
    if answer.status != 200:
        raise Unable(f"the export got {answer.status}")
    got = 0
    try:
        while part := answer.read(1 << 20):  # The client's link is slow.
            if not got:
                c.kill(c.processes("node")[0])
            got += len(part)
            time.sleep(0.25)
    except (OSError, http.client.HTTPException) as error:
        return True, f"the export was broken off after {got} bytes: {error!r:.80}"
    return got > whole * 0.95, f"the export got 200 and ended with no error after {got} bytes, where a whole one has {whole}"


main(test)
