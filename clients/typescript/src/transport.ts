// Safe retries.
//
// A call is "in doubt" once some attempt may have had its effect: its connection broke, or a router answered `unconfirmed`.
// From then on it is repeated only if that is harmless. If it is given up, its error is `unconfirmed`, whatever the last attempt said,
// so that the caller never takes it for a call that did nothing.
//
// Three things make a repeat harmless. A request's key keeps it from running twice. Its revision keeps it from an actor that has been
// created since. And the attempt after a doubtful one ends its series, so that the doubtful one cannot arrive late and undo a later call.
// The repeat of a deletion also names a revision from before its first attempt, and so spares what has been created since.

import { setTimeout as sleep } from 'node:timers/promises'

import { type Code, TorporError, unconfirmed } from './errors.js'
import type { Routers } from './routers.js'

export const keyHeader = 'idempotency-key'

// The pause between two attempts begins at the first, and doubles up to the longest. Both are in ms.
const firstPause = 50
const longestPause = 2000

/** A router hangs up on a larger body for a guest, which would look like a broken connection. */
const mostForGuest = 64 << 20

const toGuestPath = /^\/v1\/actors\/[^/]+\/http\//
const keyedPath = /^\/v1\/actors\/[^/]+\/(fork|snapshot|reboot|rewind|http\/.*)$/
const repeatablePath = /^\/v1\/(build-cache|actors(\/[^/]+(\/(pause|resume|prefetch|fork|snapshot|reboot|rewind|export|http\/.*))?)?)$/
const harmlessIfLatePath = /^\/v1\/(build-cache|actors\/[^/]+\/(prefetch|export))$/
const deletesByNamePath = /^\/v1\/(actors\/|templates\/|secrets\/|tenants\/|webhook)/

const saysNothingOfEarlierAttempts: Code[] = ['unauthenticated', 'forbidden', 'not_found', 'state_lost', 'over_quota', 'port_closed']

export interface Call {
  method: string
  /** The path and the query. */
  target: string
  headers?: Record<string, string>
  body?: Uint8Array | string
  signal?: AbortSignal
  /** The caller reads the answer's body, and copes if that is cut. */
  stream?: boolean
  toAgent?: boolean
}

export interface Answer {
  response: Response
  /** These name the router that the rest of a stream comes from, and can break the stream off. */
  turn: number
  attempt: AbortController
}

export function newName(): string {
  return crypto.randomUUID().replaceAll('-', '')
}

/** Quotes one part of a path. A URL would drop the parts that are refused here, and so mean another call. */
export function segment(name: unknown): string {
  if (typeof name !== 'string' || ['', '.', '..'].includes(name)) throw new TypeError(`${JSON.stringify(name)} is not a name`)
  return encodeURIComponent(name)
}

export function asBytes(name: string, data: Uint8Array | string): Uint8Array {
  if (typeof data === 'string') return Buffer.from(data)
  if (data instanceof Uint8Array) return data
  throw new TypeError(`${name} must be a string or a Uint8Array`)
}

/** Returns JSON. It refuses text that is not Unicode, which a server would change into other text. */
export function encode(message: unknown): string {
  return JSON.stringify(message, (key, value: unknown) => {
    if (typeof value === 'string' && /\p{Surrogate}/u.test(value)) throw new TypeError(`${key} has half of a surrogate pair`)
    return value
  })
}

/** Returns the code of a refusal. */
function errorCode({ status, headers }: Response): Code | undefined {
  // A server's error that has neither header is from a load balancer that has lost its router, which may have had the call.
  const fromBalancer = status >= 500 && !headers.has('torpor-epoch')
  return (headers.get('torpor-error') as Code | null) ?? (fromBalancer ? 'unconfirmed' : undefined)
}

export function parseObject(text: string): Record<string, unknown> {
  try {
    return Object(JSON.parse(text)) as Record<string, unknown>
  } catch {
    return {}
  }
}

async function refusal(url: string, response: Response, key?: string): Promise<TorporError> {
  const text = await response.text()
  const body = parseObject(text)
  const detail = typeof body.detail === 'string' ? body.detail : `${url} answered ${response.status}: ${text.slice(0, 200).trim()}`
  const error = new TorporError(errorCode(response) ?? 'not_torpor', detail, key)
  error.needsReboot = body.needs_reboot === true
  error.inPart = body.in_part === true
  error.putBack = body.put_back === true
  return error
}

/** Turns a failure of fetch into `not_delivered` if it surely came before any connection, and else into `unconfirmed`. */
function failureOf(url: string, failure: unknown, key?: string): TorporError {
  const outer = (failure instanceof Error && failure.cause) || failure
  const cause = Object(outer instanceof AggregateError ? outer.errors[0] : outer) as NodeJS.ErrnoException
  const code = String(cause.code)
  if (['UND_ERR_INVALID_ARG', 'UND_ERR_NOT_SUPPORTED'].includes(code) || cause.message === 'bad port') {
    throw new TypeError(`fetch cannot send the request: ${cause.message}`, { cause })
  }
  if (cause.syscall === 'connect' || cause.syscall === 'getaddrinfo' || /CONNECT_TIMEOUT|CERT|LEAF_SIGNATURE|WRONG_VERSION/.test(code)) {
    return new TorporError('not_delivered', `cannot connect to ${url}: ${cause.message}`, key, { cause })
  }
  return new TorporError('unconfirmed', `the connection to ${url} broke: ${cause.message}`, key, { cause })
}

export class Transport {
  /** It is thrown by each call, until the user has accepted it. */
  putBack: TorporError | undefined
  readonly #token: string
  #revision = '0'
  #series = '0'
  #hasConnected = false

  constructor(
    readonly routers: Routers,
    token: string,
  ) {
    this.#token = token
  }

  /** Tries a call until it has an answer, and throws a refusal. */
  async send(call: Call): Promise<Answer> {
    const { method, signal } = call
    const path = call.target.split('?')[0]!
    const toGuest = toGuestPath.test(path)
    if (toGuest && call.body && call.body.length > mostForGuest) {
      throw new TorporError('too_large', `the body has ${call.body.length} bytes, and the most is ${mostForGuest}`)
    }
    const repeatable = method === 'GET' || method === 'DELETE' || repeatablePath.test(path)
    const changesState = toGuest || method !== 'GET'
    const hasSeries = repeatable && changesState && !toGuest && !harmlessIfLatePath.test(path)
    // The answer to a repeat tells whether an interrupted call was undone, and the guest agent's calls can go on from there.
    const doubtful: Code[] = call.toAgent ? ['unconfirmed', 'interrupted'] : ['unconfirmed']

    // A Request throws if the method or a header is bad, which a failure of fetch would not tell from a broken connection.
    const sent = new Headers(new Request(this.routers.url(0), { method, headers: call.headers, body: call.body && '' }).headers)
    if (!call.headers?.['content-type']) sent.delete('content-type')
    sent.set('authorization', `Bearer ${this.#token}`)
    if (!sent.has('accept-encoding')) sent.set('accept-encoding', 'identity')
    if (keyedPath.test(path) && !sent.has(keyHeader)) sent.set(keyHeader, newName())
    if (hasSeries) sent.set('torpor-series', this.#series)
    const key = sent.get(keyHeader) ?? undefined
    const deletesByName = method === 'DELETE' && !toGuest && deletesByNamePath.test(path) && !call.target.includes('?uid=')
    const firstRevision = deletesByName && (await this.#readRevision(signal))

    let inDoubt = false
    const giveUp = (error: unknown) => (inDoubt ? unconfirmed(error, key) : error)
    let since = performance.now()
    let failures = 0
    for (;;) {
      if (signal?.aborted) throw giveUp(signal.reason)
      if (this.putBack) throw giveUp(this.putBack)
      sent.set('torpor-revision', this.#revision)
      const turn = this.routers.turn
      const url = this.routers.url(turn)
      const attempt = new AbortController()
      let pause = (Math.min(firstPause * 2 ** failures, longestPause) * (1 + Math.random())) / 2
      const response = await this.routers
        .watch(turn, attempt, fetchOnce(url, call, sent, attempt))
        .catch((failure: unknown) => failureOf(url, failure, key))
      this.#hasConnected ||= !(response instanceof TorporError && response.code === 'not_delivered')

      let error: TorporError
      if (response instanceof TorporError) {
        if (signal?.aborted) throw unconfirmed(signal.reason, key)
        error = response
      } else {
        this.#revision = response.headers.get('torpor-revision') ?? this.#revision
        if (!errorCode(response) && (toGuest || response.ok)) return { response, turn, attempt }
        error = await refusal(url, response, key)
        if (error.putBack) {
          this.putBack = error
          continue
        }
        const series = response.headers.get('torpor-series')
        if (hasSeries && series && series !== sent.get('torpor-series')) {
          this.#series = series
          sent.set('torpor-series', series)
          sent.delete('torpor-end-series')
          continue
        }
        const retryAfter = response.headers.get('retry-after') ?? ''
        if (error.code === 'not_delivered' && retryAfter === '0' && this.#revision !== sent.get('torpor-revision')) {
          continue // The actor is newer than the revision, and that was no failure.
        }
        if (/^\d+$/.test(retryAfter)) pause = 1000 * Number(retryAfter)
      }

      if (inDoubt && error.code === 'not_found' && method === 'DELETE' && !toGuest) {
        return { response: new Response(null, { status: 204 }), turn, attempt } // An earlier attempt has deleted it.
      }
      if (changesState && saysNothingOfEarlierAttempts.includes(error.code)) throw giveUp(error)
      if (doubtful.includes(error.code)) {
        if (!inDoubt) since = performance.now()
        inDoubt = true
        if (hasSeries) sent.set('torpor-end-series', 'true')
        if (firstRevision) sent.set('torpor-first-revision', firstRevision)
      } else if (error.code !== 'not_delivered' && error.code !== 'overloaded') {
        throw error
      }

      failures++
      this.routers.leave(turn)
      // Each router gets a try. If none has ever taken a connection, the address is most likely a mistake.
      const isTooLate = failures >= this.routers.urls.length && (performance.now() - since >= this.routers.patience || !this.#hasConnected)
      if (isTooLate || error.needsReboot || (inDoubt && !repeatable)) throw giveUp(error)
      await sleep(pause, undefined, { signal }).catch(() => {}) // The next round sees the abort.
    }
  }

  async #readRevision(signal?: AbortSignal): Promise<string> {
    const { response } = await this.send({ method: 'GET', target: '/v1/revision', signal })
    return ((await response.json()) as { revision: string }).revision
  }
}

async function fetchOnce(url: string, call: Call, headers: Headers, attempt: AbortController): Promise<Response> {
  const signal = call.signal ? AbortSignal.any([call.signal, attempt.signal]) : attempt.signal
  const response = await fetch(url + call.target, { method: call.method, headers, body: call.body, signal, redirect: 'manual' })
  if (call.stream && response.ok) return response
  const body = await response.arrayBuffer()
  return new Response(body.byteLength > 0 ? body : null, response)
}
