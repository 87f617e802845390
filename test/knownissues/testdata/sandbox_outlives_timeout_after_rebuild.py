"""After a rebuild, a timer that would have deleted its actor pauses it.

An E2B sandbox with a timeout of 20 s has a background job. The lone node is stopped in order, loses its registry, and rebuilds it.
--control keeps the registry.
"""

import shutil
import time

from rigs.deployed import Cluster
from rigs.script import CONTROL, main, say


def test():
    c = Cluster()
    c.alone()
    c.agent_template()
    sdk = c.sdk()
    box = sdk("""globalThis.s = await Sandbox.create('box', {timeoutMs: 20000})
        await (await s.commands.run('while true; do date +%s >> /tmp/ticks; sleep 1; done',
            {background: true, timeoutMs: 0})).disconnect(); return s.sandboxId""")
    ends = time.time() + 20
    c.restart(meanwhile=lambda: CONTROL or shutil.rmtree(c.nodes[0].folder + "/registry"))
    time.sleep(ends + 55 - time.time())
    info = sdk("return await s.getInfo()")
    if info.get("state") != "running":
        return True, f"after its timeout the sandbox is {info.get('state') or info}"
    say("the actor is", c.show(box)["state"])
    ticks = c.torpor("actor", "exec", box, "--", "cat", "/tmp/ticks").stdout.split()
    late = sum(int(t) > ends + 5 for t in ticks)
    return (
        False,
        f"55 s after its timeout the sandbox is running, with an endAt of {info['endAt']}, "
        f"and its job has run for {late} s more with no request",
    )


main(test)
