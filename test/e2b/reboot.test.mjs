import assert from 'node:assert/strict'
import { describe, it } from 'node:test'
import { Sandbox } from 'e2b'
import { actorOf, create, eventually, patience, run, torpor, unhurried } from './rig.mjs'

const slow = { requestTimeoutMs: patience }

// busy returns a sandbox with a variable, a file that no checkpoint holds, and a process.
async function busy(t, options) {
  const box = await create(t, { envs: { COLOUR: 'teal' }, ...options })
  await box.commands.run('sleep infinity', { background: true, ...unhurried })
  await box.files.write('note', 'kept')
  return box
}

// expect checks that no call fails, that the variable and the file are there, and how many commands still run.
async function expect(box, processes) {
  assert.equal(await run(box, 'echo $COLOUR $(cat note)'), 'teal kept')
  assert.equal((await box.commands.list()).length, processes)
}

describe('a reboot', { concurrency: true }, () => {
  it('follows a pause that keeps no memory', async (t) => {
    const box = await busy(t)
    for (let rollbacks = 1; rollbacks <= 2; rollbacks++) {
      assert.equal(await box.pause({ keepMemory: false, ...slow }), true)
      const { state, build, rollbacks: counted } = await actorOf(box)
      assert.deepEqual([(await box.getInfo()).state, state, build, counted], ['paused', 'asleep', undefined, rollbacks])
      await expect(await box.connect(slow), 0)
      await box.commands.run('sleep infinity', { background: true, ...unhurried })
    }
  })

  it('is what onResume asks of a paused sandbox, and not of a running one', async (t) => {
    const box = await busy(t)
    await expect(await box.connect({ onResume: 'reboot', ...slow }), 1)
    await box.pause(slow)
    await expect(await box.connect({ onResume: 'restore', ...slow }), 1)
    await box.pause(slow)
    await expect(await Sandbox.connect(box.sandboxId, { onResume: 'reboot', ...slow }), 0)
  })

  it('follows a timeout that keeps no memory', async (t) => {
    const box = await busy(t, { lifecycle: { onTimeout: { action: 'pause', keepMemory: false } } })
    await box.pause(slow) // this one keeps it
    await expect(await box.connect(slow), 1)
    await box.setTimeout(1000)
    await eventually('its timeout', async () => (await box.getInfo()).state === 'paused')
    await expect(await box.connect(slow), 0)
  })

  it('keeps the variables of a fork', async (t) => {
    const [fork] = await (await busy(t)).fork(slow)
    t.after(() => fork.kill())
    await fork.pause({ keepMemory: false, ...slow })
    await expect(await fork.connect(slow), 0)
  })

  it('is reported once if it came through the other API', async (t) => {
    const box = await busy(t)
    assert.equal((await torpor('POST', `actors/${box.sandboxId}/reboot`)).status, 200)
    await assert.rejects(run(box, 'true'), /rebooted/)
    await expect(box, 0)
  })
})
