// The guest agent's streams.
//
// The agent numbers a stream's messages, and keeps them under the stream's name. So when a response is cut, as it is if the actor moves,
// the stream resumes after the last message that has been read. A frame is a byte of flags, a length of 4 bytes, and the message.

import { afterBeginning, AgentError } from './errors.js'
import { Backoff, Body, type Guest } from './guest.js'
import { encode, newName } from './transport.js'

const headSize = 5
const flagLast = 2
/** A raw message has its number in 8 bytes and its channel in one, and then output as it is. */
const flagRaw = 0x80
const stderrChannel = 2

/** The guest may be hostile, so a message has a bound. */
const mostMessage = 1 << 20
/** The agent keeps a larger stream or file until it is released. */
export const keptAbove = 256 << 10

/** A piece of what a command has printed. */
export interface Output {
  channel: 'stdout' | 'stderr'
  data: Buffer
}

export interface Event {
  start?: { pid: number; dropped?: number }
  raw?: Output
  /** An older agent sends output so, in base64. */
  data?: Record<string, string>
  end?: { exitCode: number; signal?: number; timedOut?: boolean }
}

interface Last {
  more?: boolean
  release?: boolean
  error?: { code: string; message: string }
}

export class Stream {
  hasResumed = false
  readonly #name = newName()
  #after = 0
  #size = 0
  #body: Body | undefined
  #buffer = Buffer.alloc(0)
  #hasEnded = false

  constructor(readonly guest: Guest) {}

  async open(target: string, message: unknown, headers: Record<string, string>): Promise<void> {
    await this.#switch(target, message, { ...headers, 'agent-stream': this.#name, 'agent-releases': 'true' })
  }

  /** Returns the next message's event, or undefined at the stream's end. */
  async next(): Promise<Event | undefined> {
    const backoff = new Backoff(this.guest)
    while (!this.#hasEnded) {
      const body = this.#body
      if (!body) {
        await this.#resume()
        if (!this.#body) await backoff.pause('the answers about the command keep being lost')
        continue
      }
      const frame = await this.#readFrame(body)
      if (!frame) {
        // A quiet command may meet any number of moves. Only a faulty agent ends a response with no last frame.
        this.#closeBody()
        await backoff.pause('the guest agent keeps ending its answer early', !body.isWhole)
      } else if (frame.flags === flagLast) {
        await this.#endResponse(body, JSON.parse(frame.message.toString()) as Last)
      } else {
        return this.#parse(frame.flags, frame.message)
      }
    }
    return undefined
  }

  /** Gives the stream up. It leaves its process to run on, or else kills the one that it may have started. */
  async release(how: { kill?: boolean } = {}): Promise<void> {
    this.#hasEnded = true
    this.#closeBody()
    await this.guest.cleanUp('agent.Stream/Release', { stream: this.#name, after: this.#after, ...how })
  }

  #parse(flags: number, message: Buffer): Event {
    const raw = (): Output => ({ channel: message[8] === stderrChannel ? 'stderr' : 'stdout', data: message.subarray(9) })
    const { seq, event } =
      flags === flagRaw
        ? { seq: Number(message.readBigUInt64BE()), event: { raw: raw() } }
        : (JSON.parse(message.toString()) as { seq?: number; event?: Event })
    if (seq !== this.#after + 1) throw new AgentError('internal', `the guest agent sent message ${seq} after ${this.#after}`)
    this.#after = seq
    this.#size += message.length
    return event ?? {}
  }

  async #readFrame(body: Body): Promise<{ flags: number; message: Buffer } | undefined> {
    for (;;) {
      const buffer = this.#buffer
      if (buffer.length >= headSize) {
        const length = buffer.readUInt32BE(1)
        if (length > mostMessage) throw new AgentError('internal', `the guest agent sent a message of ${length} bytes`)
        if (buffer.length >= headSize + length) {
          this.#buffer = buffer.subarray(headSize + length)
          return { flags: buffer.readUInt8(), message: buffer.subarray(headSize, headSize + length) }
        }
      }
      const chunk = await body.read()
      if (!chunk) return undefined
      this.#buffer = Buffer.concat([buffer, chunk])
    }
  }

  async #endResponse(body: Body, last: Last): Promise<void> {
    if (last.more) return this.#resume()
    // The stream is over only when its response has ended, which waits for a checkpoint if the command has synced a file.
    await body.finish()
    this.#closeBody()
    if (!body.isWhole) return
    this.#hasEnded = true
    if (last.release || this.#size > keptAbove / 4) await this.release()
    if (last.error) throw new AgentError(last.error.code, last.error.message)
  }

  async #resume(): Promise<void> {
    this.hasResumed = true
    await this.#switch('agent.Stream/Resume', { stream: this.#name, after: this.#after }, {}).catch(afterBeginning)
  }

  /** Reads on from a new response. The last is closed only once that has begun, so that the actor is never idle between them. */
  async #switch(target: string, message: unknown, extra: Record<string, string>): Promise<void> {
    const body = Buffer.concat([Buffer.alloc(headSize), Buffer.from(encode(message))])
    body.writeUInt32BE(body.length - headSize, 1)
    const headers = { ...extra, 'content-type': 'application/connect+json', 'agent-raw': 'true' }
    const answer = await this.guest.send({ method: 'POST', target, headers, body, stream: true }).finally(() => this.#closeBody())
    this.#body = answer && new Body(this.guest, answer)
  }

  #closeBody(): void {
    this.#body?.close()
    this.#body = undefined
    this.#buffer = Buffer.alloc(0)
  }
}
