"""A context must outlast a pause: a run whose answer the pause has broken off must not block it for good.

A cell loops for ever, with a timeout of 5 s. The sandbox is paused after 2 s, and resumed. --control leaves the pause out. It needs
`make base`.
"""

from rigs.script import main
from rigs.sdk import Cluster

CODE = r"""
import { Sandbox as Interpreter } from '@e2b/code-interpreter'
const box = await Interpreter.create({ timeoutMs: 600_000, requestTimeoutMs: 150_000 })
await box.runCode('x = 41')
const first = outcome(box.runCode('import time\nwhile True: time.sleep(0.1)', { timeoutMs: 5000 }))
await sleep(2)
if (!control) {
  await box.pause()
  await box.connect()
}
console.log('the endless cell:', await first)
const saw = []
for (let i = 0; i < 2; i++)
  saw.push((await outcome(box.runCode('x + 1', { timeoutMs: 8000, requestTimeoutMs: 8000 }).then((run) => run.text))).slice(0, 40))
finish(saw)
"""


def test():
    with Cluster(template=None, flags=["--node-memory", "3GiB"]) as c:
        saw = c.js(CODE)
        return saw[-1] == "42", f"after a cell with a timeout of 5 s, two runs of `x + 1`, of 8 s each, gave {saw}"


main(test)
