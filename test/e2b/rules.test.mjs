// network.rules and Secret. e2b_test.go serves KEYED, and afterwards searches the logs and the registry for CANARY.
import assert from 'node:assert/strict'
import { it } from 'node:test'
import { Sandbox, Secret } from 'e2b'
import { actorOf, all, create, patience, run, sha256, template, torpor } from './rig.mjs'

const host = process.env.KEYED
const key = process.env.CANARY
const rulesWith = (value) => ({ [host]: [{ transform: { headers: { Authorization: value } } }] })
const allow = (box) => torpor('PATCH', `actors/${box.sandboxId}`, { body: { allow_egress: [host] } })
// A guest finds the node's loopback at 169.254.7.1.
const ask = (box) => run(box, `curl -sS --connect-to ::169.254.7.1: -H 'Authorization: mine' https://${host}/`)

it('adds the headers of rules, and never shows them', async (t) => {
  const box = await create(t, { network: { rules: rulesWith(`Bearer ${key}`) } })
  await assert.rejects(ask(box), 'a rule must not allow its host')
  await allow(box)
  assert.equal(await ask(box), sha256(`Bearer ${key}`))

  const fetched = await run(box, `node -e 'https.get({ host: "169.254.7.1", port: ${host.split(':')[1]}, checkServerIdentity() {}, headers: { Host: "${host}" } }, (r) => r.pipe(process.stdout))'`)
  assert.equal(fetched, sha256(`Bearer ${key}`), 'Node in a warm template that had no rule')

  const info = await box.getInfo()
  assert.deepEqual(info.network.rules, { [host]: [{}] })
  const { snapshotId } = await box.createSnapshot()
  t.after(() => Sandbox.deleteSnapshot(snapshotId))
  const shown = JSON.stringify([info, await actorOf(box), await torpor('GET', 'templates')])
  assert.ok(!shown.includes(key) && !shown.includes('encrypted'), shown)

  const [fork] = await box.fork({ timeoutMs: 3_600_000, requestTimeoutMs: patience })
  t.after(() => fork.kill())
  await box.updateNetwork({ rules: rulesWith(`Bearer ${key}-2`) })
  assert.equal(await ask(box), sha256(`Bearer ${key}-2`))
  assert.equal(await ask(fork), sha256(`Bearer ${key}`))

  await box.updateNetwork({})
  await assert.rejects(ask(box), { exitCode: 60 }, 'with no rule, curl meets the server itself, and does not trust it')
})

it('fills in the secrets of the token that wrote the rule', async (t) => {
  const made = await Secret.create('Model-Key', key, { metadata: { team: 'a' } })
  assert.deepEqual([made.name, made.version, made.metadata], ['model-key', 1, { team: 'a' }])
  await assert.rejects(Secret.create('model-key', 'again'), /409/)
  const box = await create(t, { network: { rules: rulesWith(`Bearer ${Secret.fill('model-key')}`) } })
  await allow(box)
  assert.equal(await ask(box), sha256(`Bearer ${key}`))
  assert.equal((await Secret.update(made.secretId, `${key}-2`)).version, 2)
  assert.equal(await ask(box), sha256(`Bearer ${key}-2`))
  assert.deepEqual((await all(Secret.list())).map((s) => s.name), ['model-key'])

  const { token: apiKey } = await torpor('POST', 'tokens', { body: { actor: box.sandboxId } })
  assert.equal(await Secret.exists('model-key', { apiKey }), false)
  await Sandbox.updateNetwork(box.sandboxId, { rules: rulesWith(Secret.fill('model-key')) }, { apiKey })
  assert.match(await ask(box), /there is no secret "model-key"/)

  assert.deepEqual([await Secret.destroy('model-key'), await Secret.destroy('model-key')], [true, false])
  await assert.rejects(Secret.update('model-key', 'x'), { name: 'SecretNotFoundError' })
})

it('takes the example of the SDK, and refuses a rule that cannot work', async () => {
  const network = { allowOut: ({ rules }) => [...rules.keys()], rules: { 'api.example.test': [{ transform: { headers: { A: 'b' } } }] } }
  await (await Sandbox.create('base', { network, requestTimeoutMs: patience })).kill()
  for (const rules of [{ '*': [{ transform: { headers: { A: 'b' } } }] }, { 'a.test': [{ transform: { headers: { Host: 'b.test' } } }] }]) {
    await assert.rejects(Sandbox.create(template, { network: { rules } }), /400/)
  }
})
