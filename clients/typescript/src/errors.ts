// The errors that a call can throw.

import type { components } from './schema.js'

export type Actor = components['schemas']['Actor']
type SeqRange = components['schemas']['SeqRange']

/** One of the API's codes, or `not_torpor` for an answer that is not from Torpor. */
export type Code = components['schemas']['Code'] | 'not_torpor'

/**
 * The cluster has refused a call, or could not be reached. With the code `unconfirmed`, it is not known whether the call had its
 * effect. A request can then be sent again with its `key`, and will not run twice.
 */
export class TorporError extends Error {
  override name = 'TorporError'
  /** The actor's memory cannot be restored, so a retry is of no use. */
  needsReboot = false
  /** The actor may have finished the request after it was rolled back. */
  inPart = false
  /** The whole cluster has gone back in time. See `Client.acceptPutBack`. */
  putBack = false

  constructor(
    public code: Code,
    message: string,
    public key?: string,
    options?: ErrorOptions,
  ) {
    super(message, options)
  }
}

export function unconfirmed(cause: unknown, key?: string): TorporError {
  const why = cause instanceof Error ? cause.message : String(cause)
  return new TorporError('unconfirmed', `it is not known whether the call had its effect: ${why}`, key, { cause })
}

/** Keeps the refusal of a later part of some work from being taken to mean that the whole did nothing. */
export function afterBeginning(error: unknown): never {
  if (error instanceof TorporError && !error.putBack && error.code !== 'not_found') {
    if (error.code !== 'unconfirmed') error.message = `the work has begun, but could not be followed: ${error.message}`
    error.code = 'unconfirmed'
    error.key = undefined
  }
  throw error
}

/** The guest agent has refused a call, with a code such as `not_found` or `permission_denied`. */
export class AgentError extends Error {
  override name = 'AgentError'

  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message)
  }
}

export function hasAgentCode(error: unknown, ...codes: string[]): error is AgentError {
  return error instanceof AgentError && codes.includes(error.code)
}

/** An actor's count of rollbacks, and the requests that those have undone. */
export interface History {
  uid: string
  rollbacks: number
  lost: SeqRange[]
  inPart: SeqRange[]
}

export function historyOf(uid: string, status: Actor): History {
  return { uid, rollbacks: status.rollbacks, lost: status.lost, inPart: status.in_part }
}

/**
 * An actor has gone back to a checkpoint. Each call of its session throws this, until `Session.accept`.
 * `code` is that of the call which found out. With `state_lost`, that call did nothing.
 */
export class RollbackError extends TorporError {
  override name = 'RollbackError'
  /** It tells the actor from the earlier and later ones of its id. */
  readonly uid: string
  readonly #accepted: History

  constructor(
    cause: TorporError,
    readonly status: Actor,
    accepted: History,
  ) {
    super(cause.code, `actor ${status.id} has been rolled back: ${cause.message}`, cause.key, { cause })
    this.inPart = cause.inPart
    this.uid = accepted.uid
    this.#accepted = accepted
  }

  /** Whether this rollback has undone any of the request that got an answer. Ask `undidInPart` before you send it again. */
  undid(answer: Response): boolean {
    const seq = seqOf(answer)
    const before = this.#accepted
    const now = this.status
    // Only a restore from a backup lowers the count, and it takes the count to just below its next_seq.
    const all = now.restores ?? []
    const restores = now.rollbacks < before.rollbacks ? all.slice(-1) : all.filter((r) => r.next_seq - 1 > before.rollbacks)
    if (restores.length > 0 && Number(answer.headers.get('torpor-rollbacks')) > now.rollbacks) {
      return true // The cluster that answered had gone further than the restore could know.
    }
    if (restores.some((r) => r.last_seq < seq && seq < r.next_seq)) return true
    if (among(seq, now.in_part)) return !among(seq, before.inPart) || (among(seq, now.lost) && !among(seq, before.lost))
    // A rewind can undo the rest of a request that was accepted as undone in part.
    return among(seq, now.lost) && (!among(seq, before.lost) || among(seq, before.inPart))
  }

  /** Whether the guest still has the start of an undone request, and so may finish it. A repeat could do its work twice. */
  undidInPart(answer: Response): boolean {
    return this.undid(answer) && among(seqOf(answer), this.status.in_part)
  }
}

function seqOf(answer: Response): number {
  const seq = answer.headers.get('torpor-seq')
  if (seq === null) throw new TypeError('that is not the answer of a guest')
  return Number(seq)
}

function among(seq: number, ranges: SeqRange[]): boolean {
  return ranges.some((r) => r.first_seq <= seq && seq <= r.last_seq)
}
