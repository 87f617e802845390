"""A token that `torpor token create --actor SANDBOXID` has made must open that sandbox, over HTTPS too. --control uses plain HTTP."""

from rigs.script import CONTROL, main
from rigs.sdk import Cluster

CODE = r"""
const { sandboxId } = await Sandbox.create('box')
const { token } = JSON.parse(await rig.torpor('token', 'create', '--actor', sandboxId, '--json'))
const sdk = await outcome(Sandbox.connect(sandboxId, { apiKey: 'e2b_' + token }).then(() => 'connected'))
const [own] = await rig.call('GET', '/v1/actors/' + sandboxId, null, { Authorization: 'Bearer ' + token })
finish([sdk, own])
"""


def test():
    with Cluster(tls=not CONTROL) as c:
        sdk, own = c.js(CODE)
        return (sdk, own) == ("connected", 200), f"with a token for its sandboxId, a GET of the actor gave {own}, and connect gave {sdk!r}"


main(test)
