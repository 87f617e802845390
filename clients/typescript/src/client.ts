// The client of a cluster.

import createClient, { type Client as API } from 'openapi-fetch'

import type { History } from './errors.js'
import { Routers } from './routers.js'
import type { operations, paths } from './schema.js'
import { Session } from './session.js'
import { segment, Transport } from './transport.js'

/** openapi-fetch needs a whole URL, of which only the path and the query are used. */
const noRouter = 'http://router.invalid'

/** These answers may be large or endless, so they are not read before they are returned. */
const streamedPath = /^\/v1\/actors\/[^/]+\/(export|logs)$/

/** A caller's signal reaches that of its Request only while the Request lives, so each is held for as long as its answer's body. */
const requestOf = new WeakMap<ReadableStream, Request>()

type ActorSettings = operations['createActor']['requestBody']['content']['application/json']

export interface ClientOptions {
  /** One router or several. The default comes from TORPOR_URL and TORPOR_ROUTERS. */
  url?: string | string[]
  /** The default is TORPOR_TOKEN. */
  token?: string
  /** How long a call is tried while the cluster cannot take it. The default is a minute. */
  retryForMs?: number
}

const withoutLastSlash = (url: string) => url.trim().replace(/\/+$/, '')

/** A list of routers that lacks TORPOR_URL is left over from another cluster, which must not get this one's token. */
function urlsOfEnvironment(): string[] {
  const first = withoutLastSlash(process.env.TORPOR_URL || 'http://127.0.0.1:7420')
  const routers = (process.env.TORPOR_ROUTERS ?? '').split(',').map(withoutLastSlash)
  return routers.includes(first) ? [first, ...routers.filter((url) => url && url !== first)] : [first]
}

/** A client of a cluster. It repeats each call, on any router, where that is safe. */
export class Client {
  /** Each call of the HTTP API. These are retried safely too, and throw a refusal, but do not watch for rollbacks. */
  readonly api: API<paths>
  readonly #transport: Transport
  readonly #accepted = new Map<string, History>()

  constructor({ url = urlsOfEnvironment(), token = process.env.TORPOR_TOKEN ?? '', retryForMs = 60_000 }: ClientOptions = {}) {
    const urls = [url].flat().map(withoutLastSlash)
    if (urls.length === 0 || !urls.every((u) => /^https?:\/\/[^?#\s]+$/.test(u) && URL.canParse(u))) {
      throw new TypeError(`the routers are ${JSON.stringify(urls)}: write each as http://HOST:7420 or https://HOST:7420`)
    }
    if (!/^[!-~]+$/.test(token.trim())) throw new TypeError('the token is missing or malformed: pass one, or set TORPOR_TOKEN')
    if (!(retryForMs >= 0)) throw new RangeError(`retryForMs is ${retryForMs}, and must be 0 or more`)
    this.#transport = new Transport(new Routers(urls, retryForMs), token.trim())
    this.api = createClient<paths>({
      baseUrl: noRouter,
      pathSerializer: (path, values) => path.replace(/{(\w+)}/g, (_, name: string) => segment(values[name])),
      fetch: (request) => this.#fetch(request),
    })
  }

  /** Makes an actor, unless it exists as asked. The default template is `base`. */
  async create(id: string, settings: Partial<ActorSettings> = {}): Promise<Session> {
    const body = { ...settings, template: settings.template ?? 'base' }
    const { response } = await this.api.PUT('/v1/actors/{id}', { params: { path: { id } }, body })
    return new Session(this.#transport, this.#accepted, id, response.headers.get('torpor-uid') ?? undefined)
  }

  /** Returns a session with the actor that has this id at the session's first call. */
  session(id: string): Session {
    return new Session(this.#transport, this.#accepted, id)
  }

  /** Lets the client go on after an error with `putBack`. Its sessions know nothing true any more, so make new ones. */
  acceptPutBack(): void {
    if (this.#transport.putBack) this.#accepted.clear()
    this.#transport.putBack = undefined
  }

  async #fetch(request: Request): Promise<Response> {
    const { pathname, search } = new URL(request.url)
    const { response } = await this.#transport.send({
      method: request.method,
      target: pathname + search,
      headers: Object.fromEntries(request.headers),
      body: request.body ? new Uint8Array(await request.arrayBuffer()) : undefined,
      signal: request.signal,
      stream: streamedPath.test(pathname),
    })
    if (response.body) requestOf.set(response.body, request)
    return response
  }
}
