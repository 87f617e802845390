"""The name from `getHost` must open the port, for a client that has connected by the id that events and E2B_SANDBOX_ID give. --control
uses plain HTTP.
"""

from rigs.script import CONTROL, main
from rigs.sdk import Cluster

CODE = r"""
const made = await Sandbox.create('box')
await made.commands.run('python3 -m http.server 3000', { background: true, timeoutMs: 0 })
await made.commands.run('until (: </dev/tcp/127.0.0.1/3000) 2>/dev/null; do sleep 0.1; done')
const box = await Sandbox.connect((await made.commands.run('echo -n $E2B_SANDBOX_ID')).stdout)
const [status, , body] = await rig.call('GET', '/', null, { Host: box.getHost(3000), Authorization: '' })
finish([status, body.slice(0, 80)])
"""


def test():
    with Cluster(tls=not CONTROL) as c:
        status, body = c.js(CODE)
        return status == 200, f"the name from getHost gave {status} {body!r}"


main(test)
