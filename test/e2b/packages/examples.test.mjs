import assert from 'node:assert/strict'
import { execFile } from 'node:child_process'
import { readFileSync } from 'node:fs'
import { describe, it } from 'node:test'
import { promisify } from 'node:util'
import { Sandbox } from 'e2b'
import { eventually, patience, run } from '../rig.mjs'

async function node(...args) {
  const running = promisify(execFile)(process.execPath, args)
  running.child.stdin.end()
  return (await running).stdout
}

// firstExample returns the first program in a package's own README.
const firstExample = (name) => readFileSync(`node_modules/${name}/README.md`, 'utf8').match(/```(?:ts|typescript)\n(.*?)```/s)[1]
const outputOf = (program) => node('--input-type=module-typescript', '--eval', program)

describe('the first example of', { concurrency: 3 }, () => {
  it('e2b', async () => assert.equal(await outputOf(firstExample('e2b')), 'Hello from E2B!\n\n'))

  it('@e2b/code-interpreter', async () => {
    // On a swamped machine, the making of the template would outlast the example's own limit.
    await (await Sandbox.create('code-interpreter-v1', { requestTimeoutMs: 3 * patience })).kill()
    assert.equal(await outputOf(firstExample('@e2b/code-interpreter')), '2\n')
  })

  it('@computesdk/e2b', async () => assert.match(await outputOf(firstExample('@computesdk/e2b')), /Sum: 21/))

  // This example only declares a sandbox, so a line is added that uses it. That builds Mastra's own template.
  it('@mastra/e2b', async () => {
    const example = firstExample('@mastra/e2b').replace('my-api-key', process.env.E2B_API_KEY).replace('60_000', '3_600_000')
    const use = `console.log((await workspace.sandbox.executeCommand('dpkg', ['-s', 's3fs'])).stdout); await workspace.destroy()`
    assert.match(await outputOf(example + use), /install ok installed/)
  })

  // Its README has no example.
  it('@openai/agents-extensions', async () => {
    const { E2BSandboxClient } = await import('@openai/agents-extensions/sandbox/e2b')
    const session = await new E2BSandboxClient().create()
    assert.match(await session.execCommand({ cmd: 'echo $((6 * 7))' }), /\n42/)
    await session.close()
  })

  // Its README has only the key, and `template create`.
  it('@e2b/cli', async (t) => {
    const e2b = (...args) => node('node_modules/@e2b/cli/dist/index.js', ...args)
    await e2b('template', 'create', 'by-cli', '--path', 'testdata')
    assert.match(await e2b('template', 'list'), /by-cli/)
    const box = await Sandbox.create('by-cli', { timeoutMs: 3_600_000, requestTimeoutMs: patience })
    t.after(() => box.kill())
    await run(box, 'true')
    assert.equal(await e2b('sandbox', 'exec', box.sandboxId, 'cat', '/tmp/made'), 'by the build\n')
    assert.match(await e2b('sandbox', 'metrics', box.sandboxId), /Memory.*1024 +MiB/)
    await eventually('the log has the command', async () => /began.*cat \/tmp\/made/.test(await e2b('sandbox', 'logs', box.sandboxId)))
  })
})
