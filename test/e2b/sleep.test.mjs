import assert from 'node:assert/strict'
import { createHash } from 'node:crypto'
import { describe, it } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { actorOf, create, eventually, flood, move, run, terminal, torpor, unhurried } from './rig.mjs'

// listeningJob looks just like a server that nobody calls, until it ends. A sleep of the sandbox does not shorten its wait.
const listeningJob = (seconds) => `python3 -uc "
import socket, time
server = socket.create_server(('', 3000))
print('listening')
for _ in range(${seconds} * 2): time.sleep(.5)
print('done')"`

// whileEvicting drops a sandbox from RAM whenever it falls asleep, until work has ended.
async function whileEvicting(box, work) {
  let ended = false
  let evictedEpoch = 0
  work.then(() => { ended = true }, () => { ended = true })
  await eventually('the end of the work', async () => {
    const { state, epoch } = await actorOf(box)
    if (state === 'asleep' && epoch !== evictedEpoch) {
      await torpor('POST', `actors/${box.sandboxId}/pause?drop=memory`)
      evictedEpoch = (await actorOf(box)).epoch
    }
    return ended
  })
  await work
}

describe('sleep', { concurrency: true }, () => {
  it('loses and repeats nothing of a command, a terminal or a watch across moves', async (t) => {
    const box = await create(t)
    await run(box, 'mkdir seen')
    const created = []
    await box.files.watchDir('seen', (e) => e.type === 'create' && created.push(e.name), unhurried)
    const term = await terminal(box)
    await term.type('for ((n=0; ; n++)); do [ -e stop ] && break; echo "<$n>"; : > seen/$n; sleep .02; done; echo total=$n.\n')
    const counting = await flood(box)
    const reader = await box.commands.run('until [ -e stop ]; do sleep .1; done; wc -c', { background: true, stdin: true, ...unhurried })
    const input = reader.sendStdin('x'.repeat(1 << 20), { requestTimeoutMs: 0 }) // more than a pipe holds, so its answer is cut too

    for (let moves = 0; moves < 3; moves++) {
      await counting.more()
      await move(box)
    }
    await counting.end()
    await input
    await reader.closeStdin()
    assert.equal((await reader.wait()).stdout, `${1 << 20}\n`)
    await eventually('the total', () => /total=\d+\./.test(term.screen))
    const want = Array.from({ length: /total=(\d+)/.exec(term.screen)[1] }, (_, n) => String(n))
    assert.deepEqual([...term.screen.matchAll(/<(\d+)>/g)].map((m) => m[1]), want)
    await eventually('the last event', () => created.includes(want.at(-1)))
    assert.deepEqual(created, want)
  })

  it('runs each call once, and finishes a download, across moves', async (t) => {
    const box = await create(t)
    const sum = await run(box, 'seq 6000000 | tee large | sha256sum | cut -c-64')
    const download = await box.files.read('large', { format: 'stream', streamIdleTimeoutMs: 0 })
    let moving = true
    const sent = Array.from({ length: 3 }, async (_, caller) => {
      const lines = []
      for (let n = 0; moving; n++) lines.push(await run(box, `echo ${caller}-${n} | tee -a log`))
      return lines
    })
    const moves = move(box).then(() => move(box)).finally(() => { moving = false })
    const hash = createHash('sha256')
    for await (const chunk of download) {
      hash.update(chunk)
      if (moving) await sleep(100) // so that it is cut half way
    }
    await moves
    assert.equal(hash.digest('hex'), sum)
    const lines = (await Promise.all(sent)).flat()
    assert.deepEqual((await run(box, 'cat log')).split('\n').sort(), lines.sort())
  })

  it('finishes a silent job that listens on a port, though another call is made meanwhile', async (t) => {
    const box = await create(t)
    const job = await box.commands.run(listeningJob(55), { background: true, ...unhurried, timeoutMs: 180_000 })
    await eventually('its start', () => job.stdout)
    await box.files.list('.')
    await whileEvicting(box, job.wait())
    assert.equal(job.stdout, 'listening\ndone\n')
  })

  it('finishes a silent job that listens on a port and has no timeout, though it is evicted at each sleep', async (t) => {
    const box = await create(t)
    const job = await box.commands.run(listeningJob(30), { background: true, ...unhurried })
    await whileEvicting(box, job.wait())
    assert.equal(job.stdout, 'listening\ndone\n')
  })

  it('carries a silent command through many quick pauses', async (t) => {
    const box = await create(t)
    const silent = await box.commands.run('until [ -e stop ]; do sleep .1; done; echo done', { background: true, ...unhurried })
    let failed = false
    silent.wait().catch(() => { failed = true })
    for (let pauses = 0; pauses < 8; pauses++) {
      await eventually('the resumed stream', async () => failed || (await actorOf(box)).state !== 'asleep')
      await torpor('POST', `actors/${box.sandboxId}/pause`, { wait: '200ms' })
    }
    await run(box, 'touch stop')
    assert.equal((await silent.wait()).stdout, 'done\n')
  })

  it('keeps a silent command going past the limit of its template', async (t) => {
    assert.equal(await run(await create(t, { template: 'brief' }), 'echo before; sleep 13; echo after'), 'before\nafter')
  })
})
