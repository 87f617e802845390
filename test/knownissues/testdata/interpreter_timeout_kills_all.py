"""A run's timeout must only interrupt that run, also if it is the first since somebody ran `pkill python` in the sandbox.

While that run goes on, the program makes another context and sets a variable in it. With --control a short run comes first.
"""

from rigs.agent import Cluster
from rigs.script import Unable, main

CODE = r"""
import { Sandbox } from '@e2b/code-interpreter'
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms))
const box = await Sandbox.create({ timeoutMs: 600_000, requestTimeoutMs: 150_000 })
const value = (code, options) => box.runCode(code, options)
  .then((run) => run.error?.name ?? run.text, (error) => `${error.name}: ${error.message.trim().slice(0, 20)}`)
await box.commands.run('pkill python; sleep 2')
if (control) await value('1')
let begun
const printed = new Promise((resolve) => { begun = resolve })
const slow = value('import time; kept = 1; print("begun", flush=True); time.sleep(300)', { timeoutMs: 20_000, onStdout: () => begun() })
await Promise.race([printed, slow])
const context = await box.createCodeContext()
await value('other = 2', { context })
const before = await value('other', { context })
const ended = await slow
await sleep(2000)
console.log(JSON.stringify({ before, ended, other: await value('other', { context }), kept: await value('kept') }))
"""


def test():
    with Cluster(template=None, flags=("--node-memory", "3GiB")) as c:
        saw = c.node(CODE)
        if saw["before"] != "2" or not saw["ended"].startswith("TimeoutError"):
            raise Unable(saw)
        holds = saw["other"] == "2" and saw["kept"] == "1"
        return holds, f"after the timeout, the other context's variable gave {saw['other']!r}, and the run's own gave {saw['kept']!r}"


main(test)
