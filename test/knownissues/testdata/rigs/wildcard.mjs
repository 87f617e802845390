// This stands in for a wildcard in DNS. It lets no other name be looked up.
import dns from 'node:dns'

const lookup = dns.lookup
dns.lookup = (name, ...rest) =>
  name.endsWith('.sandboxes.test') ? lookup('127.0.0.1', ...rest) : process.nextTick(rest.at(-1), new Error(`no test may look up ${name}`))
