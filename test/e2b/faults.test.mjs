import assert from 'node:assert/strict'
import { describe, it } from 'node:test'
import { Sandbox } from 'e2b'
import { actorOf, admitted, create, eventually, routers, run, template, torpor, unhurried, via } from './rig.mjs'

// The SDK's router is the first node's, so the others may die.
async function placed(t, node, options) {
  const box = await create(t, options)
  await run(box, 'echo saved > note')
  await torpor('POST', `actors/${box.sandboxId}/pause`)
  assert.equal((await torpor('POST', `actors/${box.sandboxId}/resume?node=${node}`)).status, 200)
  await run(box, 'echo unsaved > note')
  return box
}

describe('faults', () => {
  it('never hides a crash, and keeps what was saved', async (t) => {
    const streaming = await placed(t, 'node-2', { envs: { KEPT: 'yes' } })
    const command = await streaming.commands.run('echo begun; sleep infinity', { background: true, ...unhurried })
    const quiet = await placed(t, 'node-2')
    const hold = await quiet.commands.run('sleep infinity', { background: true, ...unhurried })
    const doomed = await Sandbox.create(template, { timeoutMs: 3_600_000, ...via(routers[1]) })
    await doomed.setTimeout(3000)
    // Its handle goes through the router that dies, so nobody is told of the crash.
    const lost = await (await Sandbox.connect(quiet.sandboxId, via(routers[1]))).commands.connect(hold.pid, unhurried)
    await hold.disconnect()

    assert.equal((await fetch(`${process.env.RESTART}/node-2`, { method: 'POST' })).status, 200)
    await assert.rejects(command.wait(), /data_loss.*rolled back/)
    assert.equal(await run(streaming, 'echo $KEPT $(cat note)'), 'yes saved')

    await assert.rejects(lost.wait())
    await assert.rejects(admitted(() => quiet.files.read('note')), /410.*rolled back/)
    assert.equal(await quiet.files.read('note'), 'saved\n')
    await eventually('the timeout', async () => (await actorOf(doomed)).status === 404)
  })

  it('refuses a command in the stream when no worker is free', async (t) => {
    const { nodes } = await torpor('GET', 'nodes')
    const late = await Sandbox.create(template, { timeoutMs: 3_600_000 })
    t.after(() => late.kill())
    await Promise.all(nodes.flatMap((node) => Array.from({ length: node.workers }, async () => {
      const box = await create(t)
      await admitted(() => box.commands.run('sleep infinity', { background: true, ...unhurried }))
    })))
    await Promise.all([
      assert.rejects(late.commands.run('touch ran', unhurried), { name: 'RateLimitError', message: /resource_exhausted/ }),
      assert.rejects(late.files.list('.'), { name: 'RateLimitError' }),
      assert.rejects(late.files.read('ran'), { name: 'RateLimitError' }),
    ])
  })
})
