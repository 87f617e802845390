import assert from 'node:assert/strict'
import { randomUUID } from 'node:crypto'
import { describe, it } from 'node:test'
import { Sandbox, Template, Volume } from 'e2b'
import { actorOf, all, create, eventually, routers, run, template, torpor, unhurried, via } from './rig.mjs'

const ids = (items) => items.map((item) => item.sandboxId)
const gone = { name: 'SandboxNotFoundError' }

describe('sandboxes', { concurrency: 3 }, () => {
  it('is an actor, which any router connects to, until it is killed', async (t) => {
    const box = await create(t, { template: undefined, metadata: { user: 'ann' }, envs: { SECRET: process.env.CANARY } })
    const info = await box.getInfo()
    assert.deepEqual([info.templateId, info.state, info.metadata, info.endAt - info.startedAt], ['base', 'running', { user: 'ann' }, 3_600_000])
    assert.equal((await actorOf(box)).template, 'base')

    const again = await Sandbox.connect(box.sandboxId, via(routers[2]))
    assert.equal(await run(again, 'echo $SECRET $(whoami)'), `${process.env.CANARY} user`)
    assert.deepEqual((await box.getInfo()).endAt, info.endAt, 'connect only ever puts the end off')

    assert.deepEqual([await box.isRunning(), await box.kill(), await box.kill(), await box.isRunning()], [true, true, false, false])
    for (const call of [() => box.getInfo(), () => box.connect(), () => box.commands.run('true'), () => box.setTimeout(1000), () => box.pause()]) {
      await assert.rejects(call, gone)
    }
    await assert.rejects(box.files.exists('/'), /no sandbox/, 'a dead sandbox is not a missing file')
    await assert.rejects(box.files.read('/etc/passwd'), { name: 'TimeoutError' })
  })

  it('lists by metadata, state, template and time, in pages and either order', async (t) => {
    const batch = `${randomUUID()} &=%+ü`
    const boxes = []
    for (let n = 0; n < 5; n++) {
      boxes.push(await Sandbox.create(template, { timeoutMs: 3_600_000, metadata: { 'a batch': batch, odd: String(n % 2) } }))
      t.after(() => boxes[n].kill())
    }
    const list = async (query, options) => ids(await all(Sandbox.list({ limit: 2, ...options, query: { ...query, metadata: { 'a batch': batch, ...query?.metadata } } })))
    assert.deepEqual(await list(), ids(boxes).reverse())
    assert.deepEqual(await list({ template }, { order: 'asc' }), ids(boxes))
    assert.deepEqual(await list({ template: 'other' }), [])
    assert.deepEqual(await list({ metadata: { odd: '1' } }), ids([boxes[3], boxes[1]]))
    assert.deepEqual(await list({ startedAfter: new Date(Date.now() + 3_600_000) }), [])
    assert.equal((await Sandbox.list({ limit: 2 }).nextItems()).length, 2)

    await boxes[2].pause()
    assert.deepEqual(await list({ state: ['paused'] }), ids([boxes[2]]))
    await torpor('DELETE', `actors/${boxes[0].sandboxId}`)
    assert.deepEqual(await list({ state: ['running'] }), ids([boxes[4], boxes[3], boxes[1]]))
  })

  it('pauses when its user says so, and never seems to when Torpor does', async (t) => {
    const box = await create(t)
    const server = await box.commands.run('sleep infinity', { background: true, ...unhurried })
    assert.deepEqual([await box.pause(), await box.pause(), await box.isRunning(), (await box.getInfo()).state], [true, false, false, 'paused'])
    await assert.rejects(server.wait(), /is paused/)
    await assert.rejects(box.commands.run('true'), gone)
    assert.equal((await actorOf(box)).state, 'asleep')

    await box.connect()
    assert.equal(await run(box, `cat /proc/${server.pid}/comm`), 'sleep')
    assert.equal((await torpor('POST', `actors/${box.sandboxId}/pause?drop=true`)).status, 200)
    assert.deepEqual([await box.isRunning(), (await box.getInfo()).state, (await actorOf(box)).state], [true, 'running', 'asleep'])
    assert.equal(await run(box, `cat /proc/${server.pid}/comm`), 'sleep')
  })

  it('is killed or paused at its timeout', async (t) => {
    const [killed, kept, resuming] = await Promise.all([
      create(t), create(t, { lifecycle: { onTimeout: 'pause' } }), create(t, { lifecycle: { onTimeout: 'pause', autoResume: true } }),
    ])
    await run(kept, 'echo kept > note')
    await Promise.all([killed, kept, resuming].map((box) => box.setTimeout(1000)))
    await eventually('the kill', async () => (await actorOf(killed)).status === 404)
    await assert.rejects(killed.getInfo(), gone)

    for (const box of [kept, resuming]) await eventually('the pause', async () => (await box.getInfo()).state === 'paused')
    await assert.rejects(kept.commands.run('true'), gone)
    assert.equal(await run(await kept.connect(), 'cat note'), 'kept')
    assert.equal(await run(resuming, 'echo back'), 'back')
    assert.equal((await resuming.getInfo()).state, 'running')
  })

  it('forks, and makes snapshots, with its processes', async (t) => {
    const box = await create(t, { envs: { WHO: 'source' }, metadata: { tree: randomUUID() } })
    const repl = await box.commands.run('n=0; while read; do n=$((n+1)); echo $n > count; done', { background: true, stdin: true, ...unhurried })
    const count = async (b, want) => {
      await b.commands.sendStdin(repl.pid, '\n')
      await eventually(`a count of ${want}`, async () => (await run(b, 'cat count || true')) === String(want))
    }
    await count(box, 1)
    const forks = await box.fork({ count: 2, timeoutMs: 3_600_000 })
    const { snapshotId } = await box.createSnapshot()
    const named = await box.createSnapshot({ name: 'second' })
    await assert.rejects(box.createSnapshot({ name: 'second' }), /cannot be replaced/)
    await count(box, 2)
    await box.kill()

    const clone = await create(t, { template: snapshotId })
    for (const b of [...forks, clone]) {
      await count(b, 2)
      assert.equal(await run(b, 'echo $WHO'), 'source')
    }
    assert.deepEqual(Object.keys((await forks[0].getInfo()).metadata), ['tree'])
    assert.deepEqual((await all(box.listSnapshots({ limit: 1 }))).map((s) => s.snapshotId), [snapshotId, named.snapshotId].sort())
    await assert.rejects(Sandbox.deleteSnapshot(snapshotId), /in use/)
    await Promise.all([...forks, clone].map((b) => b.kill()))
    assert.deepEqual([await Sandbox.deleteSnapshot(snapshotId), await Sandbox.deleteSnapshot(snapshotId)], [true, false])
    await assert.rejects(Sandbox.deleteSnapshot(template), /not built by the SDK/)
  })

  it('keeps a token to its prefix, and an access token to its sandbox and its key', async (t) => {
    const issued = await torpor('POST', 'tokens', { body: { prefix: 'acme-' } })
    const acme = { apiKey: issued.token }
    const [mine, theirs] = await Promise.all([create(t, acme), create(t)])
    assert.match(mine.sandboxId, /^acme-/)
    assert.deepEqual(ids(await all(Sandbox.list(acme))), [mine.sandboxId])
    for (const call of ['connect', 'getInfo', 'kill', 'pause', 'fork', 'createSnapshot']) {
      await assert.rejects(Sandbox[call](theirs.sandboxId, acme), /403/, call)
    }
    const { snapshotId } = await theirs.createSnapshot()
    await assert.rejects(Sandbox.create(snapshotId, acme), /403/)
    await assert.rejects(Sandbox.deleteSnapshot(snapshotId, acme), /403/)
    await assert.rejects(mine.createSnapshot({ name: 'squatter' }), /403/)
    assert.deepEqual(await all(Sandbox.listSnapshots(acme)), [])

    const forged = new Sandbox({ sandboxId: theirs.sandboxId, envdVersion: '0.6.4', envdAccessToken: mine.envdAccessToken })
    await assert.rejects(forged.commands.run('true'), /permission_denied/)
    await assert.rejects(forged.files.read('/etc/passwd'), /403/)
    await assert.rejects(Sandbox.create({ apiKey: mine.envdAccessToken }), /403/)
    await assert.rejects(Sandbox.create({ apiKey: 'wrong' }), { name: 'AuthenticationError' })

    const url = await mine.downloadUrl('/etc/passwd')
    const open = await mine.commands.run('sleep infinity', { background: true, ...unhurried })
    await torpor('DELETE', `tokens/${issued.id}`)
    await assert.rejects(open.wait(), { name: 'AuthenticationError' })
    await assert.rejects(mine.commands.run('true'), { name: 'AuthenticationError' })
    assert.equal((await fetch(url)).status, 401)
  })

  it('refuses what it does not support', async (t) => {
    for (const options of [
      { allowInternetAccess: true }, { network: { allowOut: ['example.com'] } }, { network: { egressProxy: { address: 'proxy:1080' } } },
      { network: { httpsPorts: [443] } },
      { iam: { tokens: { a: { audience: 'x', tokenType: 'JWT-SVID' } } } }, { volumeMounts: { '/data': 'v' } }, { mcp: {} },
    ]) await assert.rejects(Sandbox.create(template, options), /501/, JSON.stringify(options))
    await assert.rejects(Sandbox.create('nothing'), /no template "nothing"/)

    const box = await Sandbox.create(template, { allowInternetAccess: false, timeoutMs: 3_600_000 }) // which is so
    t.after(() => box.kill())
    for (const call of [
      () => box.updateNetwork({ allowInternetAccess: true }),
      () => Volume.list(), () => Template.build(Template().fromGCPRegistry('a', { serviceAccountJSON: {} }), 'a'),
    ]) await assert.rejects(call, /501/, String(call))
  })
})
