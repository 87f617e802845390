"""A command's `timeoutMs` must kill it, also when RAM is short.

Ten sandboxes of 120 MiB run `sleep 6; : >FILE` with a timeout of 3 s, on a node of 1 GiB. With --control the node has 4 GiB.
"""

from rigs.script import CONTROL, main
from rigs.sdk import Cluster

CODE = r"""
const hog = `python3 -c "
import os, time
m = bytearray(os.urandom(1 << 20)) * 120
while True: m[::4096] = bytes(len(m) // 4096); time.sleep(2)"`
const saw = { timedOut: 0, wentOn: 0 }
const end = Date.now() + 40_000
await Promise.all(Array.from({ length: 10 }, async () => {
  const box = await Sandbox.create('box', { timeoutMs: 600_000 })
  await box.commands.run(hog, { background: true, timeoutMs: 0 })
  while (Date.now() < end && !saw.wentOn) {
    const file = '/tmp/late' + Date.now()
    if (!/^TimeoutError/.test(await outcome(box.commands.run(`sleep 6; : >${file}`, { timeoutMs: 3000 })))) continue
    saw.timedOut++
    await sleep(4 + 2 * Math.random())
    await box.commands.run('seq 400000 >/dev/null')
    if (await box.files.exists(file)) saw.wentOn++
  }
}))
finish(saw)
"""


def test():
    with Cluster(flags=["--node-memory", "4GiB" if CONTROL else "1GiB"]) as c:
        saw = c.js(CODE)
        return not saw[
            "wentOn"
        ], "of {timedOut} commands that timed out after 3 s, {wentOn} still ran what followed their `sleep 6`".format(**saw)


main(test)
