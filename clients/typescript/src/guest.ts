// Calls of the guest agent, which is the server in an actor that runs commands and handles files.

import { setTimeout as sleep } from 'node:timers/promises'

import type { Bound } from './bound.js'
import { afterBeginning, AgentError, TorporError, unconfirmed } from './errors.js'
import { type Answer, type Call, encode, parseObject } from './transport.js'

const port = '49983'

// A slow call that always fails also looks like a lost answer, so the repeats are counted.
const mostRepeats = 10
const cleanupTime = 5000
/** A cleanup in the background keeps its program from ending, so it has a bound too. */
const longestCleanup = 30_000

const codeOfStatus: Record<number, string> = {
  400: 'invalid_argument',
  401: 'unauthenticated',
  403: 'permission_denied',
  404: 'not_found',
  409: 'already_exists',
  507: 'resource_exhausted',
}

async function refusal(response: Response): Promise<AgentError> {
  const { code, message } = parseObject(await response.text())
  if (typeof message !== 'string') {
    // The status is not enough: an older agent answers 404 to a call that it does not have.
    return new AgentError('internal', `the guest agent answered ${response.status}, and may be too old for this call`)
  }
  return new AgentError(typeof code === 'string' ? code : (codeOfStatus[response.status] ?? 'internal'), message)
}

export function postJSON(target: string, message: unknown, headers?: Record<string, string>): Call {
  return { method: 'POST', target, headers: { ...headers, 'content-type': 'application/json' }, body: encode(message) }
}

export function postBytes(target: string, body: Uint8Array, headers: Record<string, string>): Call {
  return { method: 'POST', target, headers: { ...headers, 'content-type': 'application/octet-stream' }, body }
}

export class Guest {
  constructor(
    readonly bound: Bound,
    readonly user?: string,
    readonly signal?: AbortSignal,
  ) {}

  /** Delivers a call once. It returns undefined if the agent has had the call, and its answer is lost. */
  async send(call: Call): Promise<Answer | undefined> {
    const headers = { ...call.headers, 'torpor-port': port, ...(this.user ? { 'agent-user': this.user } : {}) }
    let answer: Answer
    try {
      answer = await this.bound.send({ signal: this.signal, ...call, target: 'http/' + call.target, headers, toAgent: true })
    } catch (error) {
      if (error instanceof TorporError && error.code === 'already_ran') return undefined
      if (error instanceof TorporError && error.code === 'port_closed') {
        error.message = 'the actor has no guest agent: use the template base, or one made with --agent'
      }
      throw error
    }
    if (!answer.response.ok) throw await refusal(answer.response)
    return answer
  }

  /** Makes a call that is harmless to repeat, until it has the answer. */
  async repeat(call: Call): Promise<Response> {
    for (let i = 0; i < mostRepeats; i++) {
      const answer = await this.send(call).catch(i > 0 ? afterBeginning : undefined)
      if (answer) return answer.response
    }
    throw unconfirmed(`its answer was lost ${mostRepeats} times`)
  }

  /** Makes a call whose failure nobody could mend, even after an abort. If that is slow, it goes on in the background. */
  async cleanUp(target: string, message: unknown): Promise<void> {
    const signal = AbortSignal.timeout(longestCleanup)
    await Promise.race([this.send({ ...postJSON(target, message), signal }).catch(() => {}), sleep(cleanupTime, undefined, { ref: false })])
  }
}

/** The body of an answer, which a move or a fault may cut at any point. */
export class Body {
  isWhole = false
  readonly #reader: ReadableStreamDefaultReader<Uint8Array> | undefined

  constructor(
    readonly guest: Guest,
    readonly answer: Answer,
  ) {
    this.#reader = answer.response.body?.getReader()
  }

  /** Returns the next bytes, or undefined once the body has ended or been cut. */
  async read(): Promise<Uint8Array | undefined> {
    const { turn, attempt } = this.answer
    try {
      const chunk = this.#reader && (await this.guest.bound.transport.routers.watch(turn, attempt, this.#reader.read())).value
      this.isWhole = !chunk
      return chunk
    } catch {
      this.guest.signal?.throwIfAborted()
      return undefined
    }
  }

  close(): void {
    if (!this.isWhole) this.answer.attempt.abort()
  }

  /** Reads what is left of a body that is about to end, so that its connection can be used again. */
  async finish(): Promise<void> {
    if (await this.read()) throw new AgentError('internal', 'the guest agent sent more after its last message')
  }
}

/** Spaces out the tries of a transfer that makes no progress. */
export class Backoff {
  #waited = 0

  constructor(readonly guest: Guest) {}

  async pause(cause: string, forever = false): Promise<void> {
    if (this.#waited > this.guest.bound.transport.routers.patience && !forever) throw unconfirmed(cause)
    const pause = Math.min(10 + this.#waited / 2, 250)
    this.#waited += pause
    await sleep(pause)
  }
}
