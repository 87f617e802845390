// This does what a coding agent does while a model speaks: a child reads the words, and its parent passes them to a client.
const server = process.argv[2]
if (process.argv[3] === 'child') {
  fetch(server + '/slow-words').then(async response => {
    const text = new TextDecoder()
    for await (const part of response.body) process.stdout.write(JSON.stringify({ word: text.decode(part) }) + '\n')
  })
} else {
  const child = require('child_process').spawn('node', [__filename, server, 'child'], { stdio: ['ignore', 'pipe', 'inherit'] })
  const client = require('http').request(server + '/listen', { method: 'POST' })
  require('readline').createInterface({ input: child.stdout }).on('line', line => client.write(JSON.parse(line).word))
}
