// JavaScript does not notice a field that an answer lacks, where Python's SDK raises. So this makes every call of the API,
// and has tsc check the answers against the types that the newest SDK exports.
import assert from 'node:assert/strict'
import { spawnSync } from 'node:child_process'
import fs from 'node:fs'
import os from 'node:os'
import path from 'node:path'
import { test } from 'node:test'
import { Sandbox, Secret } from 'e2b-newest'
import { eventually, routers, run, template, unhurried } from './rig.mjs'

const answers = []

// call takes a route as E2B's types name it, and the values of its parameters in order.
async function call(status, route, values = [], body = undefined, headers = {}) {
  const [method, target] = route.split(' ')
  const rest = [...values]
  const res = await fetch(routers[0] + target.replace(/{\w+}/g, () => rest.shift()), {
    method, body: JSON.stringify(body), headers: { 'X-API-Key': process.env.E2B_API_KEY, 'Torpor-Wait': '2m', ...headers },
  })
  const text = await res.text()
  assert.equal(res.status, status, `${route}: ${text}`)
  answers.push({ method, pattern: target.split('?')[0], status, text })
  return text && JSON.parse(text)
}

async function callSandboxes() {
  const network = { allowPublicTraffic: true, maskRequestHost: 'localhost:${PORT}' }
  const plain = await call(201, 'POST /sandboxes', [], { templateID: template, timeout: 3600 })
  const options = { templateID: template, timeout: 3600, autoPause: true, pausedRetentionSeconds: 3600, metadata: { a: 'b' }, network }
  const key = { 'Idempotency-Key': 'typed' }
  const box = [(await call(201, 'POST /v2/sandboxes', [], options, key)).sandboxID]
  await call(409, 'POST /v2/sandboxes', [], {}, key)
  await run(await Sandbox.connect(box[0], { timeoutMs: 3_600_000 }), 'true')
  await call(200, 'GET /sandboxes/{sandboxID}/metrics', box)
  await call(200, 'GET /sandboxes/{sandboxID}/logs', box)
  await call(204, 'POST /sandboxes/{sandboxID}/timeout', box, { timeout: 3600 })
  await call(204, 'PUT /sandboxes/{sandboxID}/network', box, {})
  await call(204, 'PUT /sandboxes/{sandboxID}/paused-retention', box, { pausedRetentionSeconds: 7200 })
  const [fork] = await call(201, 'POST /sandboxes/{sandboxID}/fork', box, {})
  const { snapshotID } = await call(201, 'POST /sandboxes/{sandboxID}/snapshots', box, { name: 'typed_snapshot' })
  await call(200, 'GET /snapshots')
  await call(204, 'DELETE /templates/{templateID}', [snapshotID])
  await call(204, 'POST /sandboxes/{sandboxID}/pause', box)
  for (const id of [box[0], plain.sandboxID]) await call(200, 'GET /sandboxes/{sandboxID}', [id])
  await call(200, 'GET /v2/sandboxes')
  await call(201, 'POST /sandboxes/{sandboxID}/connect', box, { timeout: 3600 })
  await call(200, 'POST /v2/sandboxes/{sandboxID}/connect', box, { timeout: 3600 })
  for (const id of [box[0], plain.sandboxID, fork.sandbox.sandboxID]) await call(204, 'DELETE /sandboxes/{sandboxID}', [id])
  await call(404, 'GET /sandboxes/{sandboxID}', box)
}

async function build(name, fromTemplate, outcome) {
  const { templateID, buildID } = await call(202, 'POST /v3/templates', [], { name })
  const status = () => call(200, 'GET /templates/{templateID}/builds/{buildID}/status', [templateID, buildID])
  await status()
  await call(202, 'POST /v2/templates/{templateID}/builds/{buildID}', [templateID, buildID], { fromTemplate, steps: [] })
  await eventually('the end of the build', async () => (await status()).status !== 'building')
  assert.equal((await status()).status, outcome)
  return templateID
}

async function callTemplates() {
  const name = 'typed__template'
  await build(name, 'nothing', 'error')
  const id = await build(name, template, 'ready')
  await call(201, 'GET /templates/{templateID}/files/{hash}', [id, 'a'.repeat(64)])
  await call(201, 'POST /templates/tags', [], { target: name, tags: ['v1'] })
  await call(200, 'GET /templates/aliases/{alias}', [name])
  await call(200, 'GET /templates/{templateID}/tags', [id])
  await call(200, 'GET /v2/templates/{templateID}', [id])
  await call(200, 'GET /templates')
  await call(200, 'GET /v2/templates')
  await call(204, 'DELETE /templates/tags', [], { name, tags: ['v1'] })
  await call(204, 'DELETE /templates/{templateID}', [name])
}

async function callSecrets() {
  const secret = [(await call(201, 'POST /secrets', [], { name: 'typed', value: 'a made-up value' })).secretID]
  await call(200, 'POST /secrets/{secretID}', secret, { value: 'another made-up value' })
  await call(200, 'GET /secrets/{secretID}', secret)
  await call(200, 'GET /secrets')
  await call(204, 'DELETE /secrets/{secretID}', secret)
}

// routesServed returns the router's own patterns, but for the one that takes uploads, which is no call of E2B's API.
function routesServed() {
  const source = fs.readFileSync('../../internal/gateway/e2b/e2b.go', 'utf8')
  return [...source.matchAll(/s\.handle\w*\("([A-Z]+ [^"]+)"/g)].map(([, route]) => new RegExp(`^${route.replace(/{\w+}/g, '[^/]+')}$`))
}

// An answer may have more fields than its type, for other versions of the SDK. The last line shows that a missing one is noticed.
const preamble = `
import type { paths } from 'e2b-newest'
type Open<T> = T extends (infer E)[] ? Open<E>[] : T extends object ? { [K in keyof T]: Open<T[K]> } & Record<string, unknown> : T
type Answer<R extends { content: { 'application/json': unknown } }> = Open<R['content']['application/json']>
// @ts-expect-error
void ([{ snapshotID: 'a' }] satisfies Answer<paths['/snapshots']['get']['responses'][200]>)`

test("every answer has the type that E2B's SDK gives it", async (t) => {
  await Promise.all([callSandboxes(), callTemplates(), callSecrets()])
  assert.ok(routesServed().length > 0)
  assert.deepEqual(routesServed().filter((route) => !answers.some((a) => route.test(`${a.method} ${a.pattern}`))), [], 'calls that were not made')

  const checks = answers.filter(({ text }) => text.trim() !== '' && text.trim() !== '{}').map(({ method, pattern, status, text }) =>
    `void (${text.trim()} satisfies Answer<paths['${pattern}']['${method.toLowerCase()}']['responses'][${status}]>)`)
  const dir = fs.mkdtempSync(path.join(os.tmpdir(), 'types-'))
  t.after(() => fs.rmSync(dir, { recursive: true }))
  fs.symlinkSync(path.resolve('node_modules'), path.join(dir, 'node_modules'))
  fs.writeFileSync(path.join(dir, 'answers.mts'), [preamble, ...new Set(checks)].join('\n'))
  const flags = ['--noEmit', '--strict', '--skipLibCheck', '--module', 'nodenext']
  const tsc = spawnSync(process.execPath, ['node_modules/typescript/lib/tsc.js', ...flags, 'answers.mts'], { cwd: dir, encoding: 'utf8' })
  assert.equal(tsc.status, 0, tsc.stdout + tsc.stderr)
})

test('a kill ends a handle in the words that programs look for', async () => {
  const box = await Sandbox.create(template, { timeoutMs: 3_600_000 })
  const ended = assert.rejects((await box.commands.run('sleep 1000', { background: true, ...unhurried })).wait(), /ended before the stream completed/)
  await box.kill()
  await ended
})

test('a secret that was just made can be filled in', async (t) => {
  const made = await Secret.create('filled', 'a made-up value')
  t.after(() => Secret.destroy('filled'))
  assert.equal(Secret.fill(made), Secret.fill('filled'))
})
