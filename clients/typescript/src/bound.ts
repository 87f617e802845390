// Calls that keep to one actor, and to one count of its rollbacks.

import { type Actor, type Code, type History, historyOf, RollbackError, TorporError } from './errors.js'
import { type Answer, type Call, segment, type Transport } from './transport.js'

const mayBeRollback: Code[] = ['state_lost', 'interrupted', 'rolled_back', 'unconfirmed']

export function actorPath(id: string): string {
  return '/v1/actors/' + segment(id)
}

export async function readStatus(transport: Transport, id: string, uid?: string, signal?: AbortSignal): Promise<[Actor, History]> {
  const { response } = await transport.send({ method: 'GET', target: actorPath(id), headers: uid ? { 'torpor-uid': uid } : {}, signal })
  const status = (await response.json()) as Actor
  return [status, historyOf(response.headers.get('torpor-uid')!, status)]
}

/** Work of several calls holds on to one of these, so it never goes on across a rollback, even one that its session accepts. */
export class Bound {
  constructor(
    readonly transport: Transport,
    readonly id: string,
    readonly history: History,
  ) {}

  /** The call's target is what follows the actor's own path. */
  async send(call: Call): Promise<Answer> {
    const { uid, rollbacks } = this.history
    const headers = { ...call.headers, 'torpor-uid': uid, 'torpor-expect-rollbacks': String(rollbacks) }
    try {
      return await this.transport.send({ ...call, target: `${actorPath(this.id)}/${call.target}`, headers })
    } catch (error) {
      if (!(error instanceof TorporError) || !mayBeRollback.includes(error.code) || error.putBack) throw error
      // If the status cannot be read, and it was a rollback, the next call finds that out.
      const [status] = await readStatus(this.transport, this.id, uid, call.signal).catch(() => [])
      throw status && status.rollbacks !== rollbacks ? new RollbackError(error, status, this.history) : error
    }
  }
}
