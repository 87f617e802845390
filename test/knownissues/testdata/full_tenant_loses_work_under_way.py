"""When a tenant becomes full, a command that is under way is cut off after 1 MiB of output, and work under a hold stops at a drain.
With --control the tenant does not become full.
"""

import threading

from rigs.script import CONTROL, Unable, main, until
from rigs.tenants import Cluster, GiB, MiB

JOB = """
def count():
    for i in range(1, 26):
        time.sleep(1)
        print("step", i, flush=True)
threading.Thread(target=count).start()
headers["Torpor-Keep-Awake"] = "90s"
"""


def test():
    with Cluster(nodes=2) as cluster:
        admin = cluster.admin
        acme = admin.tenant("acme", quotas={"stored_bytes": 10 * GiB if CONTROL else 120 * MiB})
        acme.template("acme-app", "--agent")
        for actor in ("acme-build", "acme-job", "acme-data"):
            acme.create(actor, "acme-app")
        done = []
        command = threading.Thread(
            target=lambda: done.append(
                acme.attempt("actor", "exec", "acme-build", "--", "sh", "-c", "sleep 15; seq 500000; echo finished", timeout=120)
            ),
            daemon=True,
        )
        command.start()
        acme.run("acme-job", JOB)
        acme.run("acme-data", "open('/data', 'wb').write(os.urandom(120 << 20))", {"Torpor-Durable": "true"})
        if not CONTROL and not until(lambda: admin.is_full("acme"), 10):
            raise Unable("the tenant did not become full in time")
        command.join()
        lines = done[0].stdout.splitlines()
        print(f"the command: status {done[0].returncode}, {len(lines)} of 500001 lines, and last {lines[-1]!r:.200}")
        admin.torpor("node", "drain", acme.must("GET", "/v1/actors/acme-job").json["node"])

        def log():
            return acme.must("GET", "/v1/actors/acme-job/logs").text

        until(lambda: "step 25" in log(), 40, 1)
        step = log().split()[-1]
        return done[0].returncode == 0 and step == "25", (
            f"the command ended with status {done[0].returncode} after {len(lines)} of 500001 lines, "
            f"and the job under a hold reached step {step} of 25 after a drain"
        )


main(test)
