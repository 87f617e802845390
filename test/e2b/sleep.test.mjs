import assert from 'node:assert/strict'
import { createHash } from 'node:crypto'
import { describe, it } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { Sandbox } from 'e2b'
import { actorOf, create, eventually, flood, move, request, routers, run, terminal, unhurried, via } from './rig.mjs'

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

  it('lets a server, a REPL, a terminal and a watch sleep, and wakes their streams from any router', async (t) => {
    const busy = await Promise.all(['mkfifo gate; cat gate', 'python3 -m http.server >/dev/null 2>&1 & sleep infinity'].map(async (command) => {
      const b = await create(t)
      await b.commands.run(command, { background: true, ...unhurried })
      return b
    }))
    const box = await create(t)
    await box.commands.run('python3 -iuq', { background: true, stdin: true, ...unhurried })
    const server = await box.commands.run('python3 -u -m http.server 3000', { background: true, ...unhurried })
    await eventually('the server', () => server.stdout.includes('Serving'))
    const names = []
    await box.files.watchDir('.', (e) => names.push(e.name), unhurried)
    const term = await terminal(box)
    await eventually('sleep', async () => (await actorOf(box)).state === 'asleep')
    for (const b of busy) assert.equal((await actorOf(b)).state, 'running', 'a command that has been silent for longer holds its worker')

    await term.type('touch new; echo $((6*7))\n', await Sandbox.connect(box.sandboxId, via(routers[1])))
    assert.equal((await request('/', { Host: box.getHost(3000) }, routers[2])).status, 200)
    await term.shows('42')
    await eventually('the log and the event', () => server.stderr.includes('GET /') && names.includes('new'))
  })

  it('keeps a command that listens awake while its client may be waiting for it', async (t) => {
    const [awaited, called] = await Promise.all([create(t), create(t)])
    for (const box of [awaited, called]) {
      const handle = await box.commands.run('python3 -u -m http.server 3000', { background: true, ...unhurried, timeoutMs: 3_600_000 })
      await eventually('the server', () => handle.stdout.includes('Serving'))
    }
    await sleep(3000) // so that the first would be the first to sleep
    assert.equal((await request('/', { Host: called.getHost(3000) })).status, 200)
    await eventually('sleep', async () => (await actorOf(called)).state === 'asleep')
    assert.equal((await actorOf(awaited)).state, 'running')
  })

  it('keeps a silent command going past the limit of its template', async (t) => {
    assert.equal(await run(await create(t, { template: 'brief' }), 'echo before; sleep 13; echo after'), 'before\nafter')
  })
})
