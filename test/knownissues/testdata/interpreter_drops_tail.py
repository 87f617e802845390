"""`runCode` must give all that a subprocess has printed before it ended.

Each run is `subprocess.run(["seq", "50000"])`. With --control the code then sleeps for two seconds.
"""

from rigs.agent import Cluster
from rigs.script import main

CODE = r"""
import { Sandbox } from '@e2b/code-interpreter'
const box = await Sandbox.create({ timeoutMs: 600_000, requestTimeoutMs: 150_000 })
const want = Array.from({ length: 50_000 }, (_, i) => `${i + 1}\n`).join('')
const wrong = []
const runs = control ? 20 : 60
for (let i = 0; i < runs; i++) {
  const run = await box.runCode('import subprocess, time; subprocess.run(["seq", "50000"]); ' + (control ? 'time.sleep(2)' : 'None'))
  const got = run.logs.stdout.join('')
  if (got !== want && !run.error) wrong.push(got.length)
  await new Promise((resolve) => setTimeout(resolve, 300))
}
console.log(JSON.stringify({ runs, wrong, wanted: want.length }))
"""


def test():
    with Cluster(template=None, flags=("--node-memory", "3GiB")) as c:
        saw = c.node(CODE)
        return (
            not saw["wrong"],
            f"{len(saw['wrong'])} of {saw['runs']} runs ended with no error and without all their {saw['wanted']} bytes: "
            f"they had {saw['wrong'][:8]}",
        )


main(test)
