import assert from 'node:assert/strict'
import { describe, it } from 'node:test'
import { Sandbox } from 'e2b'
import { wait } from './patient.mjs'
import { actorOf, create, detach, eventually, flood, routers, run, settles, template, torpor, unhurried, via } from './rig.mjs'

// atWork has a sandbox busy on node-2, with a change that is not saved. The handle goes through a router of the caller's choice.
async function atWork(box, router) {
  const through = await Sandbox.connect(box.sandboxId, { ...via(router), requestTimeoutMs: unhurried.requestTimeoutMs })
  let handle
  await eventually('work on node-2', async () => {
    await handle?.kill()
    await run(box, 'echo saved > note')
    await torpor('POST', `actors/${box.sandboxId}/pause`)
    await torpor('POST', `actors/${box.sandboxId}/resume?node=node-2`)
    handle = await through.commands.run('echo unsaved > note; echo begun; sleep infinity', { background: true, ...unhurried })
    await eventually('its start', () => handle.stdout)
    return (await actorOf(box)).node === 'node-2'
  })
  return handle
}

describe('faults', () => {
  it('never hides a crash, and keeps what was saved', async (t) => {
    const [told, untold, doomed] = await Promise.all([create(t, { envs: { KEPT: 'yes' } }), create(t), create(t, via(routers[1]))])
    // The second handle dies with its router, which is node-2's.
    const [command, lost] = await Promise.all([atWork(told, routers[0]), atWork(untold, routers[1])])
    await doomed.setTimeout(3000)

    assert.equal((await fetch(`${process.env.RESTART}/node-2`, { method: 'POST' })).status, 200)
    await assert.rejects(command.wait(), /data_loss.*rolled back/)
    await assert.rejects(run(told, 'echo ran > note'), /data_loss.*rolled back/, 'nobody need have waited for that handle')
    assert.equal(await run(told, 'echo $KEPT $(cat note)'), 'yes saved')

    await assert.rejects(lost.wait())
    await assert.rejects(untold.files.read('note'), /410.*rolled back/)
    assert.equal(await untold.files.read('note'), 'saved\n')
    await eventually('the timeout', async () => (await actorOf(doomed)).status === 404)
  })

  it('gives a new handle what a command printed after its router had died', async (t) => {
    const box = await create(t)
    await eventually('node-1', async () => (await torpor('POST', `actors/${box.sandboxId}/resume?node=node-1`)).status === 200)
    const through = await Sandbox.connect(box.sandboxId, { ...via(routers[1]), requestTimeoutMs: unhurried.requestTimeoutMs })
    const lost = await through.commands.run('echo before; until [ -e go ]; do sleep .1; done; echo meanwhile', { background: true, ...unhurried })
    await eventually('its start', () => lost.stdout)
    assert.equal((await fetch(`${process.env.RESTART}/node-2`, { method: 'POST' })).status, 200)
    await assert.rejects(lost.wait())
    await run(box, `touch go; while kill -0 ${lost.pid}; do sleep .1; done`)
    const again = await box.commands.connect(lost.pid, unhurried)
    assert.equal((await again.wait()).stdout, 'meanwhile\n')
  })

  it('keeps its variables through a crash that comes at once', async (t) => {
    for (const KEPT of ['few', 'many'.repeat(5000)]) {
      const box = await create(t, { envs: { KEPT } })
      let begun = false // if the crash is quicker than the handle, the start itself is told
      await assert.rejects(box.commands.run('kill -ABRT 1; sleep infinity', { user: 'root', background: true, ...unhurried }).then((handle) => {
        begun = true
        return handle.wait()
      }), /data_loss/)
      if (begun) await assert.rejects(run(box, 'true'), /data_loss/)
      assert.equal(await run(box, 'echo $KEPT'), KEPT)
    }
  })

  it('carries a command through a drain', async (t) => {
    const box = await create(t)
    const counting = await flood(box)
    const silent = await box.commands.run('until [ -e stop ]; do sleep .1; done; echo done', { background: true, ...unhurried })
    await counting.more()
    const { node } = await actorOf(box)
    t.after(() => torpor('DELETE', `nodes/${node}/drain`))
    await torpor('POST', `nodes/${node}/drain?streams=1s`)
    await eventually('another node', async () => ![node, ''].includes((await actorOf(box)).node))
    await counting.more()
    await counting.end()
    assert.equal((await silent.wait()).stdout, 'done\n')
  })

  it('goes on with no request after a drain and a crash, and spares a sandbox that has nothing to wait for', async (t) => {
    const [idle, box] = await Promise.all([create(t), create(t)])
    const moveToNode2 = (b) => eventually('a move', async () => (await torpor('POST', `actors/${b.sandboxId}/resume?node=node-2`)).status === 200)
    const waitsWith = (what, holds) => eventually(what, async () => {
      const actor = await actorOf(box)
      return actor.state === 'waiting' && holds(actor)
    })
    await moveToNode2(idle)
    await detach(box, 'while touch tick; do sleep 1; done')
    await settles(idle)

    await moveToNode2(box)
    await torpor('POST', 'nodes/node-2/drain')
    await waitsWith('another node', ({ node }) => node !== 'node-2')
    await torpor('DELETE', 'nodes/node-2/drain')

    await moveToNode2(box)
    await waitsWith('node-2', ({ node }) => node === 'node-2')
    assert.equal((await fetch(`${process.env.RESTART}/node-2`, { method: 'POST' })).status, 200)
    const crashed = Date.now() / 1000
    await waitsWith('a rollback', ({ rollbacks }) => rollbacks === 1)
    await assert.rejects(run(box, 'true'), /data_loss/)
    await eventually('a tick', async () => Number(await run(box, 'stat -c %.3Y tick')) > crashed)
    assert.equal(await run(idle, 'echo unharmed'), 'unharmed')
  })

  it('refuses a command in the stream when no worker is free', async (t) => {
    const { nodes } = await torpor('GET', 'nodes')
    const late = await Sandbox.create(template, { timeoutMs: 3_600_000 })
    t.after(() => late.kill())
    // Guests take turns, so none can keep a worker from another for long. A drained node gives its workers to nobody.
    for (const { name } of nodes) {
      t.after(() => torpor('DELETE', `nodes/${name}/drain`))
      assert.ok((await torpor('POST', `nodes/${name}/drain?force=true`)).status < 300)
    }
    wait.text = '500ms'
    await Promise.all([
      assert.rejects(late.commands.run('touch ran', unhurried), { name: 'RateLimitError', message: /resource_exhausted/ }),
      assert.rejects(late.files.list('.'), { name: 'RateLimitError' }),
      assert.rejects(late.files.read('ran'), { name: 'RateLimitError' }),
    ]).finally(() => { wait.text = '4m' })
  })
})
