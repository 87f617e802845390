# The dashboard: a timeline, a count, and a token

2027-01-04. Status: in use.

The dashboard must show each actor's history and count 2,000,000 actors on 1,000 nodes, without slowing a wake.
So an actor's timeline is packed into its record, the count is a sample of one actor in 64, and one node gathers the overview for all viewers.
A timeline of 180 bytes lowers the registry's peak rate by 7% to 21%, and counting costs about 0.5% of one core while somebody looks.

    go run journal/dashboard/measure.go DIR MEMBER_ADDR    # its first lines say what cluster it needs

The page itself was easy. The hard part was to collect what it shows, at 2,000,000 actors and 1,000 nodes, without slowing a wake.
The figures are from one shared machine of 32 cores, with a load of 17 to 35 from other work. It ran four nodes, three
registry members and 2,000,000 registered actors. [measure.go](dashboard/measure.go) made the first two tables.

## Where the timeline lives

An actor's timeline lists its recent *stays*. A stay is one incarnation, or several in a row on one node. People look at a timeline after a node has died, so that node cannot be the one to keep it.

| option | does it outlive the node? | cost | outcome |
|---|---|---|---|
| in nodes' RAM, copied to a few peers | not a lone node, nor a restart of all nodes | a message for each step | not built |
| in the checkpoint | only up to the last checkpoint | a read of the store to show it | not built, because the crash is the part that would be missing |
| a registry key for each event | yes | a key takes about 425 bytes of each member's RAM ([1.7 GB for 4,000,000](registry-client.md)), so 12 for each actor take 10 GB | not built |
| one more registry key for each actor | yes | 0.85 GB in each member, and whoever takes over a dead node's actor must read the key first | not built |
| **in the actor's record** | yes | no new key and no new step, but every request rewrites the record | built |

So the question was how large the record may be. A *step* is one transaction on a record. These are the steps that 64 writers made in 3 s, in three rounds:

| bytes of timeline | steps | against no timeline |
|---|---|---|
| 0 | 28,658, 20,539, 26,706 | |
| 180: 12 packed stays | 26,676, 18,957, 21,202 | 7%, 8% and 21% fewer |
| 2,000: about what 12 stays are as JSON | 17,720, 11,739, 11,057 | 38% to 59% fewer |

We had guessed that a timeline would be free, and it is not. But the worst round of packed stays is still 6,300 steps a second, and the 600 wakes a second that we aim for need about 1,800.
So stays are packed as differences, and older uneventful ones are merged. The timeline of an actor that never ran has 0 bytes. That of an actor that stays on its node has
about 80, and that of one that keeps moving among four nodes has about 180. A crash's cause adds up to 100. If all 2,000,000 had 180, that would be 360 MB in each member.
Decoding and encoding it for a wake and a sleep take 20 to 30 µs together. A delivery only copies it.
If the registry ever runs short of writes, the key for each actor is the next thing to try.

The code of the ownership steps knows nothing of timelines. The node wraps a step in `timeline.Activated` and the like, so the model checker and the simulator run the same code as before.
A step that is not wrapped leaves a stay whose end is `unknown`. The page first said "Nothing was lost" of such stays. We saw that
when we took the wrapping out to see a test fail.

## Counting actors

etcd counts by walking its index, under a lock that writes need. Four writers ran beside three counts in 4 s, in three rounds:

| what is counted | a count takes | the steps' p99 | the slowest step |
|---|---|---|---|
| no count | | 6, 9, 132 ms | 22, 45, 376 ms |
| all 2,000,000 | 1.3 to 1.8 s | 155, 254, 1,111 ms | 1.2 to 1.5 s |
| one actor in 64, in one call | 44 to 157 ms | 8, 19, 123 ms | 41, 37, 176 ms |
| no count, later | | 2.5, 2.7, 2.7 ms | 5, 16, 10 ms |
| **one actor in 64, in calls of about 2,048 keys** | 44 to 81 ms | 3.2, 3.6, 5.7 ms | 16, 15, 49 ms |

In the first three rows, the third round met a burst of other work.

A uid's first bytes are random, and the index of a template's users is sorted by them, so a slice
of that index is a fair sample. The sample gave a count of 2,004,608. The first version counted the slice in one call, which we thought too quick to matter.
That call held up writes for about 40 ms, and with 30,000 actors it would have done so each second. Now the calls are short, and the pause between counts
grows with their size, up to 10 s. The registry spends about 0.5% of one core on counting, and only while somebody looks. Each template adds a range to each call.

An exact counter was the other way: a key's version counts its puts, with no contention. But every way of making an actor would have to
write that key, and a restored or older registry would have needed a full count to start it. A figure within 2% that nothing has to maintain is enough for a person.

The count of actors in each tier uses the same sample. A move leaves a frozen copy on the old node, so adding up the nodes' own counts would show one actor as two.
Instead the nodes send the uids and fences of the sampled actors, and the highest fence wins.

## Gathering

If each router gathered the overview for itself, viewers behind a load balancer would make every node ask every other. So the first node by name gathers it, and the others ask that node.
On virtual time, 100 viewers on 100 routers of 1,000 cost 250 reports a second, as one viewer does. No real cluster of that size has been tried.
Nodes send histograms, since percentiles cannot be added up. A wake adds one to a bucket.

We measured each row for 20 s, with the 2,000,000 actors idle, and with the count still made in one call:

| viewers | `GET /v1/overview` p50, p99 | CPU of 4 nodes | CPU of 3 registry members |
|---|---|---|---|
| 0, before and after | | 8%, 10% of a core | 27%, 30% |
| 1 | 3.2, 40 ms | 13% | 26% |
| 100, on four routers | 0.9, 8.3 ms | 27% | 28% |

A search by prefix took 2.4 ms (p99 7.0), and a timeline 2.2 ms (4.8). An overview of 1,000 made-up nodes is 300 KB, and the page
drew it in 37 to 196 ms, while the machine's load rose past 100.

## The token

Guests' answers come from the page's origin. A cookie would be sent with them, and `sessionStorage` can be read by any page of the origin
that gets into the tab. So the token is kept in a variable of a JavaScript module, and the price is that a reload asks for it again.

A page of the same origin could still open the dashboard and watch the token's field. `Cross-Origin-Opener-Policy: same-origin` does not stop that, but
`noopener-allow-popups` does, on loopback or over TLS, in browsers that know it. That header is only a second defence. The first is that a request for a guest's page needs a header, which a link cannot send,
and that what a signed link returns must be served under a `sandbox` policy.
Trusted Types with no policy make it an error for any string to become markup. The browser test tries both the opener and the markup.
