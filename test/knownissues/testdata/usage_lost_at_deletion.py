"""What an actor has used since its last checkpoint is never counted if it is deleted, as an E2B sandbox is by kill.
With --control each actor is paused first.
"""

from rigs.script import CONTROL, main, until
from rigs.tenants import Cluster

BURN = "began = time.process_time()\nwhile time.process_time() - began < %d: pass\nout = 'x' * 10**6"


def test():
    with Cluster() as cluster:
        acme = cluster.admin.tenant("acme")
        acme.template("acme-app", "--warm")
        for i in range(5):
            acme.create("acme-job", "acme-app")
            acme.run("acme-job", BURN % 4)
            if CONTROL:
                acme.must("POST", "/v1/actors/acme-job/pause")
            acme.must("DELETE", "/v1/actors/acme-job")
        until(lambda: acme.usage("acme")["cpu_ms"] >= 15000, 15, 1)
        used = acme.usage("acme")
        return used["cpu_ms"] >= 15000, (
            "five actors each computed for 4 s, sent 1 MB and were deleted, with no crash; the tenant has used "
            f"cpu_ms {used['cpu_ms']}, wakes {used['wakes']} and sent_bytes {used['sent_bytes']}"
        )


main(test)
