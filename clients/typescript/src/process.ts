// Commands in an actor.

import { setImmediate } from 'node:timers/promises'

import { afterBeginning, AgentError, hasAgentCode, RollbackError, unconfirmed } from './errors.js'
import { Backoff, type Guest, postBytes, postJSON } from './guest.js'
import { type Output, Stream } from './stream.js'
import { asBytes, newName } from './transport.js'

export type { Output }

const inputPart = 4 << 20
const sigkill = 9
const startPath = 'process.Process/Start'

export interface CommandOptions {
  cwd?: string
  env?: Record<string, string>
  /** The command is killed after so long. */
  timeoutMs?: number
}

/** How a command ended, and what it printed. */
export interface Result {
  /** A signal gives 128 plus its number. It is null if the command has timed out, or still runs. */
  exitCode: number | null
  stdout: Buffer
  stderr: Buffer
  timedOut: boolean
  /** The standard output as UTF-8. */
  readonly text: string
}

/** A command that runs. It holds its actor awake until its output has been read to the end, or it is detached. */
export class Process {
  readonly #stream: Stream
  #exitCode: number | null = null
  #timedOut = false
  /** It has what has been read, and neither yielded nor returned. */
  #unread: Output[] = []
  /** It is the read that is under way, which all who wait for more share. */
  #reading: Promise<boolean> | undefined
  /** It counts the loops over `output` that have begun and not ended. A `wait` takes no output away from those. */
  #readers = 0
  #result: Result | undefined

  constructor(
    stream: Stream,
    readonly pid: number,
    /** How many bytes of earlier output the guest agent has not kept. */
    readonly dropped: number,
  ) {
    this.#stream = stream
  }

  /** Yields what the command prints, until it ends. It goes on across a pause, a move or a router's death. */
  async *output(): AsyncGenerator<Output, void> {
    this.#readers++
    try {
      while (this.#unread.length > 0 || (await this.#readMore()) || this.#unread.length > 0) {
        const piece = this.#unread.shift()
        if (piece) yield piece
      }
    } finally {
      this.#readers--
    }
  }

  /** Waits for the command's end. The result has the output that `output` has not yielded. */
  async wait(): Promise<Result> {
    while (await this.#readMore());
    if (this.#readers > 0) await setImmediate() // A loop that keeps up takes its last pieces now.
    return (this.#result ??= this.#takeResult())
  }

  #takeResult(): Result {
    const pieces = { stdout: [] as Buffer[], stderr: [] as Buffer[] }
    for (const { channel, data } of this.#unread) pieces[channel].push(data)
    if (this.#readers === 0) this.#unread = []
    const stdout = Buffer.concat(pieces.stdout)
    return {
      exitCode: this.#exitCode,
      stdout,
      stderr: Buffer.concat(pieces.stderr),
      timedOut: this.#timedOut,
      get text() {
        return stdout.toString()
      },
    }
  }

  /** Sends input, once. It throws an AgentError with the code `broken_pipe` if the command takes no more. */
  async write(input: Uint8Array | string): Promise<void> {
    const data = asBytes('input', input)
    for (let offset = 0; offset < data.length; offset += inputPart) {
      await this.#writePart(data.subarray(offset, offset + inputPart)).catch(offset > 0 ? afterBeginning : undefined)
    }
  }

  async closeStdin(): Promise<void> {
    await this.#control('CloseStdin', {})
  }

  /** Sends a signal, or else SIGKILL, to the command's process group, unless it has ended. */
  async kill(signal = sigkill): Promise<void> {
    await this.#control('SendSignal', { signal })
  }

  /** Leaves the command to run in the background. `Session.attach` gives what it prints. */
  async detach(): Promise<void> {
    await this.#stream.release()
  }

  /** Reads one event, and returns false at the stream's end. */
  #readMore(): Promise<boolean> {
    return (this.#reading ??= this.#readEvent().finally(() => (this.#reading = undefined)))
  }

  async #readEvent(): Promise<boolean> {
    const event = await this.#stream.next().catch((error: unknown) => {
      if (!hasAgentCode(error, 'deadline_exceeded')) throw error
      this.#timedOut = true
    })
    if (!event) return false
    if (event.raw) this.#unread.push(event.raw)
    for (const [channel, data] of Object.entries(event.data ?? {})) {
      this.#unread.push({ channel: channel === 'stderr' ? 'stderr' : 'stdout', data: Buffer.from(data, 'base64') })
    }
    if (event.end?.timedOut) this.#timedOut = true
    else if (event.end) this.#exitCode = event.end.signal ? 128 + event.end.signal : event.end.exitCode
    return true
  }

  async #control(method: string, message: object): Promise<void> {
    try {
      await this.#stream.guest.send(postJSON('process.Process/' + method, { process: { pid: this.pid }, ...message }))
    } catch (error) {
      if (!hasAgentCode(error, 'not_found')) throw error
    }
  }

  /** An answer that is lost may have been a refusal. So the part is then sent again, and the agent drops it if it has it. */
  async #writePart(part: Uint8Array): Promise<void> {
    const guest = this.#stream.guest
    const headers = { 'agent-input': newName() }
    const backoff = new Backoff(guest)
    for (let again = ''; ; ) {
      try {
        if (await guest.send(postBytes(`agent.Input/Write?pid=${this.pid}${again}`, part, headers))) return
        again = '&again=true'
        await backoff.pause('the answers to the input keep being lost')
      } catch (error) {
        if (hasAgentCode(error, 'not_found', 'failed_precondition')) throw new AgentError('broken_pipe', error.message)
        if (again && !(error instanceof AgentError)) afterBeginning(error)
        if (!hasAgentCode(error, 'resource_exhausted')) throw error
        await backoff.pause('the command has yet to read its earlier input', true)
      }
    }
  }
}

export async function follow(guest: Guest, target: string, message: unknown, headers: Record<string, string>): Promise<Process> {
  const stream = new Stream(guest)
  guest.signal?.throwIfAborted()
  const opening = stream.open(target, message, headers).then(() => stream.next())
  const first = await opening.catch(async (error: unknown) => {
    if (guest.signal?.aborted) await stream.release({ kill: target === startPath }) // Nobody would know the command's pid.
    // After a resumption, the agent may just have forgotten the stream.
    throw target === startPath && stream.hasResumed && hasAgentCode(error, 'not_found') ? unconfirmed(error) : error
  })
  if (!first?.start) throw new AgentError('internal', 'the guest agent did not say which process it is')
  return new Process(stream, first.start.pid, first.start.dropped ?? 0)
}

export async function start(guest: Guest, command: string | readonly string[], options: CommandOptions, extra: object): Promise<Process> {
  const [cmd, ...args] = typeof command === 'string' ? ['sh', '-c', command] : command
  const { cwd, env, timeoutMs } = options
  if (cmd === undefined) throw new TypeError('the command is empty')
  if (timeoutMs !== undefined && !(timeoutMs > 0 && timeoutMs < Infinity)) {
    throw new RangeError(`timeoutMs is ${timeoutMs}, and must be a positive number`)
  }
  const headers: Record<string, string> = timeoutMs ? { 'connect-timeout-ms': String(Math.ceil(timeoutMs)) } : {}
  return follow(guest, startPath, { process: { cmd, args, envs: env, cwd }, ...extra }, headers)
}

/** Gives a command its input, and waits for its end. If that fails or is aborted, the command is killed. */
export async function finish(guest: Guest, process: Process, stdin?: Uint8Array): Promise<Result> {
  const waiting = process.wait()
  try {
    return await (stdin === undefined ? waiting : Promise.race([waiting, feed(process, stdin).then(() => waiting)]))
  } catch (error) {
    if (!(error instanceof RollbackError)) {
      await guest.cleanUp('process.Process/SendSignal', { process: { pid: process.pid }, signal: sigkill })
      await process.detach()
    }
    throw error
  }
}

/** After an error the input stays open. If it were closed, the command would take a part of it for the whole. */
async function feed(process: Process, stdin: Uint8Array): Promise<void> {
  try {
    await process.write(stdin)
    await process.closeStdin()
  } catch (error) {
    if (!hasAgentCode(error, 'broken_pipe')) afterBeginning(error)
  }
}
