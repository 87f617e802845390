# Trying to break lone routers and the new clients

2027-01-10. Status: the mends are in use.

A tester who wrote none of [the lone router](lone-routers.md) or [the clients](clients.md) used both from their documents, on four cores of a machine at a load of 50 to 135.
No data was lost, and no answer was wrong. Each trial below ran once.

    sudo make test TESTS='-run LoneRouter ./test/upgrade'
    sudo make test TESTS='-run Roll.*ToTheNextFormat ./test/upgrade ./test/e2b'

## The second reading

| test | what the change had lost | now |
|---|---|---|
| `TestAClusterRollsToTheNextFormatUnderLoad` | The whole load went to lone routers, so a node's own router of one release sent only a few calls to a node of the other. Only lone routers had to list every node after a round. The last roll had another order. | The load goes through all six routers, all must list every node, and the order is the old one. The rate is unchanged, so the nodes' routers have two thirds of their old load. |
| `TestLongCommandsOutlastARollToTheNextFormat` | No long command went through a node's router. | Two more sandboxes do, through the old routers and from the old nodes, in every phase. |
| `TestSystemdAcceptsTheUnits` | Nothing. It skips only the new `ExecReload`, which is no command of ours. | Unchanged. |
| `TestAReleaseInstallsAndRunsTheFirstExample` | Nothing. | The image's cluster has a path of its own: see below. |

Both rolls passed twice in that form. Outside the kills, plain calls in the first had a p99 of 11.2 s, beside other clusters on the same cores, and then of 0.71 s.

## What broke

- **A frozen node held up the calls that a router passes on.** The node that was picked had half a lease to open its tunnel. With one of three frozen, 5 of 13 calls with a wait of 2 s were refused,
  and with a lease of a minute the default wait would have failed too. The first node now has 500 ms, and each miss doubles that.
- **A router that was started again from its argv kept the dead pid in cluster.json until it served,** which in an outage of the registry is for ever. A node's is there at once.
  It now writes its pid at once, unless the listed process lives. Binding the port first would have served as a lock, but clients would then wait in its queue, and not go to another router.
- **Two containers on one host, with one path in `--dir`, take each other's loop devices for their own.** While one has an actor awake, the other's stop waits 10 s and ends with an error.
  Two runs of the image's test on one machine would have failed so. The test now has its own path, and the manual states the limit. The label is still a hash of the path.
- The manual did not say that a rebuild stops lone routers, that a killed one is listed for 30 s, or that `--routers` turns a lone node into a cluster for good.

## What held

| trial | result |
|---|---|
| 23 calls, each at a lone router and at a node, under `--netns` | The statuses and the headers' names were equal. |
| Failover at a lone router, and at a node's | 0.32 and 0.53 s after a kill. 5.1 and 4.9 s after a freeze. |
| `up` again with 0, 3 and 1 routers; a lone node that gains two; `--store`; a backup, and its restore with `--routers` | The actor was whole each time. |
| SIGTERM of `up` under a client, with a router frozen | No process was left, and the actor had exactly the acknowledged requests. |
| Five requests across a SIGHUP, behind a slow one | They kept their order, and the one with a wait of 2 s was refused at 2.0 s. |
| An export and an import of 103 MiB, while the only node is frozen, stopped or killed | A stop let both finish. Otherwise the connection broke within 6 s, and no actor was made. |
| A router that is started by hand, and TLS | It served, also after a SIGHUP. A wrong `--store`, and plain HTTP off loopback, were refused at the start. |
| All members down, with a SIGHUP meanwhile | Calls were refused at their deadline. The old process served on, and the new one took over afterwards. |
| All members emptied, and a rebuild | The router stopped at once, and never said that an actor does not exist. |
| Python, TypeScript and `torpor mcp` on `base`, with a tenant's token. Four nodes were killed, and each router was killed, replaced, stopped and frozen | Of 759 commands that append to a file, none ran twice or vanished unreported. Each client told of three rollbacks, and of no other error. |

## A wrong guess

The first test of the frozen node sent ten exports at once. With the mend they all reached one small node together, which rightly refused two for want of RAM. It now sends rewinds.

## Not tried

The unit under systemd, the image under podman, and a machine that is really fresh. For that last one, the packages that were installed by hand were compared with those that `make test` installs.
