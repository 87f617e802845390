// A session with one actor.

import { actorPath, Bound, readStatus } from './bound.js'
import { type Actor, type History, historyOf, type RollbackError } from './errors.js'
import { type Content, download, type Entry, listFolder, remove, upload } from './files.js'
import { Guest } from './guest.js'
import { type CommandOptions, finish, follow, type Process, type Result, start } from './process.js'
import type { components, operations } from './schema.js'
import { asBytes, encode, keyHeader, segment, type Transport } from './transport.js'

const rememberedActors = 100_000

/** A URL drops these, or reads them as something else. They could lead a request out of its actor, with the token. */
const lostInAURL = /^[^?]*(\\|(^|\/)(\.|%2e){1,2}(\/|\?|$))|[#\t\r\n]| $/i

export type Timer = components['schemas']['Timer']
type Rebooted = operations['rebootActor']['responses'][200]['content']['application/json']

export interface CallOptions {
  body?: Uint8Array | string
  json?: unknown
  headers?: Record<string, string>
  /** A port of the guest, in place of the template's. */
  port?: number
  /** No crash can undo the request once it is answered. */
  durable?: boolean
  /** A request with an earlier one's key does not run again. */
  key?: string
  /** An abort gives the call up, as `unconfirmed` if it may have been sent. */
  signal?: AbortSignal
}

export interface GuestOptions {
  /** The guest's user who runs a command, or owns a new file. */
  user?: string
  signal?: AbortSignal
}

/**
 * A series of calls to one actor that cannot overlook a crash. After a rollback, each call that builds on the actor's work throws
 * RollbackError, and does nothing, until `accept`. Once the actor is deleted, calls throw `not_found`, even if another has its id.
 */
export class Session {
  readonly #transport: Transport
  /** It is the client's, by uid, so that a new session does not skip a rollback that no earlier one has accepted. */
  readonly #accepted: Map<string, History>
  readonly #path: string
  /** It is that of the actor which the call that gave this session has made. */
  readonly #madeUID: string | undefined
  #bound: Bound | undefined

  constructor(
    transport: Transport,
    accepted: Map<string, History>,
    readonly id: string,
    uid?: string,
  ) {
    this.#madeUID = uid
    this.#transport = transport
    this.#accepted = accepted
    this.#path = actorPath(id)
  }

  /** Sends a request to the guest, at most once, and returns its whole answer, whatever the status. */
  async call(method: string, path: string, options: CallOptions = {}): Promise<Response> {
    const { json, port, durable, key, signal } = options
    if (lostInAURL.test(path)) throw new TypeError(`the path ${JSON.stringify(path)} has a part that a URL would drop: ., .., \\ or #`)
    if (options.body !== undefined && json !== undefined) throw new TypeError('give body or json, and not both')
    const given = json === undefined ? options.body : encode(json)
    const body = given === undefined ? undefined : asBytes('body', given)
    const headers = Object.fromEntries(new Headers(options.headers))
    if (json !== undefined) headers['content-type'] ??= 'application/json'
    if (key) headers[keyHeader] = key
    if (port !== undefined) headers['torpor-port'] = String(port)
    if (durable) headers['torpor-durable'] = 'true'
    const bound = await this.#begin(signal)
    return (await bound.send({ method: method.toUpperCase(), target: 'http/' + path.replace(/^\//, ''), headers, body, signal })).response
  }

  /** Lets the session go on from where the actor was rolled back to. A later rollback is a new error. */
  async accept(rollback: RollbackError): Promise<void> {
    if (rollback.uid !== (await this.#uid())) throw new TypeError(`that is the rollback of another actor than ${this.id}`)
    this.#expect(historyOf(rollback.uid, rollback.status))
  }

  /** Describes the actor, without waking it. */
  async status(): Promise<Actor> {
    return (await readStatus(this.#transport, this.id, await this.#uid()))[0]
  }

  /** Puts the actor to sleep. No crash can then undo what the session has done. */
  async pause(): Promise<void> {
    await this.#buildOn('pause')
  }

  /** Makes up to 100 new actors with this one's memory, processes and files. All are made, or none is. */
  async fork<IDs extends string[]>(...ids: IDs): Promise<{ [I in keyof IDs]: Session }> {
    const { uids } = (await (await this.#buildOn('fork', { ids })).json()) as { uids?: Record<string, string> }
    return ids.map((id) => new Session(this.#transport, this.#accepted, id, uids?.[id])) as { [I in keyof IDs]: Session }
  }

  /** Makes a template of the actor as it is now, to rewind to or to make actors from. */
  async snapshot(name: string): Promise<void> {
    await this.#buildOn('snapshot', { name })
  }

  /** Takes the actor back to one of its snapshots. The session accepts that rollback, and no other. */
  async rewind(snapshot: string): Promise<void> {
    await this.#rollBack('rewind', { snapshot })
  }

  /** Ends the actor's processes, and starts its command afresh on the same files. The session accepts that rollback. */
  async reboot(): Promise<Rebooted> {
    return (await (await this.#rollBack('reboot')).json()) as Rebooted
  }

  /** Reboots the actor onto another template's files and command, and keeps the paths that are named. */
  async rebase(template: string, ...keep: string[]): Promise<Rebooted> {
    return (await (await this.#rollBack('reboot', { template, keep })).json()) as Rebooted
  }

  async delete(): Promise<void> {
    const uid = await this.#uid()
    await this.#manage('DELETE', `?uid=${uid}`)
    this.#accepted.delete(uid)
  }

  /** Lists the actor's timers, the earliest first. A guest sets one with the response header Torpor-Timer. */
  async timers(): Promise<Timer[]> {
    return ((await (await this.#manage('GET', '/timers')).json()) as { timers: Timer[] }).timers
  }

  async cancelTimer(name: string): Promise<void> {
    await this.#manage('DELETE', '/timers/' + segment(name))
  }

  /** Runs a command once, and waits for its end. A string is run by `sh -c`. An abort kills it. */
  async run(
    command: string | readonly string[],
    options: CommandOptions & GuestOptions & { stdin?: Uint8Array | string } = {},
  ): Promise<Result> {
    const stdin = options.stdin === undefined ? undefined : asBytes('stdin', options.stdin)
    const guest = await this.#guest(options)
    return finish(guest, await start(guest, command, options, { stdin: stdin !== undefined }), stdin)
  }

  /** Starts a command. Then read its output, or detach it. A server wants `keepAwake: false`, to sleep until a request comes. */
  async start(
    command: string | readonly string[],
    options: CommandOptions & GuestOptions & { stdin?: boolean; keepAwake?: boolean } = {},
  ): Promise<Process> {
    return start(await this.#guest(options), command, options, { stdin: options.stdin ?? false, job: options.keepAwake ?? true })
  }

  /** Returns a detached command, with the output that is kept of it. With `follow: false`, its output ends with what there is now. */
  async attach(pid: number, options: { follow?: boolean; signal?: AbortSignal } = {}): Promise<Process> {
    return follow(await this.#guest(options), 'agent.Output/Read', { process: { pid }, follow: options.follow ?? true }, {})
  }

  /** Makes or replaces a file of any size, once all of it has arrived. It makes the folders that are missing. */
  async writeFile(path: string, content: Content, options: GuestOptions = {}): Promise<void> {
    await upload(await this.#guest(options), path, content)
  }

  async readFile(path: string, options: GuestOptions = {}): Promise<Buffer> {
    const pieces = []
    for await (const piece of this.streamFile(path, options)) pieces.push(piece)
    return Buffer.concat(pieces)
  }

  /** Yields a file in pieces, all of one version. */
  async *streamFile(path: string, options: GuestOptions = {}): AsyncGenerator<Uint8Array, void> {
    yield* download(await this.#guest(options), path)
  }

  async listFiles(path: string, options: GuestOptions = {}): Promise<Entry[]> {
    return listFolder(await this.#guest(options), path)
  }

  /** Deletes a file, or a folder with all that it holds, if it exists. */
  async remove(path: string, options: GuestOptions = {}): Promise<void> {
    await remove(await this.#guest(options), path)
  }

  /** Returns once no crash can undo the commands and writes so far. Unlike `pause`, it leaves the actor running. */
  async save(options: { signal?: AbortSignal } = {}): Promise<void> {
    await (await this.#guest(options)).repeat({ method: 'GET', target: 'health', headers: { 'torpor-durable': 'true' } })
  }

  /** The first call reads the count of rollbacks, so that a crash during that very call is noticed too. */
  async #begin(signal?: AbortSignal): Promise<Bound> {
    if (this.#bound) return this.#bound
    const [, history] = await readStatus(this.#transport, this.id, this.#madeUID, signal)
    return (this.#bound ??= this.#expect(this.#accepted.get(history.uid) ?? history))
  }

  #expect(history: History): Bound {
    this.#accepted.delete(history.uid) // A Map keeps the order of insertion.
    this.#accepted.set(history.uid, history)
    if (this.#accepted.size > rememberedActors) this.#accepted.delete(this.#accepted.keys().next().value!)
    return (this.#bound = new Bound(this.#transport, this.id, history))
  }

  async #uid(): Promise<string> {
    return (await this.#begin()).history.uid
  }

  async #guest({ user, signal }: GuestOptions): Promise<Guest> {
    return new Guest(await this.#begin(signal), user, signal)
  }

  async #buildOn(target: string, message?: object): Promise<Response> {
    return (await (await this.#begin()).send({ method: 'POST', target, body: message && encode(message) })).response
  }

  /** Makes a call that needs only the same actor, whatever its count of rollbacks. */
  async #manage(method: string, rest: string, message?: object): Promise<Response> {
    const headers = { 'torpor-uid': await this.#uid() }
    return (await this.#transport.send({ method, target: this.#path + rest, headers, body: message && encode(message) })).response
  }

  /** If the count has risen by more than this call's one, there was a crash too, and the next call tells of it. */
  async #rollBack(verb: string, message?: object): Promise<Response> {
    const before = (await this.#begin()).history
    const response = await this.#manage('POST', '/' + verb, message)
    const count = Number(response.headers.get('torpor-rollbacks'))
    const [, now] = await readStatus(this.#transport, this.id, before.uid).catch(() => []) // The call has had its effect.
    if (now?.rollbacks === count && count === before.rollbacks + 1) this.#expect(now)
    return response
  }
}
