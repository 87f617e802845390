// Times Torpor through E2B's SDK: `make bench-e2b`. It exits with 1 if a p99 is not under the bar.
import { spawn } from 'node:child_process'
import { subscribe } from 'node:diagnostics_channel'
import { once } from 'node:events'
import { mkdtemp, readFile, rm } from 'node:fs/promises'
import { availableParallelism, tmpdir } from 'node:os'
import { setTimeout as sleep } from 'node:timers/promises'
import { parseArgs } from 'node:util'
import { Sandbox } from 'e2b'

const bar = 500 // ms
const defaults = {
  nodes: '3', workers: '24', 'at-once': '20', rounds: '25', // of creates, with a rest between them
  rest: '2000', workspaces: '20', wakes: '200', 'wakes-at-once': '1',
  template: 'base', only: '', // create or wake
}
const { values: opt } = parseArgs({ options: { help: { type: 'boolean' },
  ...Object.fromEntries(Object.entries(defaults).map(([name, value]) => [name, { type: 'string', default: value }])) } })
if (opt.help) {
  console.log('Options and their defaults:', defaults, '\nIf E2B_API_URL, E2B_SANDBOX_URL and E2B_API_KEY are set, it uses that cluster.')
  process.exit()
}

async function startCluster() {
  const dir = await mkdtemp(`${tmpdir()}/torpor-bench-`)
  // The template base allows every public address, and a guest here must send nothing beyond this machine.
  const args = ['up', '--dir', dir, '--port', '0', '--nodes', opt.nodes, '--workers', opt.workers, '--watch-stdin',
    '--deny-egress=0.0.0.0/0,::/0']
  const up = spawn(`${import.meta.dirname}/../../bin/torpor`, args, { stdio: ['pipe', 'ignore', 'pipe'] })
  const complaints = up.stderr.toArray()
  const ended = once(up, 'exit')
  for (let info; up.exitCode === null; await sleep(100)) {
    if ((info = await readFile(`${dir}/cluster.json`).then(JSON.parse, () => {}))) {
      Object.assign(process.env, { E2B_API_URL: info.routers[0], E2B_SANDBOX_URL: info.routers[0], E2B_API_KEY: info.token })
      return async () => { up.kill(); await ended; await rm(dir, { recursive: true }) }
    }
  }
  throw new Error(`torpor up ended: ${Buffer.concat(await complaints)}`)
}

// The SDK hides the headers that say where an actor woke from, and where the time went.
const told = new Map()
subscribe('undici:request:headers', ({ request, response }) => {
  const find = (list, name) => String(list[list.findIndex((h) => String(h).toLowerCase() === name) + 1])
  if (request.path.endsWith('/Start')) {
    told.set(find(request.headers, 'e2b-sandbox-id'), { tier: find(response.headers, 'torpor-woke-from'), timing: find(response.headers, 'server-timing') })
  }
})

const rows = new Map()
function note(row, ms, box, create = 0) {
  const parts = Object.fromEntries([...told.get(box.sandboxId).timing.matchAll(/(\w+);dur=([\d.]+)/g)].map((m) => [m[1], Number(m[2])]))
  rows.set(row, [...(rows.get(row) ?? []), { ms, create, ...parts }])
}

async function command(box, text, want) {
  const { stdout } = await box.commands.run(text)
  if (stdout !== want) throw new Error(`${text} gave ${JSON.stringify(stdout)}`)
}

const times = (n, fn) => Promise.all(Array.from({ length: n }, (_, i) => fn(i)))

async function creates(row, rounds, envs) {
  for (let round = 0; round < rounds; round++) {
    await sleep(Number(opt.rest))
    const boxes = await times(opt['at-once'], async () => {
      const began = performance.now()
      const box = await Sandbox.create(opt.template, { envs })
      const create = performance.now() - began
      await command(box, 'echo hello', 'hello\n')
      const ms = performance.now() - began
      note(row, ms, box, create)
      if (round > 0 && !envs) note('  of those, once nodes have the template', ms, box, create)
      return box
    })
    await Promise.all(boxes.map((box) => box.kill()))
  }
}

// A workspace has a repository of 300 files, a Node server and a Python process.
async function workspace() {
  const box = await Sandbox.create(opt.template, { timeoutMs: 3_600_000 })
  await box.commands.run(`git init -q app && cd app && for n in $(seq 300); do seq $n 2000 > file$n.js; done
    git add . && git -c user.name=a -c user.email=a@localhost commit -qm first && echo change >> file7.js
    python3 -c 'import signal; kept = list(range(10**6)); signal.pause()' >/dev/null 2>&1 &
    node -e 'require("http").createServer((_, res) => res.end("up")).listen(3000)' >/dev/null 2>&1 &
    until curl -so /dev/null 127.0.0.1:3000; do sleep .1; done`)
  return box
}

async function wakes() {
  const boxes = await times(opt.workspaces, workspace)
  for (const [text, want] of [['echo hello', 'hello\n'], ['git -C app status -s', ' M file7.js\n']]) {
    for (const drop of ['false', 'memory', 'true']) {
      for (let done = 0; done < opt.wakes; done += boxes.length) {
        for (const box of boxes) {
          const res = await fetch(`${process.env.E2B_API_URL}/v1/actors/${box.sandboxId}/pause?drop=${drop}`,
            { method: 'POST', headers: { Authorization: `Bearer ${process.env.E2B_API_KEY}` } })
          if (!res.ok) throw new Error(await res.text())
        }
        const waiting = [...boxes]
        await times(opt['wakes-at-once'], async () => {
          for (let box; (box = waiting.pop()); ) {
            const began = performance.now()
            await command(box, text, want)
            note(`${text}, asleep: ${told.get(box.sandboxId).tier}`, performance.now() - began, box)
          }
        })
      }
    }
  }
  await Promise.all(boxes.map((box) => box.kill()))
}

const stop = process.env.E2B_API_URL ? () => {} : await startCluster()
try {
  const first = await Sandbox.create(opt.template, { requestTimeoutMs: 600_000 }) // which makes base
  await command(first, 'echo hello', 'hello\n')
  await first.kill()
  if (opt.only !== 'wake') {
    await creates(`create + command, ${opt['at-once']} at once`, opt.rounds)
    await creates('the same, with envs', opt.rounds, { KEY: 'value' })
  }
  if (opt.only !== 'create') await wakes()
} finally {
  await stop()
}

const at = (samples, field, share) => Math.round(samples.map((s) => s[field]).sort((a, b) => a - b)[Math.ceil(share * samples.length) - 1])
console.log(`${availableParallelism()} cores. Milliseconds. The last five are medians: of create, and of the command's request up to the start of its answer.`)
const parts = ['create', 'queue', 'lease', 'restore', 'actor']
const print = (row, cells) => console.log(row.padEnd(40) + cells.map((cell) => String(cell).padStart(8)).join(''))
print('', ['n', 'p50', 'p99', 'max', ...parts])
for (const [row, s] of rows) print(row, [s.length, ...[0.5, 0.99, 1].map((share) => at(s, 'ms', share)), ...parts.map((part) => at(s, part, 0.5))])
process.exitCode = [...rows.values()].every((s) => at(s, 'ms', 0.99) < bar) ? 0 : 1
