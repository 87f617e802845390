// Template builds, with the version of the SDK that SDK names. test/templates starts the cluster and the registry of IMAGE,
// and runs this in an empty folder.
import assert from 'node:assert/strict'
import { mkdirSync, writeFileSync } from 'node:fs'
import { test } from 'node:test'
import './patient.mjs'

const { Sandbox, Template, waitForFile } = await import(process.env.SDK)
const { IMAGE: image, NAME: prefix } = process.env
const patient = { requestTimeoutMs: 240_000 }
const fromImage = () => Template({ fileContextPath: '.' }).fromImage(image)

async function create(t, template) {
  const box = await Sandbox.create(template, { timeoutMs: 3_600_000, ...patient })
  t.after(() => box.kill())
  return box
}
const run = async (box, command) => (await box.commands.run(command, { timeoutMs: 0, ...patient })).stdout.trim()

async function build(template, name, options) {
  const lines = []
  const info = await Template.build(template, name, { onBuildLogs: (entry) => lines.push(entry.message), ...patient, ...options })
  return { ...info, log: lines.join('\n') }
}

test('steps, copies and a start command', async (t) => {
  mkdirSync('src/deep', { recursive: true })
  for (const name of ['src/a.txt', 'src/b.md', 'src/deep/c.txt']) writeFileSync(name, name)
  const template = () => fromImage()
    .runCmd(`echo $(whoami) $PWD >first; echo printed # ${prefix}`)
    .setEnvs({ SECRET: 'for-the-build', PATH: '/opt/bin:$PATH' })
    .runCmd('mkdir /opt/bin; echo "echo found" >/opt/bin/tool; chmod +x /opt/bin/tool', { user: 'root' })
    .setWorkdir('app')
    .copy('src', 'all')
    .copy('src/**/*.txt', '/texts', { user: 'root', mode: 0o705 })
    .copy('src/b.md', 'renamed')
    .runCmd('echo $(tool) $SECRET $(cat /proc/sys/kernel/random/uuid) >seen')
    .setStartCmd('sleep 1; echo $SECRET >ready; exec python3 -m http.server 8000', waitForFile('ready'))
  const name = `${prefix}-steps`
  assert.equal(await Template.exists(name), false)
  assert.match((await build(template(), name, { memoryMB: 512, cpuCount: 1 })).log, /^printed$/m)
  assert.equal(await Template.exists(name), true)

  const box = await create(t, name)
  assert.equal(await run(box, 'cat ../first; echo $(whoami) $PWD ${SECRET-unset} $FROM_IMAGE'), 'user /home/user\nuser /home/user/app unset yes')
  assert.equal(await run(box, 'echo $(find all /texts -type f | sort) $(cat renamed)'),
    '/texts/a.txt /texts/deep/c.txt all/a.txt all/b.md all/deep/c.txt src/b.md')
  assert.equal(await run(box, 'echo $(stat -c %U:%a /texts/a.txt) $(stat -c %U all/a.txt)'), 'root:705 user')
  assert.equal(await run(box, 'cat ready; grep -l http.server /proc/*/cmdline | grep -qv self && echo running'), 'for-the-build\nrunning')
  assert.equal((await box.getInfo()).memoryMB, 512)
  const seen = await run(box, 'cat seen')
  assert.match(seen, /^found for-the-build /)

  assert.match((await build(template(), name)).log, /Skipping upload of 'src'/)
  assert.equal(await run(await create(t, name), 'cat seen'), seen)
  await build(template(), name, { skipCache: true })
  assert.notEqual(await run(await create(t, name), 'cat seen'), seen)
  assert.equal(await run(box, 'cat seen'), seen)
})

test('a failure says which step and why, and makes nothing', async () => {
  const name = `${prefix}-fails`
  await assert.rejects(build(fromImage().runCmd('true').runCmd('seq 100000; echo the cause; exit 3'), name),
    /Step 2: RUN seq.*exit status 3[^]*the cause/)
  await assert.rejects(build(Template().fromImage(image + '-missing'), name), /cannot pull/)
  await assert.rejects(build(Template().fromTemplate('nothing'), name), /no template "nothing"/)
  await assert.rejects(build(fromImage().setStartCmd('echo broken; false', 'false'), name), /broken/)
  await assert.rejects(build(fromImage(), 'Not a name'), /not a valid template name/)
  await assert.rejects(build(fromImage(), name, { apiKey: process.env.TENANT_KEY.trim(), validateApiKey: false }), /only an admin/)
  assert.equal(await Template.exists(name), false)
})

test('tags', async (t) => {
  const name = `${prefix}-tags`
  const version = (n) => fromImage().runCmd(`echo ${n} >version`)
  const versionOf = async (tag) => {
    const box = await create(t, name + tag)
    return run(box, 'cat version').finally(() => box.kill())
  }
  const tags = async () => Object.fromEntries((await Template.getTags(name)).map((tag) => [tag.tag, tag.buildId]))
  const first = await build(version(1), `${name}:v1.0`, { tags: ['prod'] })
  const second = await build(version(2), name, { tags: ['default', 'v1-0'] })
  assert.deepEqual([await versionOf(':v1.0'), await versionOf(':prod'), await versionOf(':v1-0'), await versionOf('')], ['1', '1', '2', '2'])

  assert.equal((await Template.assignTags(`${name}:v1-0`, 'prod', patient)).buildId, second.buildId)
  assert.equal(await versionOf(':prod'), '2')
  await Template.removeTags(name, 'v1-0')
  assert.deepEqual(await tags(), { default: second.buildId, prod: second.buildId, 'v1.0': first.buildId })
  assert.deepEqual([await Template.exists(`${name}:prod`), await Template.exists(`${name}:v1-0`)], [true, false])

  if (!Template.list) return // The older SDK has none of what follows.
  const listed = []
  for (const pages = Template.list({ limit: 1 }); pages.hasNext;) listed.push(...(await pages.nextItems()))
  assert.deepEqual(listed.filter((one) => one.templateId.startsWith(name)).map((one) => [one.names, one.buildCount]), [[[name], 2]])
  assert.equal((await Template.getInfo(name)).defaultBuild.buildId, second.buildId)
  assert.deepEqual([await Template.delete(name), await Template.exists(name), await Template.delete(name)], [true, false, false])
})

test('the default image is the template base', async (t) => {
  const name = `${prefix}-default`
  assert.equal(await Template.exists('base'), true)
  await build(Template().fromBaseImage().runCmd('sudo touch /built'), name)
  await build(Template().fromTemplate(name).runCmd('touch more'), `${name}-more`)
  assert.equal(await run(await create(t, `${name}-more`), 'echo $(ls /built more) $(whoami)'), '/built more user')
})

test("a build from a snapshot has none of the sandbox's envs", async (t) => {
  const name = `${prefix}-envs`
  await build(fromImage(), name)
  const source = await Sandbox.create(name, { envs: { SECRET: 'of-one-sandbox' }, ...patient })
  t.after(() => source.kill())
  await run(source, 'touch kept')
  const { snapshotId } = await source.createSnapshot(patient)
  await build(Template().fromTemplate(snapshotId).runCmd('echo ${SECRET-unset} >>kept'), `${name}-built`)
  const built = await create(t, `${name}-built`)
  assert.equal(await run(built, 'echo $(cat kept) ${SECRET-unset}'), 'unset unset')
  const search = await built.commands.run('grep -rl "of-one-sandbo[x]" /.torpor || true', { user: 'root', timeoutMs: 0, ...patient })
  assert.equal(search.stdout, '')
  assert.equal(await run(await create(t, snapshotId), 'echo $SECRET'), 'of-one-sandbox')
})

test('the tags of a build share one run of its start command', async (t) => {
  const name = `${prefix}-once`
  const start = 'mkdir once && cp /proc/sys/kernel/random/uuid once/seed && touch ready && exec sleep infinity'
  const tags = ['default', ...Array.from({ length: 19 }, (_, n) => `v${n}`)]
  const stateOf = async (tag) => {
    const box = await create(t, `${name}:${tag}`)
    return run(box, 'cat once/seed && grep -lx sleep /proc/[0-9]*/comm').finally(() => box.kill())
  }
  await build(fromImage().setStartCmd(start, 'rm ready'), name, { tags })
  const first = await stateOf('default')
  await Template.assignTags(`${name}:v1`, ['prod', 'stable'], patient)
  await Template.removeTags(name, tags)
  assert.deepEqual([await stateOf('prod'), await stateOf('stable')], [first, first])
})

test('a build or a deletion that fails changes no tag', async (t) => {
  const name = `${prefix}-whole`
  const tags = async () => (await Template.getTags(name)).map((tag) => [tag.tag, tag.buildId])
  await build(fromImage(), name, { tags: ['default', 'used'] })
  const before = await tags()
  const box = await create(t, `${name}:used`)
  await box.createSnapshot({ name: `${name}--taken`, ...patient })
  await t.test('a build', async () => {
    await assert.rejects(build(fromImage(), name, { tags: ['default', 'taken'] }), /snapshot/)
    assert.deepEqual(await tags(), before)
  })
  await t.test('a deletion', async () => {
    await assert.rejects(Template.removeTags(name, ['default', 'used']), /in use/)
    assert.equal((await tags()).length, before.length)
  })
})
