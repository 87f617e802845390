"""Only a crash that lost work counts as a rollback, and a guest that only polled counts none.

Through E2B's SDK, a command writes a file and syncs, so its end waits for a checkpoint. The node is killed 2 s later, with nothing
run since.
--control runs the same command with `torpor actor exec`, in an actor that is no E2B sandbox.
"""

import signal
import time

from rigs.deployed import Cluster
from rigs.script import CONTROL, main, need, say

COMMAND = "echo kept > /tmp/f; sync"


def test():
    c = Cluster()
    c.alone()
    c.agent_template()
    if CONTROL:
        actor = "a"
        c.must("PUT", actor, {"template": "box"})
        c.torpor("actor", "exec", actor, "--", "sh", "-c", COMMAND)
    else:
        sdk = c.sdk()
        actor = sdk(
            f"globalThis.box = await Sandbox.create('box', {{ timeoutMs: 600000 }}); await box.commands.run('{COMMAND}'); "
            "return box.sandboxId"
        )
    time.sleep(2)

    def brief():
        return {k: v for k, v in c.show(actor).items() if k in ("state", "epoch", "checkpoint", "seq", "rollbacks", "lost")}

    say("before the kill:", brief())
    c.restart(how=signal.SIGKILL)
    if not CONTROL:
        say("the SDK's next call:", sdk("return await box.files.read('/tmp/f')"))
    text = c.torpor("actor", "exec", actor, "--", "cat", "/tmp/f").stdout.strip()
    after = brief()
    say("after it:", after)
    need(text == "kept", "the synced file was lost")
    return not after.get("rollbacks") or bool(
        after.get("lost")
    ), f"the file was kept, lost is {after.get('lost')}, and the count of rollbacks is {after.get('rollbacks', 0)}"


main(test)
