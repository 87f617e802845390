// Clients that use E2B's own SDK. They print a line of JSON for each thing that they do, until their input ends.
import { randomBytes } from 'node:crypto'
import { createRequire } from 'node:module'
import { setTimeout as sleep } from 'node:timers/promises'
import { deflateSync } from 'node:zlib'

const { Sandbox } = createRequire(new URL('../../../test/e2b/', import.meta.url))('e2b')
const routers = JSON.parse(process.env.ROUTERS), apiKey = process.env.TORPOR_TOKEN
const now = () => Date.now() / 1000, pick = list => list[Math.floor(Math.random() * list.length)], fresh = () => randomBytes(5).toString('hex')
const log = (kind, event) => console.log(JSON.stringify({ kind, ...event }))
const through = via => ({ apiKey, apiUrl: via, sandboxUrl: via, requestTimeoutMs: 40_000 })
const HOUR = 3600_000
let done = false
process.stdin.on('end', () => { done = true }).resume()

async function insist(f) {
  for (const end = now() + 150; ; await sleep(200)) {
    try { return await f(through(pick(routers))) } catch (e) { if (now() > end) throw e }
  }
}

const torpor = (method, path, body) => insist(async ({ apiUrl }) => {
  const r = await fetch(`${apiUrl}/v1/${path}`, { method, body: JSON.stringify(body), headers: { Authorization: 'Bearer ' + apiKey }, signal: AbortSignal.timeout(5000) })
  if (r.status > 404) throw new Error(await r.text())
  return r.status == 204 ? {} : { ...await r.json(), code: r.status }
})

async function commands() {
  const { sandboxId: actor } = await insist(o => Sandbox.create('guest', { ...o, timeoutMs: HOUR }))
  log('sandbox', { actor })
  while (!done) {
    const [box, via] = await insist(async o => [await Sandbox.connect(actor, { ...o, timeoutMs: HOUR }), o.apiUrl])
    const name = fresh(), how = pick(['plain', 'large', 'pty', 'stdin']), lines = how == 'stdin' ? 0 : 100, pad = how == 'large' ? 20000 : 20
    const e = { client: 'sdk', actor, name, how, via, lines, pad, fed: '', error: '', status: null, before: (await torpor('GET', 'actors/' + actor)).rollbacks, sent: now() }
    const command = `python3 /emit.py ${name} ${lines} ${pad}`, out = [], hear = data => { out.push(Buffer.from(data)) }
    const failed = err => { err.exitCode === undefined ? e.error += `${err.name}: ${err.message} ${err.cause?.code ?? ''}; ` : e.status = err.exitCode }
    try {
      const handle = how == 'pty' ? await box.pty.create({ cols: 200, rows: 24, onData: hear, timeoutMs: 150_000 })
        : await box.commands.run(command, { background: true, stdin: how == 'stdin', onStdout: hear, timeoutMs: 150_000 })
      const ended = handle.wait().then(r => { e.status = r.exitCode }, failed)
      try {
        if (how == 'pty') await box.pty.sendInput(handle.pid, Buffer.from(`exec ${command}\n`))
        for (let i = 0; how == 'stdin' && i < 40; i++) {
          const line = `${i} ${fresh()}\n`
          e.fed += line
          await box.commands.sendStdin(handle.pid, line)
          await sleep(30)
        }
        if (how == 'stdin') await box.commands.closeStdin(handle.pid)
        await ended
      } catch (err) {
        failed(err)
        await Promise.race([ended, sleep(3000)])
        await handle.disconnect()
      }
    } catch (err) { failed(err) }
    e.end = now()
    if (process.env.CRASHES && e.status && Math.random() < 0.15) { // while no handle is open
      await fetch(`${via}/v1/actors/${actor}/http/exit`, { method: 'POST', headers: { Authorization: 'Bearer ' + apiKey } }).catch(() => {})
    }
    log('command', { ...e, out: deflateSync(Buffer.concat(out)).toString('base64'), after: (await torpor('GET', 'actors/' + actor)).rollbacks })
  }
}

// Each timeout is extended at about the moment that it runs out, or else left to run out.
async function timeouts() {
  const all = []
  while (!done) {
    const e = { sent: now(), how: pick(['setTimeout', 'setTimeout', 'connect', 'left']), onTimeout: pick(['kill', 'kill', 'pause']), extended: false }
    try {
      e.actor = (await Sandbox.create('guest', { ...through(pick(routers)), timeoutMs: 2000, lifecycle: { onTimeout: e.onTimeout } })).sandboxId
      all.push(e)
      await sleep(1900 + Math.random() * 400)
      const o = through(pick(routers))
      if (e.how == 'setTimeout') await Sandbox.setTimeout(e.actor, HOUR, o)
      if (e.how == 'connect') await Sandbox.connect(e.actor, { ...o, timeoutMs: HOUR })
      e.extended = e.how != 'left'
    } catch (err) { e.error = err.name, e.end = now(), await sleep(200) }
  }
  await sleep(20_000) // longer than a dead node can keep a timer
  for (const e of all) {
    const state = () => insist(o => Sandbox.getInfo(e.actor, o).then(i => i.state, err => { if (/NotFound/.test(err.name)) return 'gone'; throw err }))
    for (const end = now() + 100; (e.state = await state()) == 'running' && e.how == 'left' && now() < end;) await sleep(1000)
    log('timeout', e)
  }
}

// The access token that the SDK keeps must end with the key that got it.
async function keys() {
  while (!done) {
    const { id, token } = await torpor('POST', 'tokens', { prefix: 'e-', ttl: '1h' })
    const box = await insist(o => Sandbox.create('guest', { ...o, apiKey: token, timeoutMs: 60_000 }))
    const works = () => box.files.exists('/emit.py').catch(() => false), before = await works()
    await torpor('DELETE', 'tokens/' + id)
    await sleep(5000)
    log('key', { actor: box.sandboxId, before, after: await works() })
  }
}

await Promise.all([commands(), commands(), commands(), keys(), ...Array.from({ length: 8 }, timeouts)])
process.stdout.write('', () => process.exit())
