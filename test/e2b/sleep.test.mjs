import assert from 'node:assert/strict'
import { createHash } from 'node:crypto'
import { describe, it } from 'node:test'
import { Sandbox } from 'e2b'
import { actorOf, create, eventually, move, request, routers, run, terminal, unhurried, via } from './rig.mjs'

describe('sleep', { concurrency: true }, () => {
  it('loses and repeats nothing of a command, a terminal or a watch across moves', async (t) => {
    const box = await create(t)
    await run(box, 'mkdir seen')
    const created = []
    await box.files.watchDir('seen', (e) => e.type === 'create' && created.push(e.name), unhurried)
    const term = await terminal(box)
    await term.type('for ((n=0; ; n++)); do [ -e stop ] && break; echo "<$n>"; : > seen/$n; sleep .02; done; echo total=$n.\n')
    const flood = await box.commands.run('for ((n=1; ; n+=20000)); do seq $n $((n+19999)); [ -e stop ] && break; sleep .05; done; echo $((n+19999)) >&2',
      { background: true, ...unhurried })

    for (let moves = 0; moves < 3; moves++) {
      const [bytes, files] = [flood.stdout.length, created.length]
      await eventually('more output', () => flood.stdout.length > bytes + 500_000 && created.length > files)
      await move(box)
    }
    await run(box, 'touch stop')
    const { stdout, stderr } = await flood.wait()
    const lines = stdout.trimEnd().split('\n')
    assert.deepEqual([lines.length, lines.findIndex((line, i) => line !== String(i + 1))], [Number(stderr), -1])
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
    await move(box) // nobody reads the download yet, so it is cut half way
    await move(box)
    moving = false
    const hash = createHash('sha256')
    for await (const chunk of download) hash.update(chunk)
    assert.equal(hash.digest('hex'), sum)
    const lines = (await Promise.all(sent)).flat()
    assert.deepEqual((await run(box, 'cat log')).split('\n').sort(), lines.sort())
  })

  it('lets a server, a terminal and a watch sleep, and wakes their streams from any router', async (t) => {
    const [box, busy] = await Promise.all([create(t), create(t)])
    await run(busy, 'mkfifo gate')
    const silent = await busy.commands.run('cat gate', { background: true, ...unhurried })
    const server = await box.commands.run('python3 -u -m http.server 3000', { background: true, ...unhurried })
    await eventually('the server', () => server.stdout.includes('Serving'))
    const names = []
    await box.files.watchDir('.', (e) => names.push(e.name), unhurried)
    const term = await terminal(box)
    await eventually('sleep', async () => (await actorOf(box)).state === 'asleep')
    const { state, checkpoint } = await actorOf(busy)
    assert.deepEqual([state, checkpoint], ['running', 0], 'a command that has been silent for longer holds its worker')
    await run(busy, 'echo done > gate')
    assert.equal((await silent.wait()).stdout, 'done\n')

    await term.type('touch new; echo $((6*7))\n', await Sandbox.connect(box.sandboxId, via(routers[1])))
    assert.equal((await request('/', { Host: box.getHost(3000) }, routers[2])).status, 200)
    await term.shows('42')
    await eventually('the log and the event', () => server.stderr.includes('GET /') && names.includes('new'))
  })

  it('keeps a silent command going past the limit of its template', async (t) => {
    assert.equal(await run(await create(t, { template: 'brief' }), 'echo before; sleep 3; echo after'), 'before\nafter')
  })
})
