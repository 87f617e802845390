"""The admin's own token works on a router whose copy of the revocations is too old, and a held actor needs no registry.

One router is cut off from the registry's members. An admin keeps calling an actor that another node holds, through that router.
After 7 s another client sends one request for another actor, with an issued token. With --control it does not.
"""

import time

from rigs.faults import Cluster
from rigs.script import CONTROL, Unable, main, spawn


def test():
    c = Cluster()
    c.start("--nodes", "3", "--netns")
    c.template("app")
    for name in ("held", "other"):
        c.must("PUT", f"/v1/actors/{name}", {"template": "app"})
    issued = c.must("POST", "/v1/tokens", {"prefix": "other"}).json()["token"]
    c.must("POST", "/v1/actors/held/resume?node=node-2", Torpor_Wait="60s")
    c.must("POST", "/v1/actors/held/http/do?hold=120", Torpor_Wait="60s")
    c.must("GET", "/v1/actors/other", Authorization="Bearer " + issued)
    replies, threads = [], []
    c.lose_packets([c.nodes[0]], c.members, True)
    try:
        for n in range(30):
            if n == 14 and not CONTROL:
                threads.append(spawn(c.call, "POST", "/v1/actors/other/http/do", Authorization="Bearer " + issued))
            threads.append(spawn(lambda n=n: replies.append((n, c.call("POST", "/v1/actors/held/http/do", Torpor_Wait="3s")))))
            time.sleep(0.5)
        for thread in threads:
            thread.join()
    finally:
        c.lose_packets([c.nodes[0]], c.members, False)
    replies.sort(key=lambda pair: pair[0])
    print(" ".join(f"{n / 2}s:{reply.status}/{reply.end - reply.start:.1f}s" for n, reply in replies))
    if not all(reply.ok for n, reply in replies if n < 14):
        raise Unable("the admin's requests failed before the other client's had come")
    refused = [reply for _, reply in replies if not reply.ok]
    print(*refused[:1])
    return (
        not refused,
        f"{len(refused)} of the admin's {len(replies)} requests were refused, "
        f"and the slowest took {max(r.end - r.start for _, r in replies):.1f} s",
    )


main(test)
