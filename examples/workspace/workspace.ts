// A coding workspace that sleeps, and wakes on another node with everything still running.
import assert from 'node:assert/strict'
import { setTimeout as sleep } from 'node:timers/promises'
import { Sandbox } from 'e2b'

const router = process.env.E2B_API_URL
const box = await Sandbox.create(process.argv[2] ?? 'base', { timeoutMs: 60 * 60_000, metadata: { project: 'shop' } })
try {
  await publishProject()
  await sh('git clone -q /tmp/origin shop && cd shop && npm install --offline --no-audit --no-fund --no-update-notifier')
  console.log('cloned and installed:', await sh('ls shop/node_modules'))

  // With no timeout these last as long as the sandbox. Their handles stay open, and do not keep it awake.
  const server = await box.commands.run('node server.js', { cwd: 'shop', background: true, timeoutMs: 0 })
  const repl = await box.commands.run('python3 -iuq', { background: true, stdin: true, timeoutMs: 0 })
  await until(() => server.stdout.includes('listening'))
  await repl.sendStdin('cart = ["tea"]\n')
  const before = await visit()
  const { node: from } = await torpor('GET', `actors/${box.sandboxId}`)
  console.log(`on ${from}, the dev server says:`, before)

  // Torpor does both of these by itself, when it sees fit. Here they are forced, with its own API.
  await torpor('POST', `actors/${box.sandboxId}/pause?drop=true`)
  console.log('asleep, and only in the store. To the SDK it is', (await box.getInfo()).state)
  const { nodes } = await torpor('GET', 'nodes')
  const to = nodes.find((n: { name: string }) => n.name !== from)?.name ?? from
  await torpor('POST', `actors/${box.sandboxId}/resume?node=${to}`)

  const after = await visit()
  console.log(`on ${to}, the dev server says:`, after)
  assert.deepEqual(after, { ...before, visits: 2 })
  await repl.sendStdin('print(cart + ["milk"])\n')
  await until(() => repl.stdout.includes("['tea', 'milk']") && server.stdout.includes('visit 2'))
  console.log('the REPL says:', repl.stdout.trim())
  console.log(`while it lives, a browser finds the server at http://${box.getHost(3000)}`)
  await Promise.all([server.disconnect(), repl.disconnect()])
} finally {
  await box.kill()
}

async function sh(command: string): Promise<string> {
  return (await box.commands.run(command, { timeoutMs: 0 })).stdout.trim()
}

async function until(holds: () => boolean) {
  for (const deadline = Date.now() + 5 * 60_000; !holds(); await sleep(50)) assert.ok(Date.now() < deadline, `never: ${holds}`)
}

// These headers reach a port of the guest with no DNS.
async function visit() {
  const headers = { 'E2b-Sandbox-Id': box.sandboxId, 'E2b-Sandbox-Port': '3000', 'E2b-Traffic-Access-Token': box.trafficAccessToken!, 'Torpor-Wait': '1m' }
  return (await fetch(`${router}/`, { headers })).json()
}

async function torpor(method: string, path: string) {
  const res = await fetch(`${router}/v1/${path}`, { method, headers: { Authorization: `Bearer ${process.env.E2B_API_KEY}`, 'Torpor-Wait': '2m' } })
  assert.ok(res.ok, await res.clone().text())
  return res.json()
}

// It stands in for your repository and for npm's registry.
async function publishProject() {
  await box.files.write([
    { path: '/tmp/greet/package.json', data: JSON.stringify({ name: 'greet', version: '1.0.0' }) },
    { path: '/tmp/greet/index.js', data: 'module.exports = (who) => `Hello, ${who}`' },
    { path: '/tmp/origin/package.json', data: JSON.stringify({ name: 'shop', dependencies: { greet: 'file:/tmp/greet.tgz' } }) },
    { path: '/tmp/origin/server.js', data: `
      let visits = 0
      require('http').createServer((req, res) => {
        console.log('visit', ++visits)
        res.end(JSON.stringify({ greeting: require('greet')('shop'), pid: process.pid, visits }))
      }).listen(3000, () => console.log('listening'))` },
  ])
  await sh(`cd /tmp && tar czf greet.tgz greet
    cd origin && git init -q && git add . && git -c user.name=Ann -c user.email=ann@example.com commit -qm 'Open the shop'`)
}
