"""`runCode` must give what its subprocesses print, also after one of them has printed text that is not ASCII.

A run has `cat` print a valid UTF-8 file of 3 KB. Later runs echo a word, and print 100 KB. With --control the file is ASCII.
"""

from rigs.agent import Cluster
from rigs.script import Unable, main

CODE = r"""
import { Sandbox } from '@e2b/code-interpreter'
const box = await Sandbox.create({ timeoutMs: 600_000, requestTimeoutMs: 150_000 })
const text = (control ? 'xxxxxxxxx' : '日本語').repeat(340) + '\n'
await box.files.write('notes.txt', text)
// Each run waits a second after its subprocess, so that no output is merely late.
const printed = (command) =>
  box.runCode(`import subprocess, time; subprocess.run(${JSON.stringify(command)}, shell=True); time.sleep(1)`, { timeoutMs: 30_000 })
  .then((run) => run.error ? `the error ${run.error.name}` : run.logs.stdout.join(''), (error) => error.name)
const before = await printed('echo hello')
const cat = await printed('cat notes.txt')
const after = await printed('echo hello')
const large = await printed('seq 20000')
console.log(JSON.stringify({ before, cat: cat.length, wanted: text.length, after,
  large: large.endsWith('20000\n') ? 'all of it' : large.slice(0, 40) }))
"""


def test():
    with Cluster(template=None, flags=("--node-memory", "3GiB")) as c:
        saw = c.node(CODE)
        if saw["before"] != "hello\n":
            raise Unable(saw)
        holds = saw["after"] == "hello\n" and saw["large"] == "all of it" and saw["cat"] >= saw["wanted"]
        return holds, (
            f"cat gave {saw['cat']} of {saw['wanted']} characters with no error, a later `echo hello` gave {saw['after']!r}, "
            f"and a later `seq 20000` gave {saw['large']}"
        )


main(test)
