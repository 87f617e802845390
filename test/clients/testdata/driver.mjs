// Does what each line of its input says through the TypeScript client, and prints the outcome. See driver_test.go.
import { createHash } from 'node:crypto'
import { createReadStream, existsSync, readFileSync } from 'node:fs'
import { createInterface } from 'node:readline'
import { setTimeout as sleep } from 'node:timers/promises'

import { AgentError, Client, RollbackError, TorporError } from '@torpor-dev/client'

let client, rollback
let sessions = {}
let answers = []

const sum = (data) => createHash('sha256').update(data).digest('hex')
const result = (r) => ({
  Exit: r.exitCode ?? -1,
  TimedOut: r.timedOut,
  Text: r.stdout.subarray(0, 1000).toString(),
  Stderr: r.stderr.toString(),
  Sum: sum(r.stdout),
})

async function perform({ Op, ID = '', Name, Text, Key, Durable, File, Seconds, Env, PID, URLs }) {
  switch (Op) {
    case 'connect':
      client = new Client({ url: URLs, token: Text, retryForMs: 1000 * Seconds })
      sessions = {}
      answers = []
      return
    case 'accept put back':
      sessions = {}
      return client.acceptPutBack()
    case 'create':
      sessions[ID] = await client.create(ID, { template: Name })
      return
    case 'new session':
      delete sessions[ID]
  }
  const s = (sessions[ID] ??= client.session(ID))
  switch (Op) {
    case 'call': {
      const answer = await s.call('POST', Name, { body: Text, key: Key, durable: Durable })
      answers.push(answer)
      return { Status: answer.status, Text: await answer.text(), Replayed: answer.headers.has('torpor-replayed') }
    }
    case 'accept':
      return s.accept(rollback)
    case 'fork':
      sessions[Name] = (await s.fork(Name))[0]
      return
    case 'delete by id':
      return void (await client.api.DELETE('/v1/actors/{id}', { params: { path: { id: ID } } }))
    case 'delete snapshot':
      return void (await client.api.DELETE('/v1/templates/{name}', { params: { path: { name: Name } } }))
    case 'feed':
      return (await s.start(Text, { stdin: true })).write('input')
    case 'run until': {
      const cancel = new AbortController()
      const running = s.run(Text, { signal: cancel.signal }).catch(() => {})
      while (!existsSync(File)) await sleep(10)
      cancel.abort()
      return running
    }
    case 'wait twice': {
      const process = await s.start(Text, { stdin: true })
      await Promise.race([process.wait(), sleep(1000 * Seconds)])
      const [ended] = await Promise.all([process.wait(), process.closeStdin()])
      return result(ended)
    }
    case 'read and wait': {
      const process = await s.start(Text)
      const pieces = []
      const reading = async () => {
        for await (const { data } of process.output()) pieces.push(await sleep(1, data))
      }
      const [, ended] = await Promise.all([reading(), process.wait()])
      return { Exit: ended.exitCode, Sum: sum(Buffer.concat(pieces)) }
    }
    case 'snapshot':
    case 'rewind':
    case 'remove':
      return void (await s[Op](Name))
    case 'pause':
    case 'reboot':
    case 'delete':
    case 'save':
      return void (await s[Op]())
    case 'rebase':
      return void (await s.rebase(Name, Text))
    case 'cancel timer':
      return s.cancelTimer(Name)
    case 'timers':
      return { Text: (await s.timers()).map((timer) => timer.name).join(' ') }
    case 'list':
      return { Text: (await s.listFiles(Name)).map((e) => `${e.name}:${e.type}:${e.size}`).join(' ') }
    case 'run':
      return result(await s.run(Text, { stdin: File && readFileSync(File), cwd: Name, env: Env, timeoutMs: Seconds && 1000 * Seconds }))
    case 'detach': {
      const process = await s.start(Text, { timeoutMs: Seconds && 1000 * Seconds })
      await process.detach()
      return { PID: process.pid }
    }
    case 'attach':
      return result(await (await s.attach(PID)).wait())
    case 'write':
      return s.writeFile(Name, createReadStream(File))
    case 'read':
      return { Sum: sum(await s.readFile(Name)) }
  }
}

function failure(e) {
  const out = { Code: e.code, Detail: e.message, Key: e.key }
  if (e instanceof RollbackError) {
    rollback = e
    return { ...out, Error: 'rollback', Undid: answers.map((answer) => e.undid(answer)) }
  }
  if (e instanceof TorporError) return { ...out, Error: e.putBack ? 'put back' : 'refusal' }
  return { ...out, Error: e instanceof AgentError ? 'agent' : 'input' }
}

for await (const line of createInterface({ input: process.stdin })) {
  console.log(JSON.stringify((await perform(JSON.parse(line)).catch(failure)) ?? {}))
}
