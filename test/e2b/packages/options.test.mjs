import assert from 'node:assert/strict'
import { describe, it } from 'node:test'
import { ALL_TRAFFIC, Sandbox } from 'e2b'
import { actorOf, all, create, move, patience, run, torpor } from '../rig.mjs'

const slow = { requestTimeoutMs: patience }
const lasting = { timeoutMs: 3_600_000, ...slow }
const keyFor = async (scope) => (await torpor('POST', 'tokens', { body: scope })).token

// A guest finds the node's loopback at the node's own address.
const servers = { named: process.env.NAMED, numbered: process.env.NUMBERED }
const attempt = ([name, at]) => `curl -s ${at.replace(/.*:/, '169.254.7.1:')} && printf '${name} '; `
const reached = (box) => run(box, Object.entries(servers).map(attempt).join('') + 'true')

describe('a sandbox', { concurrency: true }, () => {
  it("has the network that its owner asks for, within its template's", async () => {
    const own = { ...lasting, apiKey: await keyFor({ prefix: 'own-' }) }
    const box = await Sandbox.create({ ...own, allowInternetAccess: false })
    assert.equal(await reached(box), '')
    assert.equal((await box.getInfo()).allowInternetAccess, false)
    for (const [network, want] of [
      [{}, 'named numbered'],
      [{ denyOut: ['127.0.0.2', '::/0'] }, 'named'],
      [{ denyOut: ['127.0.0.1/31'] }, 'numbered'],
      [{ allowInternetAccess: false, allowOut: ['127.0.0.2/32'] }, 'numbered'],
      [{ denyOut: [ALL_TRAFFIC], allowOut: ['localhost'] }, 'named'],
    ]) {
      await box.updateNetwork(network, slow)
      assert.equal(await reached(box), want, JSON.stringify(network))
    }
    await assert.rejects(box.updateNetwork({ denyOut: ['example.test'] }), /400.*denyOut takes addresses/)
    await assert.rejects(box.updateNetwork({ allowOut: ['https://example.test'] }), /400.*allowOut takes/)
    const { network } = await box.getInfo()
    assert.deepEqual([network.allowOut, network.denyOut], [['localhost'], [ALL_TRAFFIC]])

    await move(box)
    const [fork] = await box.fork(lasting)
    const { snapshotId } = await box.createSnapshot(slow)
    for (const copy of [box, fork, await Sandbox.create(snapshotId, own)]) assert.equal(await reached(copy), 'named')
  })

  it('has a preview whose name fits the certificate, and holds a secret', async (t) => {
    const box = await create(t, { template: 'base', metadata: { previewed: 'yes' } }) // This is by the older SDK.
    await run(box, 'echo hello >index.html; python -m http.server 3000 &>/dev/null & until curl -s localhost:3000; do sleep .1; done')
    assert.equal(await (await fetch(`https://${box.getHost(3000)}`)).text(), 'hello\n')
    assert.equal(await (await fetch(await box.downloadUrl('index.html'))).text(), 'hello\n')

    const { id } = await actorOf(box)
    const listed = async (apiKey) => (await all(Sandbox.list({ apiKey, query: { metadata: { previewed: 'yes' } } })))[0].sandboxId
    assert.equal(await listed(process.env.E2B_API_KEY), box.sandboxId)
    assert.equal(await listed(await keyFor({ read: true })), id)
    for (const guess of [id, `${id}-aaaaaaaaaaa`]) assert.equal((await fetch(`https://3000-${guess}.${process.env.E2B_DOMAIN}`)).status, 403)
    assert.equal((await torpor('GET', `actors/${id}-aaaaaaaaaaa`)).status, 404)

    assert.equal((await Sandbox.connect(box.sandboxId, lasting)).getHost(3000), box.getHost(3000))
    assert.equal(await run(await Sandbox.connect(id, lasting), 'cat index.html'), 'hello')
  })

  it('gives its metrics, and its log even in a pause', async () => {
    const box = await Sandbox.create(lasting)
    const [before] = await box.getMetrics(slow)
    await run(box, 'head -c 20M /dev/zero | tee file >/dev/shm/file')
    await assert.rejects(run(box, 'exit 3'))
    const [after] = await box.getMetrics(slow)
    assert.equal(after.memTotal, 2 ** 31)
    assert.ok(after.diskUsed - before.diskUsed >= 19 << 20 && after.memUsed > 0 && after.cpuCount > 0, JSON.stringify([before, after]))
    assert.deepEqual(await box.getMetrics({ end: new Date(Date.now() - 60_000) }), [])

    await box.pause(slow)
    assert.deepEqual(await box.getMetrics(), [])
    const logs = async (query) => {
      const url = `https://api.${process.env.E2B_DOMAIN}/sandboxes/${box.sandboxId}/logs?${query}`
      return (await (await fetch(url, { headers: { 'X-API-Key': process.env.E2B_API_KEY } })).json()).logEntries
    }
    const entries = await logs('')
    assert.match(entries.map((e) => e.message).join('\n'), /^.*began: .*head -c.*\n.*exit status 0\n.*exit 3"\n.*ended: exit status 3$/)
    assert.deepEqual(await logs(`limit=2&start=${Date.parse(entries[0].timestamp) + 1}`), entries.slice(1, 3))
    assert.equal((await actorOf(box)).state, 'asleep')
  })
})
