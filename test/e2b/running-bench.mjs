// Measures what running sandboxes cost, and how they fare when RAM is short or the cluster restarts. It starts a cluster of its own, and needs root.
// Usage: build/node test/e2b/running-bench.mjs cost|crowd|restart [FLAG of torpor up]...
import { spawn } from 'node:child_process'
import { once } from 'node:events'
import { mkdtemp, readdir, readFile, rm } from 'node:fs/promises'
import { tmpdir } from 'node:os'
import { setTimeout as sleep } from 'node:timers/promises'
import { Sandbox } from 'e2b'

const [experiment, ...flags] = process.argv.slice(2)
const dir = await mkdtemp(`${tmpdir()}/torpor-running-`)
let cluster

async function start() {
  const args = ['up', '--dir', dir, '--port', '0', '--watch-stdin', '--deny-egress=0.0.0.0/0,::/0', ...flags]
  const up = spawn(`${import.meta.dirname}/../../bin/torpor`, args, { stdio: ['pipe', 'ignore', 'ignore'] })
  const ended = once(up, 'exit')
  for (; up.exitCode === null; await sleep(100)) {
    const info = await readFile(`${dir}/cluster.json`).then(JSON.parse, () => {})
    if (info && await fetch(`${info.routers[0]}/healthz`).then(() => true, () => false)) {
      Object.assign(process.env, { E2B_API_URL: info.routers[0], E2B_SANDBOX_URL: info.routers[0], E2B_API_KEY: info.token })
      cluster = { ...info, pid: up.pid, async stop() { up.kill(); await ended } }
      return
    }
  }
  throw new Error(`torpor up has ended: see the logs in ${dir}`)
}

const times = (n, fn) => Promise.all(Array.from({ length: n }, (_, i) => fn(i)))
const sum = (numbers) => numbers.reduce((a, b) => a + b, 0)
const at = (numbers, share) => numbers.toSorted((a, b) => a - b)[Math.ceil(share * numbers.length) - 1]
const spread = (numbers) => `p50 ${at(numbers, 0.5).toFixed(2)}, p99 ${at(numbers, 0.99).toFixed(2)}, max ${at(numbers, 1).toFixed(2)}`
const get = (url) => fetch(url, { headers: { Authorization: `Bearer ${cluster.token}` } })

async function metric(name) {
  const pages = await Promise.all(cluster.routers.map(async (router) => (await get(`${router}/metrics`)).text()))
  return sum([...pages.join('').matchAll(new RegExp(`^torpor_${name}(?:\\{.*\\})? (.*)$`, 'gm'))].map((m) => Number(m[1])))
}

// cpuSeconds returns the processor time of the cluster's processes, with its sandboxes.
async function cpuSeconds() {
  const all = []
  for (const pid of (await readdir('/proc')).filter(Number)) {
    const fields = (await readFile(`/proc/${pid}/stat`, 'utf8').catch(() => '')).split(') ').at(-1).split(' ').map(Number)
    all.push({ pid: Number(pid), parent: fields[1], ticks: sum(fields.slice(11, 15)) })
  }
  const below = (pid) => sum(all.filter((p) => p.parent === pid).map((p) => p.ticks + below(p.pid)))
  return below(cluster.pid) / 100
}

async function working(script) {
  const box = await Sandbox.create({ timeoutMs: 3_600_000, requestTimeoutMs: 600_000 })
  await box.commands.run(`nohup sh -c '${script}' >/dev/null 2>&1 &`)
  return box
}

const ticking = 'while date +%s.%N >> ticks; do sleep 1; done'

// longestGap returns the longest time, in seconds, for which a sandbox that was ticking has stood still.
async function longestGap(box, until) {
  const again = await Sandbox.connect(box.sandboxId)
  const ticks = [...(await again.files.read('ticks')).trim().split('\n').map(Number).filter((t) => t < until), until]
  await again.kill()
  return Math.max(...ticks.slice(1).map((t, i) => t - ticks[i]))
}

const experiments = {
  // cost gives the figures for one sandbox and one minute. The row with no sandboxes is what the others have had taken off.
  async cost() {
    const count = 20
    const seconds = 40
    const read = async () => [await cpuSeconds(), await metric('store_stored_bytes_total'), await metric('checkpoints_total')]
    let idleCluster
    for (const script of ['', 'true', 'sleep 3000', 'while sleep 50; do :; done', 'while sleep 1; do :; done']) {
      const boxes = await times(script ? count : 1, () => working(script))
      await sleep(15_000)
      const before = await read()
      await sleep(seconds * 1000)
      const used = (await read()).map((value, i) => value - before[i])
      idleCluster ??= used
      const [cpu, stored, saves] = used.map((value, i) => (value - idleCluster[i]) / count * 60 / seconds)
      const { actors } = await (await get(`${cluster.routers[0]}/v1/actors`)).json()
      const state = `${actors.filter((a) => a.state === 'asleep').length} of ${actors.length} asleep`
      const ram = await metric('actors_memory_bytes') / boxes.length
      console.log(`${script || `(the cluster: ${used[0].toFixed(2)} CPU-seconds)`}: ${state}, ${(cpu * 1000).toFixed(0)} ms of CPU,`,
        `${(stored / 1024).toFixed(0)} KiB stored, ${saves.toFixed(1)} saves, ${(ram / 2 ** 20).toFixed(1)} MiB of RAM`)
      await Promise.all(boxes.map((box) => box.kill()))
    }
  },

  // crowd makes more sandboxes with work to do than fit, and times new ones beside them. Give it a small --node-memory.
  async crowd() {
    const boxes = []
    const waits = []
    const timed = async (script) => {
      const began = performance.now()
      const box = await working(script)
      waits.push((performance.now() - began) / 1000)
      return box
    }
    await times(4, async () => { while (boxes.length < 77) boxes.push(await timed(ticking)) })
    console.log(`to make ${boxes.length} that tick, in seconds: ${spread(waits.splice(0))}`)
    for (const end = Date.now() + 80_000; Date.now() < end; await sleep(1000)) await (await timed('true')).kill()
    console.log(`to make a new one beside them: ${spread(waits)}`)
    const until = Date.now() / 1000
    const gaps = []
    await times(4, async () => { while (boxes.length > 0) gaps.push(await longestGap(boxes.pop(), until)) })
    console.log(`each one's longest gap: ${spread(gaps)}; ${await metric('rollbacks_total')} rollbacks`)
  },

  async restart() {
    const boxes = await times(10, () => working(ticking))
    await sleep(3000)
    const began = Date.now()
    await cluster.stop()
    await start()
    console.log(`the restart took ${(Date.now() - began) / 1000} s`)
    await sleep(20_000)
    const until = Date.now() / 1000
    console.log(`each one's longest gap: ${spread(await Promise.all(boxes.map((box) => longestGap(box, until))))}`)
  },
}

await start()
try {
  await (await working('true')).kill() // This makes the template base.
  await experiments[experiment]()
} finally {
  await cluster.stop()
  await rm(dir, { recursive: true })
}
