// upgrade_test.go starts the cluster. A command's stream lives as long as its router, so each phase uses one that stays up.
import assert from 'node:assert/strict'
import { it } from 'node:test'
import { Sandbox } from 'e2b'
import { actorOf, eventually, routers, run, template, torpor, unhurried, via } from './rig.mjs'

const count = 'i=0; until [ -e stop ]; do i=$((i+1)); echo $i; sleep 0.1; done; rm stop; echo "end $i"'
const patient = { requestTimeoutMs: unhurried.requestTimeoutMs }

async function create(router) {
  const box = await Sandbox.create({ template, timeoutMs: 3_600_000, ...patient, ...via(router) })
  await run(box, 'true')
  return box
}

async function install(machine, release) {
  const res = await fetch(`${process.env.INSTALL}/${machine}/${release}`, { method: 'POST' })
  assert.equal(res.status, 200, await res.text())
}

// during has each sandbox run a long command, and one short command after another, until steps has returned.
// The sandboxes begin on the given nodes.
async function during(router, boxes, nodes, steps) {
  let over = false
  const works = await Promise.all(boxes.map(async ({ sandboxId }, i) => {
    const box = await Sandbox.connect(sandboxId, { ...patient, ...via(router) })
    const moved = await torpor('POST', `actors/${sandboxId}/resume?node=node-${nodes[i]}`, { router })
    assert.equal(moved.status, 200)
    const long = await box.commands.run(count, { background: true, ...unhurried })
    await eventually('its start', () => long.stdout)
    return async () => {
      for (let n = 0; !over; n++) assert.equal(await run(box, `sleep 0.5; echo ${n}`), `${n}`)
      await run(box, 'touch stop')
      const lines = (await long.wait()).stdout.trim().split('\n')
      assert.equal(lines.pop(), `end ${lines.length}`)
      assert.deepEqual(lines, lines.map((_, at) => `${at + 1}`))
    }
  }))
  await Promise.all([...works.map((work) => work()), steps().finally(() => { over = true })])
}

it('keeps long commands whole through an upgrade, an undo and the switch of format', async () => {
  const boxes = [await create(routers[0]), await create(routers[0])]
  await during(routers[0], boxes, [2, 3], async () => {
    await install(2, 'next')
    await install(3, 'next')
  })
  await during(routers[2], boxes, [2, 1], async () => {
    await install(2, 'old')
    await install(1, 'next')
    await install(2, 'next')
    await install(4, 'next')
    assert.equal((await torpor('POST', 'upgrade/finish')).status, 200)
  })
  for (const box of boxes) assert.equal((await actorOf(box)).rollbacks, 0)
})
