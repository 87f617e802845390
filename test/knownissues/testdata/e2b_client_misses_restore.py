"""Every client sees a loss of its acknowledged work: each Sandbox object is told of each rollback.

A second E2B client connects after a backup, and writes a file. The backup is restored. The first client calls, and is told. The
second then reads its file.
--control has the second client connect before the backup.
"""

import signal

from rigs.deployed import Cluster
from rigs.script import CONTROL, main, need, say


def test():
    c = Cluster()
    c.alone()
    c.agent_template()
    sdk = c.sdk()
    connect = "globalThis.b = await Sandbox.connect(a.sandboxId, {timeoutMs: 600000})"
    need(sdk("globalThis.a = await Sandbox.create('box', {timeoutMs: 600000}); await a.files.write('/tmp/x', 'old')") is None, "no sandbox")
    CONTROL and sdk(connect)
    c.torpor("backup", "create", c.folder + "/dest", *c.where)
    CONTROL or sdk(connect)
    need(
        sdk("await b.files.write('/tmp/x', 'new'); await b.commands.run('sync'); return await b.files.read('/tmp/x')") == "new",
        "the write failed",
    )
    c.nodes[0].stop(signal.SIGTERM)
    c.torpor("backup", "restore", c.folder + "/dest", "--dir", c.folder + "/restored", *c.secret)
    c.up("restored")
    say("the first client:", sdk("return await a.files.read('/tmp/x')"))
    reads = [sdk("return await b.files.read('/tmp/x')") for _ in range(3)]
    return "rolled back" in str(reads[0]), f"the client that wrote 'new' gets {reads}"


main(test)
