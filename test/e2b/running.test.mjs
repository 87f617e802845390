// A sandbox that the SDK calls running makes progress. These tests only watch its actor meanwhile, which sends it no request.
import assert from 'node:assert/strict'
import { describe, it } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { Sandbox } from 'e2b'
import { actorOf, create, detach, eventually, request, routers, run, settles, terminal, torpor, unhurried, via, wakeTimerOf, whenDone } from './rig.mjs'

const isIn = (box, state) => eventually(`the state ${state}`, async () => (await actorOf(box)).state === state)
const monotonic = async (box) => Number(await run(box, 'python3 -c "import time; print(time.monotonic())"'))

describe('a running sandbox', { concurrency: true }, () => {
  it('finishes work that nobody follows, and then sleeps with its clock running', async (t) => {
    const box = await create(t)
    await detach(box, 'for n in $(seq 15); do sleep 1; done; touch done')
    const before = await monotonic(box)
    const began = performance.now()
    await whenDone(box)
    await settles(box)
    await torpor('POST', `actors/${box.sandboxId}/pause?drop=memory`)
    await sleep(3000)
    const passed = (performance.now() - began) / 1000
    assert.ok(await monotonic(box) - before > passed - 1)
  })

  it('works for longer than the limit of its template', async (t) => {
    const box = await create(t, { template: 'brief' })
    await detach(box, 'for n in $(seq 25); do sleep 1; done; touch done')
    await whenDone(box)
  })

  it('sleeps until a timer that is far off, of any kind', async (t) => {
    const kinds = [
      'time.sleep(3000)',
      'signal.alarm(3000); signal.pause()',
      'select.epoll().poll(3000)',
      'libc = ctypes.CDLL(None); fd = libc.timerfd_create(0, 0); libc.timerfd_settime(fd, 0, struct.pack("4q", 0, 0, 3000, 0), None); os.read(fd, 8)',
    ].map((code) => `python3 -c 'import ctypes, os, select, signal, struct, time; ${code}'`)
    await Promise.all([...kinds, 'timeout 3000 sleep infinity'].map(async (command) => {
      const box = await create(t)
      const earliest = Date.now() + 2_999_000
      await detach(box, command)
      await eventually(`a timer for ${command}`, async () => await wakeTimerOf(box) > earliest)
      assert.ok(await wakeTimerOf(box) < Date.now() + 3_001_000)
    }))
  })

  it('is woken for its timer from out of RAM, and its handle goes on', async (t) => {
    const box = await create(t)
    const job = await box.commands.run('sleep 74; echo done', { background: true, ...unhurried })
    // On a swamped machine the timer may be near by the time that the sandbox has settled, and then it stays awake.
    await eventually('sleep', async () => job.stdout || (await actorOf(box)).state === 'asleep')
    await torpor('POST', `actors/${box.sandboxId}/pause?drop=memory`)
    assert.equal((await job.wait()).stdout, 'done\n')
  })

  it('lets a server, a REPL, a terminal and a watch sleep, and wakes their streams from any router', async (t) => {
    const box = await create(t)
    await box.commands.run('python3 -iuq', { background: true, stdin: true, ...unhurried })
    const serve = 'from http.server import *; server = HTTPServer(("", 3000), SimpleHTTPRequestHandler); print("Serving"); server.serve_forever(None)'
    const server = await box.commands.run(`python3 -uc '${serve}'`, { background: true, ...unhurried })
    await eventually('the server', () => server.stdout.includes('Serving'))
    const names = []
    await box.files.watchDir('.', (e) => names.push(e.name), unhurried)
    const term = await terminal(box)
    await settles(box)

    await term.type('touch new; echo $((6*7))\n', await Sandbox.connect(box.sandboxId, via(routers[1])))
    assert.equal((await request('/', { Host: box.getHost(3000) }, routers[2])).status, 200)
    await term.shows('42')
    await eventually('the log and the event', () => server.stderr.includes('GET /') && names.includes('new'))
  })

  it('stays awake for a server that polls, whatever other calls are made, and finishes a command that slept', async (t) => {
    const [alone, called, gated] = await Promise.all([create(t), create(t), create(t)])
    for (const box of [alone, called]) {
      const handle = await box.commands.run('python3 -u -m http.server 3000', { background: true, ...unhurried, timeoutMs: 3_600_000 })
      await eventually('the server', () => handle.stdout.includes('Serving'))
    }
    await called.files.list('.')
    assert.equal((await request('/', { Host: called.getHost(3000) })).status, 200)
    await sleep(3000) // so that those two would be the first to sleep
    const reader = await gated.commands.run('mkfifo gate; cat gate', { background: true, ...unhurried })
    await settles(gated)
    for (const box of [alone, called]) assert.notEqual((await actorOf(box)).state, 'asleep')
    await run(gated, 'echo open > gate')
    assert.equal((await reader.wait()).stdout, 'open\n')
  })

  it('holds no worker while it waits, stands still while it is paused, and goes on at connect', async (t) => {
    const box = await create(t)
    await detach(box, 'until [ -e stop ]; do sleep 1; done; sleep 2; touch done')
    await box.pause()
    const { epoch } = await actorOf(box)
    await eventually('the timer is put off', async () => await wakeTimerOf(box) > Date.now() + 86_400_000)
    const paused = await actorOf(box)
    assert.deepEqual([paused.state, paused.epoch], ['asleep', epoch])
    await Sandbox.connect(box.sandboxId)
    await isIn(box, 'waiting')
    await run(box, 'touch stop')
    await whenDone(box)
  })

  it('stops at a timeout that pauses it', async (t) => {
    const box = await create(t, { lifecycle: { onTimeout: 'pause' } })
    await detach(box, 'while sleep 1; do :; done')
    await box.setTimeout(1000)
    await eventually('the timer is put off', async () => await wakeTimerOf(box) > Date.now() + 86_400_000)
    assert.equal((await actorOf(box)).state, 'asleep')
  })

  it('has forks and clones that go on by themselves', async (t) => {
    const box = await create(t)
    await detach(box, 'for n in $(seq 15); do sleep 1; done; touch done')
    const [[fork], { snapshotId }] = await Promise.all([box.fork({ timeoutMs: 3_600_000, requestTimeoutMs: 0 }), box.createSnapshot({ requestTimeoutMs: 0 })])
    const clone = await Sandbox.create(snapshotId, { timeoutMs: 3_600_000 })
    t.after(() => Promise.all([fork.kill(), clone.kill()]).then(() => Sandbox.deleteSnapshot(snapshotId)))
    await Promise.all([box, fork, clone].map(whenDone))
  })
})
