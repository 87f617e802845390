#!/usr/bin/env python3
"""A privileged guest sets net.ipv4.tcp_wmem to "1 1 1". It must still answer, since it cannot cut itself off.

The control sets "4096 4096 4096"."""
from rig import CONTROL, Cluster, main


def test():
    c = Cluster()
    c.alone()
    c.template("--privileged", "--max-busy", "20s")
    c.create("a", f"open('/proc/sys/net/ipv4/tcp_wmem', 'w').write('{'4096 4096 4096' if CONTROL else '1 1 1'}')")
    answer = c.ask("a", "out = 'alive'", timeout=30)
    return answer.status == 200, f"the next request got {answer}"


main(test)
