import assert from 'node:assert/strict'
import { randomBytes } from 'node:crypto'
import { once } from 'node:events'
import http from 'node:http'
import { describe, it } from 'node:test'
import { Sandbox } from 'e2b'
import { create, eventually, patience, request, routers, run, sha256, terminal, unhurried, via } from './rig.mjs'

describe('inside a sandbox', { concurrency: 3 }, () => {
  it('runs commands', async (t) => {
    const box = await create(t)
    await assert.rejects(box.commands.run('echo out; echo err >&2; exit 3', unhurried), { name: 'CommandExitError', exitCode: 3, stdout: 'out\n', stderr: 'err\n' })
    assert.equal(await run(box, 'echo $A $PWD $(whoami)', { envs: { A: 'ü' }, cwd: '/tmp', user: 'root' }), 'ü /tmp root')
    await assert.rejects(box.commands.run('true', { user: 'nobody-at-all' }))
    await assert.rejects(box.commands.run('sleep infinity', { timeoutMs: 300 }), { name: 'TimeoutError' })

    const cat = await box.commands.run('cat', { background: true, stdin: true, ...unhurried })
    assert.ok((await box.commands.list()).some((p) => p.pid === cat.pid && p.args.at(-1) === 'cat'))
    await cat.sendStdin('one\n')
    await eventually('the echo', () => cat.stdout === 'one\n')
    await cat.disconnect()
    const again = await box.commands.connect(cat.pid, unhurried)
    await again.sendStdin('two\n')
    await again.closeStdin()
    assert.equal((await again.wait()).stdout, 'two\n')

    const doomed = await box.commands.run('sleep infinity', { background: true, ...unhurried })
    assert.equal(await doomed.kill(), true)
    await assert.rejects(doomed.wait(), { name: 'CommandExitError' })
    assert.equal(await box.commands.kill(doomed.pid), false)
  })

  it('has terminals', async (t) => {
    const box = await create(t)
    const term = await terminal(box)
    await box.pty.resize(term.handle.pid, { cols: 123, rows: 45 })
    await term.type('stty size\n')
    await term.shows('45 123')
    await term.handle.disconnect()
    let screen = ''
    const again = await box.pty.connect(term.handle.pid, { ...unhurried, onData: (bytes) => { screen += Buffer.from(bytes) } })
    await term.type('echo $((6*7)); exit 7\n')
    await assert.rejects(again.wait(), { exitCode: 7 })
    assert.match(screen, /42/)
    assert.equal(await box.pty.kill((await terminal(box)).handle.pid), true)
  })

  it('has files', async (t) => {
    const { files } = await create(t)
    assert.equal((await files.write('a/b c&d.txt', 'héllo', { metadata: { kind: 'note' } })).path, '/home/user/a/b c&d.txt')
    assert.equal(await files.read('a/b c&d.txt', { gzip: true }), 'héllo')
    assert.equal((await files.write([{ path: '/tmp/x/1', data: '' }, { path: '/tmp/x/2', data: new Blob(['2']) }], { user: 'root' })).length, 2)
    await files.write('/tmp/x/3', '3', { gzip: true })
    await files.write('/tmp/x/4', new Blob(['4']).stream())
    assert.deepEqual(await Promise.all([1, 2, 3, 4].map((n) => files.read(`/tmp/x/${n}`))), ['', '2', '3', '4'])
    const info = await files.getInfo('a/b c&d.txt')
    assert.deepEqual([info.type, info.size, info.owner, info.metadata], ['file', 6, 'user', { kind: 'note' }])
    assert.equal((await files.getInfo('/tmp/x/2')).owner, 'root')

    assert.deepEqual([await files.makeDir('d/e'), await files.makeDir('d/e')], [true, false])
    const events = []
    const watch = await files.watchDir('d', (e) => events.push(`${e.type} ${e.name}`), { recursive: true, ...unhurried })
    await files.rename('a/b c&d.txt', 'd/e/f')
    assert.deepEqual((await files.list('d', { depth: 2 })).map((e) => e.name), ['e', 'f'])
    await files.remove('d/e/f')
    await eventually('the event', () => events.includes('remove e/f'))
    await watch.stop()
    assert.equal(await files.exists('d/e/f'), false)
    for (const call of ['read', 'list', 'getInfo']) await assert.rejects(files[call]('missing'), { name: 'FileNotFoundError' })
  })

  it('writes many files in few requests, in order, and each under its own name', async (t) => {
    const box = await create(t)
    const odd = ['a\\;b', 'ends\\', 'ü %20+#?']
    const large = 'x'.repeat(1 << 20)
    const files = [
      ...odd.flatMap((name) => [{ path: `small/${name}`, data: name }, { path: `large/${name}`, data: large }]),
      ...Array.from({ length: 450 }, (_, n) => ({ path: `many/${n}`, data: `${n}\n` })),
      ...['first', large, 'last'].map((data) => ({ path: 'twice', data })),
    ]
    const seq = async () => (await request('/envs', { 'E2b-Sandbox-Id': box.sandboxId, 'X-Access-Token': box.envdAccessToken })).headers['torpor-seq']
    const before = await seq()
    assert.deepEqual((await box.files.write(files)).map((f) => f.path), files.map((f) => `/home/user/${f.path}`))
    assert.ok((await seq()) - before < 100)
    assert.equal(await run(box, 'cd many; cat $(seq 0 449) | cmp - <(seq 0 449) && cat ../twice'), 'last')
    for (const name of odd) {
      await box.files.write(`alone/${name}`, name)
      assert.deepEqual([await box.files.read(`small/${name}`), await box.files.read(`alone/${name}`)], [name, name])
    }
  })

  it('writes a name that a form cannot carry only where it is not in a form', async (t) => {
    const box = await create(t)
    for (const name of ['a"b', 'a%22b', 'a\\"b', 'new\nline', 'new%0Aline', 'a\\\\b']) {
      const pair = (folder) => [{ path: `${folder}/${name}`, data: name }, { path: `${folder}/plain`, data: '' }]
      await assert.rejects(box.files.write(pair('form')), /write that file alone/)
      await box.files.write(pair('apart'), { useOctetStream: true })
      await box.files.write(`alone/${name}`, name)
      assert.deepEqual([await box.files.read(`apart/${name}`), await box.files.read(`alone/${name}`)], [name, name])
    }
    assert.equal(await box.files.exists('form'), false)
  })

  it('tells a command which sandbox it is in, also in a fork', async (t) => {
    const box = await create(t)
    const [fork] = await box.fork({ requestTimeoutMs: patience })
    t.after(() => fork.kill())
    for (const each of [box, fork]) {
      assert.equal(await run(each, 'echo $E2B_SANDBOX $E2B_SANDBOX_ID'), `true ${each.sandboxId}`)
    }
  })

  it('says where a symlink leads', async (t) => {
    const box = await create(t)
    await run(box, 'mkdir d; touch f; ln -s ../f d/link')
    assert.equal((await box.files.getInfo('d/link')).symlinkTarget, '/home/user/f')
  })

  it('takes and gives files that are larger than a request', async (t) => {
    const box = await create(t)
    const [large, medium] = [randomBytes(66 << 20), randomBytes(8 << 20)]
    await box.files.write([{ path: 'd/large', data: new Blob([large]) }, { path: 'd/small', data: 'x' }], { metadata: { a: 'b' } })
    await box.files.write('d/medium', new Blob([medium]).stream(), { gzip: true })
    assert.equal(await run(box, 'cd d; sha256sum large medium | cut -c-64; cat small'), `${sha256(large)}\n${sha256(medium)}\nx`)
    assert.deepEqual((await box.files.getInfo('d/large')).metadata, { a: 'b' })
    assert.equal(sha256(await box.files.read('d/large', { format: 'bytes' })), sha256(large))
    await assert.rejects(box.files.write('d/small/below', new Blob([medium])))
  })

  it('signs URLs, for one file and one use, at any router', async (t) => {
    const box = await create(t)
    const form = new FormData()
    form.append('file', new Blob(['<script>alert(1)</script>']), 'ignored')
    const upload = await box.uploadUrl('page.html', { useSignatureExpiration: 3600 })
    assert.equal((await fetch(upload, { method: 'POST', body: form })).status, 200)

    const download = await box.downloadUrl('page.html')
    const res = await fetch(download.replace(routers[0], routers[2]))
    assert.equal(await res.text(), '<script>alert(1)</script>')
    assert.equal(res.headers.get('Content-Security-Policy'), 'sandbox')
    assert.equal((await fetch(`${download}&sandbox=${box.sandboxId}`)).status, 200)
    for (const url of [upload, download.replace('page.html', '.bashrc'), `${download}&username=root`, download.split('&')[0],
      await box.downloadUrl('page.html', { useSignatureExpiration: -10 })]) assert.equal((await fetch(url)).status, 401, url)
    assert.equal((await fetch(download, { headers: { Authorization: `Basic ${btoa('root:')}` } })).status, 200, "it is still the user's own file")
    assert.equal((await fetch(download, { method: 'POST', body: form })).status, 401)
  })

  it('reaches other ports, with credentials that the guest never sees', async (t) => {
    const [box, open, shut] = await Promise.all([undefined, true, false].map(async (allowPublicTraffic) => {
      const b = await create(t, { network: { allowPublicTraffic } })
      await b.files.write('echo.js', `require('http').createServer((req, res) => {
        res.setHeader('Set-Cookie', ['own=1', 'tossed=1; Domain=localhost'])
        res.end(JSON.stringify({ url: req.url, ...req.headers }))
      }).on('upgrade', (req, socket) => {
        socket.write('HTTP/1.1 101 OK\\r\\nConnection: Upgrade\\r\\nUpgrade: echo\\r\\n\\r\\n')
        socket.pipe(socket)
      }).listen(3000, '127.0.0.1')`)
      await run(b, 'node echo.js >/dev/null 2>&1 & until curl -so /dev/null localhost:3000; do sleep .1; done')
      return b
    }))
    const own = await request('/v1/nodes?a=//b', { Host: box.getHost(3000), Authorization: 'Bearer mine', Cookie: 'own=1' }, routers[1])
    const seen = JSON.parse(own.text)
    assert.deepEqual([seen.url, seen.authorization, seen.cookie, own.headers['set-cookie']], ['/v1/nodes?a=//b', 'Bearer mine', 'own=1', ['own=1']])

    const port = (b, headers) => request('/', { 'E2b-Sandbox-Id': b.sandboxId, 'E2b-Sandbox-Port': 3000, Cookie: 'router=1', ...headers })
    for (const [name, secret] of [['E2b-Traffic-Access-Token', box.trafficAccessToken], ['X-Access-Token', box.envdAccessToken],
      ['X-API-Key', process.env.E2B_API_KEY], ['Authorization', `Bearer ${process.env.E2B_API_KEY}`]]) {
      const shared = await port(box, { [name]: secret })
      assert.equal(shared.status, 200, name)
      assert.ok(!shared.text.includes(secret) && !shared.text.includes('router=1'), shared.text)
      assert.deepEqual([shared.headers['content-security-policy'], shared.headers['set-cookie']], ['sandbox', undefined])
    }
    const status = async (res) => (await res).status
    assert.equal(await status(port(box)), 403)
    assert.equal(await status(port(box, { 'X-Access-Token': shut.envdAccessToken, 'E2b-Traffic-Access-Token': shut.trafficAccessToken })), 403)
    assert.equal(await status(request('/', { Host: `3000-${box.sandboxId}.localhost` })), 403)
    assert.equal(await status(request('/', { Host: open.getHost(3000) })), 200)
    assert.equal(await status(request('/', { Host: shut.getHost(3000) })), 403)
    assert.equal(await status(request('/', { Host: shut.getHost(3000), 'E2b-Traffic-Access-Token': shut.trafficAccessToken })), 200)
    assert.equal(await status(request('/', { Host: box.getHost(3001) })), 502)
    for (const b of [box, open]) assert.equal(await status(request('/envs', { Host: b.getHost(49983), 'Torpor-Port': 3000 })), 401, 'the agent is no other port')
    assert.match((await request('/envs', { Host: open.getHost(3000), 'Torpor-Port': 49983 })).text, /"url":"\/envs"/)

    const [, socket] = await once(http.get(routers[0], { headers: { Host: box.getHost(3000), Connection: 'Upgrade', Upgrade: 'echo', 'Torpor-Wait': '2m' } }), 'upgrade')
    socket.write('!')
    assert.equal(String(await once(socket, 'data')), '!')
    socket.destroy()

    const later = await Sandbox.connect(box.sandboxId, via(routers[2]))
    assert.equal(await status(request('/', { Host: later.getHost(3000) })), 200)
  })
})
