"""Within 1 s after its Torpor-Wait a request has been delivered or refused.

Two of the four store servers, which keep the node's log, stand still for 8 s. A request with a wait of 1 s is sent meanwhile.
--control stops none.
"""

import signal
import time

from rigs.deployed import Cluster
from rigs.script import CONTROL, beside, main, say


def test():
    c = Cluster()
    c.deploy()
    c.template()
    c.create("a", "began = None; head = {'Torpor-Keep-Awake': '60s'}")
    time.sleep(1)
    stalled = [] if CONTROL else list(c.stores.values())[:2]
    for server in stalled:
        server.send(signal.SIGSTOP)
    sent = time.time()
    request = beside(c.ask, "a", "began = time.time()", Torpor_Wait="1s")
    time.sleep(8)
    for server in stalled:
        server.send(signal.SIGCONT)
    answer = request()
    say("the request:", answer)
    time.sleep(2)
    began = c.run("a", "out = began")
    if began is None:
        return True, f"the request got {answer.status}, and the guest never began it"
    return (
        began - sent <= 2,
        f"a request with a wait of 1 s got {answer.status} after {answer.took:.1f} s, and the guest began it after {began - sent:.1f} s",
    )


main(test)
