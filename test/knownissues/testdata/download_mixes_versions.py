"""A download never mixes two versions of a file.

While a client downloads 64 MiB, a command saves a new version in the usual way, with `cp`. --control saves it by a rename.
"""

import http.client
import time

from rigs.deployed import Cluster
from rigs.script import CONTROL, main, need

SIZE = 64 << 20


def test():
    c = Cluster()
    c.alone()
    c.agent_template()
    c.must("PUT", "a", {"template": "box"})

    def sh(line):
        return c.torpor("actor", "exec", "a", "--", "sh", "-c", line)

    sh(f"head -c {SIZE} /dev/zero | tr '\\0' o > /tmp/f; head -c {SIZE} /dev/zero | tr '\\0' n > /tmp/new")
    connection = http.client.HTTPConnection("127.0.0.1", 7420, timeout=60)
    connection.request("GET", "/v1/actors/a/http/files?path=/tmp/f", None, {"Authorization": "Bearer " + c.token, "Torpor-Port": "49983"})
    download = connection.getresponse()
    need(download.status == 200, "the download did not begin")
    data = download.read(1 << 20)
    time.sleep(1)
    sh("mv /tmp/new /tmp/f" if CONTROL else "cp /tmp/new /tmp/f")
    try:
        data += download.read()
    except (OSError, http.client.HTTPException) as error:
        return True, f"the download was broken off: {error!r:.80}"
    old, new = data.count(b"o"), data.count(b"n")
    return not (
        old and new
    ), f"the download ended with 200 and its whole length, and has {old} bytes of the old version and {new} of the new"


main(test)
