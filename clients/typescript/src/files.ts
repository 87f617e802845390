// Files in an actor.

import { AgentError } from './errors.js'
import { Backoff, Body, type Guest, postBytes, postJSON } from './guest.js'
import { keptAbove } from './stream.js'
import { newName } from './transport.js'

/** A router holds each part of an upload in RAM, so a part is well below the API's limit on a body. */
const partSize = 8 << 20

/** A file's contents. A stream of Node's or of the web is such an iterable. */
export type Content = string | Uint8Array | AsyncIterable<Uint8Array | string>

/** What a folder holds. */
export interface Entry {
  name: string
  path: string
  type: 'file' | 'directory' | 'symlink' | 'other'
  size: number
  mode: number
}

const types: Record<string, Entry['type']> = { FILE_TYPE_FILE: 'file', FILE_TYPE_DIRECTORY: 'directory', FILE_TYPE_SYMLINK: 'symlink' }

export async function listFolder(guest: Guest, path: string): Promise<Entry[]> {
  const response = await guest.repeat(postJSON('filesystem.Filesystem/ListDir', { path, depth: 1 }))
  const { entries } = (await response.json()) as { entries?: { name: string; path: string; type?: string; size: string; mode: number }[] }
  return (entries ?? []).map(({ name, path, type = '', size, mode }) => ({ name, path, type: types[type] ?? 'other', size: +size, mode }))
}

export async function remove(guest: Guest, path: string): Promise<void> {
  await guest.repeat(postJSON('filesystem.Filesystem/Remove', { path }, { 'agent-removal': newName() }))
}

/** Yields full parts, and then one that is shorter, or empty. */
async function* partsOf(content: Content): AsyncGenerator<Uint8Array> {
  let pieces: Uint8Array[] = []
  let size = 0
  for await (const chunk of typeof content === 'string' || content instanceof Uint8Array ? [content] : content) {
    let rest = typeof chunk === 'string' ? Buffer.from(chunk) : chunk
    if (!(rest instanceof Uint8Array)) throw new TypeError('the content must be text, bytes, or a stream of those')
    while (size + rest.length >= partSize) {
      const end = rest.subarray(0, partSize - size)
      yield size === 0 ? end : Buffer.concat([...pieces, end])
      rest = rest.subarray(end.length)
      pieces = []
      size = 0
    }
    pieces.push(Buffer.from(rest)) // The source may use its buffer again.
    size += rest.length
  }
  yield Buffer.concat(pieces)
}

export async function upload(guest: Guest, path: string, content: Content): Promise<void> {
  const name = newName()
  let offset = 0
  try {
    for await (const part of partsOf(content)) {
      const last = part.length < partSize
      const inParts = offset > 0 || !last ? `&upload=${name}&offset=${offset}&last=${last}` : ''
      await guest.repeat(postBytes(`files?path=${encodeURIComponent(path)}${inParts}`, part, { 'agent-write': name }))
      offset += part.length
    }
  } catch (error) {
    if (offset > 0) await guest.cleanUp('agent.Stream/Release', { stream: name })
    throw error
  }
}

/** Yields a file's bytes. If a response is cut, it asks for the rest of the same version. */
export async function* download(guest: Guest, path: string): AsyncGenerator<Uint8Array, void> {
  const name = newName()
  let size = 0
  let version: string | null = null
  let backoff = new Backoff(guest)
  let body: Body | undefined
  try {
    for (;;) {
      const headers = { 'agent-download': name, ...(size > 0 ? { range: `bytes=${size}-` } : {}) }
      const answer = await guest.send({ method: 'GET', target: `files?path=${encodeURIComponent(path)}`, headers, stream: true })
      if (answer) {
        body = new Body(guest, answer)
        if (size > 0 && (answer.response.status !== 206 || answer.response.headers.get('etag') !== version)) {
          throw new AgentError('failed_precondition', `${path} changed while it was being read`)
        }
        version = answer.response.headers.get('etag')
        for (let chunk; (chunk = await body.read()); ) {
          backoff = new Backoff(guest)
          size += chunk.length
          yield chunk
        }
        if (body.isWhole) return
      }
      await backoff.pause(`the download of ${path} keeps being cut`)
    }
  } finally {
    body?.close()
    if (size > keptAbove) await guest.cleanUp('agent.Stream/Release', { stream: name })
  }
}
