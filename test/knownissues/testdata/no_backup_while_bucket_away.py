"""A cold bucket that is away holds up only the actors that have packs there, and a backup goes on past what it cannot read.

One actor is cold, and one is hot. The bucket answers 503 during `backup create`. --control leaves the bucket up.
"""

import json

from rigs.deployed import Bucket, Cluster
from rigs.script import CONTROL, main, need, until


def test():
    c, bucket = Cluster(), Bucket()
    c.alone("--cold-after", "2s", "--cold-store", bucket.url)
    c.template()
    c.create("cold")
    need(until(lambda: c.cold_bytes("cold"), 60), "the actor did not go cold")
    c.restart("--cold-after", "0")
    c.create("hot", "state = 'kept'")
    CONTROL or bucket.away()
    made = c.torpor("backup", "create", c.folder + "/dest", *c.where, check=False)
    listed = json.loads(c.torpor("backup", "list", c.folder + "/dest", "--json", *c.secret).stdout)
    return bool(listed), f"{len(listed)} backups are listed after: {(made.stderr + made.stdout).strip().splitlines()[-1][:300]}"


main(test)
