// The SDK cannot say how long its calls may be held, and 10 s is too little on a swamped machine. So this says it, below the SDK.
import { subscribe } from 'node:diagnostics_channel'

export const wait = { text: '4m' }

subscribe('undici:request:create', ({ request }) => {
  if (!request.path.startsWith('/v1/')) request.addHeader('Torpor-Wait', wait.text)
})
