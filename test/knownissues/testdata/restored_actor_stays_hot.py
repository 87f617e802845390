"""A cluster with a cold actor is backed up, and restored with --cold-store. That actor must move to the new bucket once it is cold.

With --control the actor was not in the bucket at the backup. With --import it is exported and imported instead.
"""

import signal
import subprocess
import sys

from rigs.deployed import Bucket, Cluster
from rigs.script import CONTROL, TORPOR, cleanups, main, need, say, until


def test():
    bucket, c = Bucket(), Cluster()
    c.alone("--cold-store", bucket.url, "--cold-after", "0" if CONTROL else "2s")
    c.template()
    c.create("old", "data = os.urandom(16 << 20)")
    c.must("POST", "old/pause")
    need(CONTROL or until(lambda: c.cold_bytes("old") > 0, 30), "the actor did not go cold")
    name = "old"
    if "--import" in sys.argv:
        name = "imported"
        c.must("POST", "imported/import", c.must("POST", "old/export").body)
    else:
        c.torpor("backup", "create", c.folder + "/backup", *c.where)
        c.nodes[0].stop(signal.SIGTERM)
        c.torpor("backup", "restore", c.folder + "/backup", "--dir", c.folder + "/new", *c.secret)
        bucket = Bucket()
        with open(c.folder + "/up.log", "w") as log:
            up = subprocess.Popen(
                [
                    TORPOR,
                    "up",
                    "--dir",
                    c.folder + "/new",
                    "--workers",
                    "2",
                    "--node-memory",
                    "1GiB",
                    "--node-cache",
                    "300MiB",
                    "--deny-egress",
                    "0.0.0.0/0,::/0",
                    "--cold-store",
                    bucket.url,
                    "--cold-after",
                    "2s",
                ],
                stdout=log,
                stderr=log,
            )
        cleanups.append(lambda: (bucket.back(), up.terminate(), up.wait()))
        need(until(lambda: c.show("old").get("id"), 60), "the restored cluster did not start")
    moved = until(lambda: c.cold_bytes(name) > 0, 30)
    say("usage:", c.show(name)["usage"], "packs in the bucket:", len(bucket.packs()))
    if moved:
        return True, "the actor has moved to the bucket"
    bucket.away()
    answer = c.ask(name, "out = hashlib.md5(data).hexdigest()")
    say("with the bucket away:", answer)
    return False, f"after 15 times --cold-after the actor has no cold_bytes, and with the bucket away it gives {answer.status}"


main(test)
