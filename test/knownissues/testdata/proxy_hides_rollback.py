"""Behind a proxy that ends TLS, a client must still be told of a rollback.

The only client writes a file, and the node is killed. The link from the proxy to the client loses packets during the client's next
call, which times out.
The client then reads the file. --control has the same crash and the same cut, but the router ends TLS itself.
"""

from rigs.script import CONTROL, Unable, main
from rigs.sdk import Cluster, run

CODE = r"""
import fs from 'node:fs'
import http from 'node:http'
import https from 'node:https'
if (!control) {
  const tls = { cert: fs.readFileSync(process.env.TORPOR_CA), key: fs.readFileSync(process.env.KEY_FILE) }
  const proxy = https.createServer(tls, (request, response) => {
    const headers = { ...request.headers, 'x-forwarded-proto': 'https' }
    const onward = http.request(process.env.TORPOR_URL + request.url, { method: request.method, headers }, (answer) =>
      answer.pipe(response.writeHead(answer.statusCode, answer.headers)))
    request.pipe(onward).on('error', () => response.destroy())
    response.on('close', () => response.writableFinished || onward.destroy())
  })
  await new Promise((resolve) => proxy.listen(0, 'proxy.sandboxes.test', resolve))
  delete process.env.E2B_API_URL
  delete process.env.E2B_SANDBOX_URL
  process.env.E2B_DOMAIN = 'sandboxes.test:' + proxy.address().port
}
const box = await Sandbox.create('box', { timeoutMs: 600_000 })
await box.commands.run('echo -n old >/tmp/f; sync')
await box.files.write('/tmp/f', 'new')
await rig.crash('node-1')
for (let i = 0; i < 16; i++) await box.isRunning() // This opens the SDK's connections, and does not reach the guest.
await rig.drop_from(process.env.E2B_DOMAIN.split(':')[1])
const saw = [await outcome(box.files.read('/tmp/f', { requestTimeoutMs: 2000 }))]
await rig.drop_from(null)
await sleep(1)
for (let i = 0; i < 3; i++) saw.push(await outcome(box.files.read('/tmp/f')))
finish(saw.map((text) => text.slice(0, 70)))
"""


class Cluster(Cluster):
    def drop_from(self, port):
        rule = "table inet cut { chain in { type filter hook input priority 0; tcp sport %s drop; }; }" % port
        run("nft", "-f", "-", input=rule + "\n" if port else "delete table inet cut\n")


def test():
    with Cluster(tls=CONTROL) as c:
        saw = c.js(CODE)
        if "new" in saw:
            raise Unable("the crash lost nothing")
        return any("rolled back" in text for text in saw), f"the client had written 'new', and its calls after the crash gave {saw}"


main(test)
