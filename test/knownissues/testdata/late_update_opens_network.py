"""Once `updateNetwork` has closed a sandbox's network, an earlier call that has already been answered must not open it again.

Ten sandboxes are on node-2, which node-1 cannot reach for 11 s. Through node-1, each is asked to open its network, and gets 504.
Through node-3, each is then closed.
The link comes back. --control has the same cut, but makes the first calls before it. No guest sends anything: only the setting is
read.
"""

from rigs.script import main
from rigs.sdk import Cluster

CODE = r"""
const third = process.env.ROUTERS.split(' ')[2]
const boxes = await Promise.all(Array.from({ length: 10 }, async () => {
  const box = await Sandbox.create('box', { timeoutMs: 600_000, allowInternetAccess: false })
  await rig.torpor('actor', 'resume', box.sandboxId, '--node', 'node-2')
  await (await box.commands.run('while sleep 1; do :; done', { background: true, timeoutMs: 0 })).disconnect()
  return box
}))
const each = (call) => Promise.all(boxes.map(call))
const open = () => each((box) => outcome(box.updateNetwork({ allowInternetAccess: true }, { retries: 0 })))
const countOpen = async () => (await each((box) => box.getInfo())).filter((info) => info.allowInternetAccess).length
let saw
for (let round = 0; round < (control ? 3 : 8) && !saw?.after; round++) {
  await each((box) => box.files.exists('/'))
  await sleep(0.5)
  if (control) await open()
  await rig.cut('node-1', 'node-2')
  console.log('the first calls:', control ? await sleep(10) : [...new Set((await open()).map((text) => text?.slice(0, 60)))])
  await each((box) => Sandbox.updateNetwork(box.sandboxId, { allowInternetAccess: false }, { apiUrl: third }))
  const before = await countOpen()
  await rig.cut('node-1', 'node-2', false)
  await sleep(6)
  saw = { before, after: await countOpen() }
}
finish(saw)
"""


def test():
    with Cluster(nodes=3, flags=["--netns"], template=["--allow-egress", "*"]) as c:
        saw = c.js(CODE)
        return not saw[
            "after"
        ], "{before} of 10 sandboxes had the internet once they had been closed, and {after} had it when the link was back".format(**saw)


main(test)
