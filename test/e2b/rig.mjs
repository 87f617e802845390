// What the tests share. e2b_test.go starts the cluster, and sets the environment.
import assert from 'node:assert/strict'
import { createHash } from 'node:crypto'
import http from 'node:http'
import { setTimeout as sleep } from 'node:timers/promises'
import { Sandbox } from 'e2b'
import './patient.mjs'

// It bounds every wait. No test passes or fails by being quick.
export const patience = 240_000
export const routers = process.env.ROUTERS.split(' ')
// It is base with no way out, so no test can send anything beyond this machine.
export const template = 'offline'
// Options for a call that may take its time.
export const unhurried = { timeoutMs: 0, requestTimeoutMs: patience }

export const via = (router) => ({ apiUrl: router, sandboxUrl: router })
export const sha256 = (bytes) => createHash('sha256').update(bytes).digest('hex')

// create returns a sandbox that has booted, and is killed at the test's end.
export async function create(t, options = {}) {
  const box = await Sandbox.create({ template, timeoutMs: 3_600_000, requestTimeoutMs: patience, ...options })
  t.after(() => Sandbox.kill(box.sandboxId))
  await run(box, 'true')
  return box
}

export const run = async (box, command, options) =>
  (await box.commands.run(command, { ...unhurried, ...options })).stdout.trim()

// torpor makes a call of Torpor's own API.
export async function torpor(method, path, { body, wait = '2m', router = routers[0] } = {}) {
  const res = await fetch(`${router}/v1/${path}`, {
    method, body: JSON.stringify(body), headers: { Authorization: `Bearer ${process.env.E2B_API_KEY.replace(/^e2b_/, '')}`, 'Torpor-Wait': wait },
  })
  const text = await res.text()
  return { status: res.status, headers: res.headers, ...(text && JSON.parse(text)) }
}

export const actorOf = (box) => torpor('GET', `actors/${box.sandboxId}`)

export async function eventually(what, holds) {
  for (const deadline = Date.now() + patience; !(await holds()); await sleep(100)) {
    assert.ok(Date.now() < deadline, `never: ${what}`)
  }
}

// move forces a sandbox to another node, through another router than the SDK's. Its wait, once over, cuts the streams.
export async function move(box) {
  const { nodes } = await torpor('GET', 'nodes')
  const from = (await actorOf(box)).node
  const to = nodes[(nodes.findIndex((n) => n.name === from) + 1) % nodes.length].name
  let ms = 0
  await eventually(`a move to ${to}`, async () => {
    const moved = await torpor('POST', `actors/${box.sandboxId}/resume?node=${to}`, { wait: `${(ms += 500)}ms`, router: routers[1] })
    return moved.status === 200 && moved.headers.get('Torpor-Node') === to
  })
}

// request is fetch with any Host, and no DNS.
export function request(path, headers, router = routers[0]) {
  return new Promise((resolve, reject) => {
    http.get(router + path, { headers: { 'Torpor-Wait': '2m', ...headers } }, async (res) => {
      resolve({ status: res.statusCode, headers: res.headers, text: Buffer.concat(await res.toArray()).toString() })
    }).on('error', reject)
  })
}

// terminal opens a PTY that remembers what it showed.
export async function terminal(box) {
  const term = { screen: '' }
  term.handle = await box.pty.create({ cols: 80, rows: 24, ...unhurried, onData: (bytes) => { term.screen += Buffer.from(bytes) } })
  term.type = (text, through = box) => through.pty.sendInput(term.handle.pid, Buffer.from(text))
  term.shows = (text) => eventually(`the terminal shows ${text}`, () => term.screen.includes(text))
  return term
}

export async function all(paginator) {
  const items = []
  while (paginator.hasNext) items.push(...(await paginator.nextItems()))
  return items
}

// flood starts a command that counts as fast as it can. Its end checks that each number came once.
export async function flood(box) {
  const handle = await box.commands.run('for ((n=1; ; n+=20000)); do seq $n $((n+19999)); [ -e stop ] && break; sleep .05; done; echo $((n+19999)) >&2',
    { background: true, ...unhurried })
  return {
    async more() {
      const bytes = handle.stdout.length
      await eventually('more output', () => handle.stdout.length > bytes + 500_000)
    },
    async end() {
      await run(box, 'touch stop')
      const { stdout, stderr } = await handle.wait()
      const lines = stdout.trimEnd().split('\n')
      assert.deepEqual([lines.length, lines.findIndex((line, i) => line !== String(i + 1))], [Number(stderr), -1])
    },
  }
}

// detach starts a command that has no handle.
export async function detach(box, command) {
  await box.files.write('job', command, { requestTimeoutMs: patience })
  await run(box, 'nohup sh job >/dev/null 2>&1 &')
}

// wakeTimerOf returns when a sandbox will be woken or checked, in milliseconds. It is NaN if it has no work left.
export async function wakeTimerOf(box) {
  const { timers } = await torpor('GET', `actors/${box.sandboxId}/timers`)
  return Date.parse(timers.find((timer) => timer.do === 'wake')?.at)
}

// settles waits until a sandbox sleeps with nothing to wait for.
export const settles = (box) =>
  eventually('sleep with no timer', async () => (await actorOf(box)).state === 'asleep' && Number.isNaN(await wakeTimerOf(box)))

// whenDone sends no request until a sandbox has settled. Its work must have made the file `done` by then.
export async function whenDone(box) {
  await settles(box)
  const settled = Date.now() / 1000
  assert.ok(Number(await run(box, 'stat -c %.3Y done')) < settled)
}
