// test/templates runs this with a tenant's key.
import assert from 'node:assert/strict'
import { Sandbox, Template } from 'e2b'

const name = `${process.env.TENANT}-app`
const app = Template().fromTemplate('base').runCmd('echo ours >/tmp/built')
await assert.rejects(Template.build(app, 'not-ours'), /only for tenant/)
// The test's registry is on the node's loopback, where the tenant's guests may not go.
await assert.rejects(Template.build(Template().fromImage(process.env.IMAGE), name), /allow_egress/)

await Template.build(app, name)
assert.equal(await Template.exists(name), true)
const sandbox = await Sandbox.create(name)
assert.equal((await sandbox.commands.run('cat /tmp/built')).stdout, 'ours\n')
await sandbox.kill()

const plain = await Sandbox.create()
assert.equal((await plain.commands.run('python3 -c "print(6 * 7)"')).stdout, '42\n')
await plain.kill()
