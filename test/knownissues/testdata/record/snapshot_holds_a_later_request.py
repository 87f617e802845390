#!/usr/bin/env python3
"""A fork or a snapshot holds nothing that came after it, and later requests wait for it (promises 125 and 457).

The first router stalls for 1.5 s. A snapshot reaches it at the start of that, and a write reaches the second router a second later.
The same is then done with a fork. With --control the router does not stall.
"""
import signal
import time

import rig


def test(c):
    c.start("--nodes", "1", "--routers", "2")
    c.template("app", guest="serial_guest.py")
    c.must("PUT", "/v1/actors/a", {"template": "app"})
    stalled, other = c.routers
    wrong = []
    for op, body in [("snapshot", {"name": "before"}), ("fork", {"ids": ["copy-fork"]})]:
        for router in c.routers:
            c.must("POST", "/v1/actors/a/http/do", node=router, Torpor_Wait="30s")
        replies = []
        stalled.signal(0 if rig.CONTROL else signal.SIGSTOP)
        try:
            time.sleep(0.1)
            copying = rig.spawn(lambda: replies.append(c.call("POST", f"/v1/actors/a/{op}", body, node=stalled)))
            time.sleep(1)
            write = c.must("POST", "/v1/actors/a/http/write", node=other, Idempotency_Key="after-" + op)
            time.sleep(0.4)
        finally:
            stalled.signal(signal.SIGCONT)
        copying.join()
        print(f"the {op} got {replies[0].status} {replies[0].code}; the write was sent {write.start - replies[0].sent:.1f} s after it")
        if not replies[0].status:
            raise rig.Unable(f"the {op} got {replies[0]}")
        if replies[0].ok:
            if op == "snapshot":
                c.must("PUT", "/v1/actors/copy-snapshot", {"template": "before"})
            wrong += [op] * ("after-" + op in c.must("POST", f"/v1/actors/copy-{op}/http/do", Torpor_Wait="30s").json())
    return not wrong, f"these hold a write that reached another router a second after them: {wrong or 'none'}"


rig.main(test)
