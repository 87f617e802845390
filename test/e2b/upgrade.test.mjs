// upgrade_test.go starts the cluster. Four sandboxes are called through a lone router, under which all the machines restart, and which is replaced too.
// Two are called through a node's own router. A stream lives only as long as that, so each of their phases uses one that stays up.
import assert from 'node:assert/strict'
import { it } from 'node:test'
import { Sandbox, Template } from 'e2b'
import { actorOf, eventually, routers, run, template, torpor, unhurried, via } from './rig.mjs'

const count = 'i=0; until [ -e stop ]; do i=$((i+1)); echo $i; sleep 0.1; done; rm stop; echo "end $i"'
const patient = { requestTimeoutMs: unhurried.requestTimeoutMs }
const nodeRouters = process.env.NODE_ROUTERS.split(' ')

async function install(machine, release) {
  const res = await fetch(`${process.env.INSTALL}/${machine}/${release}`, { method: 'POST' })
  assert.equal(res.status, 200, await res.text())
}

// during has each sandbox run a long command, and one short command after another, until steps has returned.
// The sandboxes begin on the given nodes. It returns how long each short command took.
async function during(router, boxes, nodes, steps) {
  let over = false
  const times = []
  const works = await Promise.all(boxes.map(async ({ sandboxId }, i) => {
    const box = await Sandbox.connect(sandboxId, { ...patient, ...via(router) })
    const moved = await torpor('POST', `actors/${sandboxId}/resume?node=node-${nodes[i]}`, { router })
    assert.equal(moved.status, 200)
    const long = await box.commands.run(count, { background: true, ...unhurried })
    await eventually('its start', () => long.stdout)
    return async () => {
      for (let n = 0; !over; n++) {
        const began = performance.now()
        assert.equal(await run(box, `sleep 0.5; echo ${n}`), `${n}`)
        times.push(Math.round(performance.now() - began))
      }
      await run(box, 'touch stop')
      const lines = (await long.wait()).stdout.trim().split('\n')
      assert.equal(lines.pop(), `end ${lines.length}`)
      assert.deepEqual(lines, lines.map((_, at) => `${at + 1}`))
    }
  }))
  await Promise.all([...works.map((work) => work()), steps().finally(() => { over = true })])
  return times.sort((a, b) => a - b)
}

it('keeps long commands whole through an upgrade, an undo and the switch of format', async (t) => {
  await Template.build(Template().fromTemplate(template).runCmd('true'), 'built', patient)
  const boxes = []
  for (let i = 0; i < 6; i++) boxes.push(await Sandbox.create({ template: 'built', timeoutMs: 3_600_000, ...patient }))
  const throughNode = (n, nodes, steps) => during(nodeRouters[n - 1], boxes.slice(4), nodes, steps)
  const throughLoneRouter = async (steps) => {
    const ms = await during(routers[0], boxes.slice(0, 4), [1, 2, 3, 4], steps)
    t.diagnostic(`${ms.length} commands of 500 ms: median ${ms[ms.length >> 1]} ms, slowest ${ms.at(-1)} ms`)
  }
  await throughLoneRouter(async () => {
    await throughNode(1, [2, 3], async () => {
      await install(2, 'next')
      await install('router', 'next')
      await install(3, 'next')
    })
    await throughNode(3, [2, 1], async () => {
      await install(2, 'old')
      await install(1, 'next')
      await install(2, 'next')
      await install(4, 'next')
    })
    assert.notEqual((await torpor('POST', 'upgrade/finish')).status, 200, "the old router's streams would be cut")
  })
  // A long command on a connection that the old process has kept would keep it from ending.
  await eventually("the old router's end", async () => {
    const { members } = await torpor('GET', 'members')
    return members.filter(({ role }) => role === 'router').length === 1
  })
  await throughLoneRouter(() => throughNode(3, [2, 1], async () => assert.equal((await torpor('POST', 'upgrade/finish')).status, 200)))
  for (const box of boxes) assert.equal((await actorOf(box)).rollbacks, 0)
})
