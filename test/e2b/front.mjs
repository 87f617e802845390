// test/cells runs this against a front, with a tenant's key, in an empty folder.
import assert from 'node:assert/strict'
import { writeFileSync } from 'node:fs'
import http from 'node:http'
import { Sandbox, Template } from 'e2b'
import './patient.mjs'

writeFileSync('page.txt', 'uploaded')
await Template.build(Template({ fileContextPath: '.' }).fromTemplate('base').copy('page.txt', '/home/user/'), 'site')
const box = await Sandbox.create('site', { timeoutMs: 3_600_000 })
assert.equal((await box.commands.run('cat page.txt', { timeoutMs: 0 })).stdout, 'uploaded')
await box.files.write('page.txt', 'written')
assert.equal(await (await fetch(`${await box.downloadUrl('page.txt')}&sandbox=${box.sandboxId}`)).text(), 'written')

await box.commands.run('python3 -m http.server 3000', { background: true, timeoutMs: 0 })
await box.commands.run('until (: </dev/tcp/127.0.0.1/3000) 2>/dev/null; do sleep 0.1; done', { timeoutMs: 0 })
const visit = await new Promise((resolve, reject) => {
  http.get(`${process.env.E2B_API_URL}/page.txt`, { headers: { Host: box.getHost(3000), 'Torpor-Wait': '4m' } }, resolve).on('error', reject)
})
assert.equal((await visit.toArray()).join(''), 'written')

await box.kill()
assert.equal(await box.isRunning(), false)
