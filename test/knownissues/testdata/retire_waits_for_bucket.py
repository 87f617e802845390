"""A healthy store server is retired while the cold bucket is away. The bucket must hold up only the actors that have packs there.

--control leaves the bucket up.
"""

import subprocess
import tempfile

from rigs.deployed import Bucket, Cluster
from rigs.script import CONTROL, TORPOR, main, need, say, until


def test():
    bucket, c = Bucket(), Cluster()
    c.deploy("--cold-store", bucket.url, "--cold-after", "2s")
    c.template()
    c.create("old", "data = os.urandom(4 << 20)")
    c.must("POST", "old/pause")
    need(until(lambda: c.cold_bytes("old") > 0, 30), "the actor did not go cold")
    if not CONTROL:
        bucket.away()
    with tempfile.TemporaryFile("w+") as out:
        retire = subprocess.Popen([TORPOR, "store", "retire", "s4", *c.join], stdout=out, stderr=out, env=c.env)
        ended = until(lambda: retire.poll() is not None, 100)
        retire.kill()
        out.seek(0)
        lines = out.read().strip().splitlines()
    for line in lines[-3:]:
        say(line[:600])
    return ended and retire.wait() == 0, "the retirement " + ("ended" if ended else "had not ended after 100 s") + ": " + lines[-1][:200]


main(test)
