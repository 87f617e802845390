# A second tester tries E2B's filter, long ids, interpreter and logs

2027-01-08. Status: a record.

A model that had not written these features tried them on a cluster of two nodes, with two tenants and two mock servers.
It found one fault, which is mended: a `denyOut` of `::ffff:192.0.2.10` was accepted, and denied nothing. It saw no lost data, and nothing of one tenant's reached the other.

    sudo unshare -n python3 journal/breaking-e2b/try.py

| what we tried | result |
|---|---|
| 16 changes of the filter, of which six were malformed or too long | Each was obeyed, or was refused and changed nothing, but for the two in the next row |
| An IPv4 address, and a range, in the form of IPv6 | **They were dropped as IPv6, so the guest still reached the server.** They now count as IPv4: `TestAnIPv4AddressInTheFormOfIPv6IsNotDroppedFromAFilter` |
| The filter after a fork, a snapshot and a wake from the store; a change during a pause | It held each time |
| A preview by the long id, the short id and a wrong secret; a fork's with its own secret and with its source's | Only a sandbox's own long id opened it |
| Another tenant's info, logs, metrics, change of network, connect, fork and kill, by the long id | Each got 403, and that tenant's list was empty |
| A command with escapes, a line end and long UTF-8 in the log; bad `limit` and `start` | The line was escaped and cut between characters. Bad numbers got 400 |
| Code that gives NaN, infinities, keys that JSON lacks and 20 MB of output, asks for input, or ends its kernel | Each run ended in order, and the next one worked |
| Code that prints a lone surrogate | Jupyter's kernel cannot send that text, and its error comes on stderr. The context goes on. We left it |
| A run with no token, another tenant's, or the traffic token | Each got 403 |
| A detached command of 25 s, whose actor was then moved | It ended on time. The actor was still awake after 100 s, as [agent.md](../docs/agent.md) says |

We did not try names in `allowOut`, the check of names on port 443, a log that has wrapped, or any fault.
