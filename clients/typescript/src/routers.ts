// The routers of a cluster, and the watch for one that falls silent.

import { setTimeout as sleep } from 'node:timers/promises'

// A late answer does not show silence, since a guest may take an hour. So a wait that lasts this many ms starts health checks.
const firstProbeAfter = 500
const probeEvery = 2000

/** Keeps to one router until that fails, because requests stay in order best if they go through the same one. */
export class Routers {
  /** It only grows. Modulo the number of routers, it is the index of the one in use. */
  turn = 0

  constructor(
    readonly urls: string[],
    readonly patience: number,
  ) {}

  url(turn: number): string {
    return this.urls[turn % this.urls.length]!
  }

  /** Moves on to the next router, unless another call has done so already. */
  leave(turn: number): void {
    this.turn = Math.max(this.turn, turn + 1)
  }

  /** Awaits some work with a router. It aborts the work's attempt if that router is frozen, or its link is cut. */
  async watch<T>(turn: number, attempt: AbortController, work: Promise<T>): Promise<T> {
    let watching: AbortController | undefined
    const giveUp = () => {
      this.leave(turn)
      attempt.abort(new Error(`${this.url(turn)} has stopped answering`))
    }
    const timer = setTimeout(() => {
      watching = new AbortController()
      this.#awaitSilence(turn, watching.signal).then(giveUp, () => {}) // It fails only because the work has ended.
    }, firstProbeAfter)
    try {
      return await work
    } finally {
      clearTimeout(timer)
      watching?.abort()
    }
  }

  /** Returns once a router is silent while another is not, or has been silent for all of the client's patience. */
  async #awaitSilence(turn: number, signal: AbortSignal): Promise<void> {
    const others = this.urls.length - 1
    let heard = performance.now()
    for (let round = 0; ; round++) {
      if (!(await this.#isSilent(turn, signal))) heard = performance.now()
      else if (performance.now() - heard > this.patience) return
      else if (others > 0 && !(await this.#isSilent(turn + 1 + (round % others), signal))) return
      await sleep(probeEvery, undefined, { signal })
    }
  }

  async #isSilent(turn: number, signal: AbortSignal): Promise<boolean> {
    const timeout = AbortSignal.timeout(probeEvery)
    try {
      const response = await fetch(this.url(turn) + '/healthz', { redirect: 'manual', signal: AbortSignal.any([signal, timeout]) })
      await response.arrayBuffer()
      return false
    } catch (error) {
      signal.throwIfAborted()
      // A router that refuses connections may be stopping, and still answer the requests that it has.
      const code = (error as { cause?: { code?: string } }).cause?.code ?? ''
      return timeout.aborted || ['EHOSTUNREACH', 'ENETUNREACH', 'EHOSTDOWN'].includes(code)
    }
  }
}
