// test/templates runs this with a tenant's key.
import assert from 'node:assert/strict'
import { Sandbox, Template } from 'e2b'

const name = `${process.env.TENANT}-app`
const app = Template().fromTemplate('base').runCmd('echo ours >/tmp/built')
await assert.rejects(Template.build(app, 'base'), /only for tenant/)
// The test's registry is on the node's loopback, where the tenant's guests may not go.
await assert.rejects(Template.build(Template().fromImage(process.env.IMAGE), name), /allow_egress/)

await Template.build(app, name)
assert.equal(await Template.exists(name), true)
const sandbox = await Sandbox.create(name)
assert.equal((await sandbox.commands.run('cat /tmp/built')).stdout, 'ours\n')
await sandbox.kill()

// A name that Torpor cannot take, or that lacks the tenant's prefix, is the tenant's own all the same.
const task = 'Hello-World__1a2b3c4d'
assert.equal(await Template.exists(task), false)
const { templateId } = await Template.build(Template().fromTemplate(name), `${task}:v1.0`)
assert.ok(templateId.startsWith(`${process.env.TENANT}-`), templateId)
await Template.assignTags(`${task}:v1.0`, ['default'])
await Template.removeTags(task, ['v1.0'])
assert.deepEqual([await Template.exists(task), (await Template.getTags(task)).map(({ tag }) => tag)], [true, ['default']])
await Template.build(Template().fromTemplate(task), 'plain')
for (const template of [task, 'plain']) {
  const box = await Sandbox.create(template)
  assert.deepEqual([(await box.getInfo()).name, await box.files.read('/tmp/built')], [template, 'ours\n'])
  await box.kill()
}

const plain = await Sandbox.create()
assert.equal((await plain.commands.run('python3 -c "print(6 * 7)"')).stdout, '42\n')
await plain.kill()
