# Can a newcomer find the code?

2027-01-05. Status: the groups of packages are in use. The rest is a record of three trials.

`internal/` had 56 folders in one list, many named by metaphor. We put them in groups that follow a request, and gave them ordinary names.
A reader who had never seen Torpor then drew ten behaviours, and looked for the file that decides each, without searching. Two were found at the first try,
four at the second, and one at the third. The other three do not count, because the reader had already seen their files.
A second reader later drew five more, and found two at the first try, two at the second, and one after opening five files.

    seq 30 | shuf -n5
    go test ./internal/lint -run Layering

The trials cannot be rerun without a new reader. The first command draws from a list at the end, and the second checks the groups.

## The regrouping

The commit is the one that `git log --grep=regroup` finds. It touched 856 files, and changed no behaviour.
`internal/` now has sixteen groups and `lint`. A request passes through `gateway`, `router`, `node` and `sandbox`, and its bytes are in `storage`.
[CONTRIBUTING.md](../CONTRIBUTING.md) has the tree, and the table of which group may import which. `TestLayering` enforces that table.

| old name | new name |
|---|---|
| `door` | `gateway/listener` |
| `conduct` | `policy/lifecycle` |
| `lease` | `policy/ownership` |
| `guest` | `node/instance` |
| `wire` | `sandbox/network` |
| `collect` | `service/gc` |
| `volume/relay` | `sandbox/volume/fusefile` |

Those are seven of the new names. Two imports ran against the table. So the API now gets `CheckLimits` through its `Config`, and the error for a missing pack moved to `actor`.
No trial was made before the regrouping, so the trials below do not show how much it helped.

## The method

The reader read only the README and [the architecture page](../docs/architecture.md), wrote down 30 behaviours, and drew five with `shuf`.
The reader could use those two pages, their links, folder listings and package comments. A *first try* means that the first source file opened was the one that decides.

## The first trial

The draw was 7, 11, 8, 25 and 27. On the way, the reader also read CONTRIBUTING.md and the top of `docs/full-store.md`.

| behaviour | files opened, in order | result |
|---|---|---|
| 7. When is an idle guest frozen? | `policy/lifecycle/decide.go` | First try. |
| 8. When does unsaved work hold requests? | `policy/lifecycle/decide.go`, and with it `node/unsaved.go` | First try, with luck. The reader could not choose between the two by name, and `decide.go` was wanted for 7 anyway. |
| 11. How many spares does a node keep? | `sandbox/gvisor/pool.go`, `daemon/startup.go`, `daemon/memory.go` | Third try. The pool only takes a number, and nothing said who chooses it. |
| 25. When is the link to the store slow? | `policy/iopriority/link.go`, `queue.go` | Second try. The name `link.go` misled. A later search found a copy of the threshold in `policy/schedule`, which the trial had missed. |
| 27. When is a warm template ready? | `node/instance/warmup.go`, `template.go` | Second try. Package `template` did not say that templates are booted elsewhere, and `warmup.go` is about working sets. |

## What was mended

- The comments of `daemon`, `template`, `node/instance`, `policy/iopriority` and `policy/lifecycle`, and of the pool's `Spares`, now name the files that the reader missed.
- Three links in the architecture page's walks led to files that exist, but do not do the step. An actor is activated in `node/wake.go`, not `incarnation.go`.
  A token is checked in `access.go`, not `call.go`. A page is looked up in `stored.go`, not `space.go`. A check for dead links would have found none of these.
- The walks left out some conditions. A commit does not release an actor that a request waits to run. The pager loads all of memory only while the bytes are near.
  A slow upload's deadline counts from its last byte. The walks now also name `lifecycle.Next`.
- These words were used before they were explained, or were never explained: gVisor and registry in the README, and save, release, confirmed, held, delivered, request id,
  pause, reboot, spare, timer, frozen, drain, pin, close, slow and the guests' RAM on the architecture page.
- Some sentences could not be understood, such as "never lets two copies of an actor speak", and the price of a step down the ladder.
  The rows `hold`, `fork`, `parked` and `costly` did not stand alone.

## The second trial

The draw, from the other 25, was 3, 16, 10, 26 and 22. It came after the check of the walks, for which the reader had read about twenty more source files, and had searched.
That was a flaw in the method: the second trial needed a second reader.

| behaviour | files opened, in order | result |
|---|---|---|
| 3. Which token may call which actor? | `gateway/api/access.go`, `auth/token/grant.go` | Second try. The link that had just been mended leads to the caller of the rule. The reader picked `grant.go` from a listing, but used grep to read it, against the rules. |
| 10. When is a lease gone? | `registry/session.go`, `registry/heartbeat/heartbeat.go` | Second try. Neither the page nor the package's comment named a file for leases. |
| 16. When is all of memory loaded? | None. The reader had seen it in `sandbox/pager/load.go`. | It does not count. |
| 22. What sets `Torpor-Woke-From`? | None. The reader had seen it in `node/wake.go`. | It does not count. The page did not lead there. |
| 26. How long may a hold last? | None. The reader had seen it in `node/call.go`. | It does not count. The page did not lead there. |

So the second trial does not show that the first mends helped. The page now links to all five files, and the comment of `registry` names the two for leases.
Nobody has tried those links afresh, and they help only with the behaviours that happened to be drawn.

## The third trial

A new reader followed the same method, with [a list of their own](#the-second-readers-30-behaviours), and used no search. They had not read this page.
The draw was 9, 21, 30, 15 and 18. They began with a listing of the folders of `internal/`, the listings and comments of five packages, and `docs/forks.md`.
They followed the five questions side by side, and later listed `actor` too.

| behaviour | files opened, in order | result |
|---|---|---|
| 9. Which addresses count as private? | `sandbox/network/policy.go`, `address.go` | Second try. The package's comment named `policy.go`, which only calls `isPublic`. It did not name `address.go`. |
| 21. How many copies may one fork make? | `gateway/api/forks.go`, `actor/fork.go` | Second try. `docs/forks.md` had already said 100. The first file enforces `actor.MaxForks`, and the second sets it. |
| 30. Who answers a guest's DNS queries? | `sandbox/network/dns.go` | First try, from the package's comment. The real lookup is in `policy.go`, which was open for 9. |
| 15. Which pack leaves the disk cache first? | `storage/checkpoint/cache/disk.go` | First try, from the folder's name. The architecture page had no link to it. The first reader listed this question too, but did not draw it. |
| 18. How long may a new guest take to start listening? | `node/call.go`, `node/deliver.go`, `policy/lifecycle/next.go`, `node/instance/template.go`, `node/wake.go` | Five files. There are two answers, in the second and the fourth. A wake dials until the request's deadline, and a template's build allows 30 s, or up to 10 minutes while its memory grows. |

Only 18 led the reader far astray. Neither page said what happens while a guest boots. `call.go` "sends it to the guest", but it is given a connection that is already open.
`deliver.go` did not say when its dialling ends, so the reader looked for another limit in `next.go` and `wake.go`, and found none.

These things were mended. Nobody has tried them afresh.

- The architecture page now says that a template's command is booted once, what happens to a request while its guest is not listening, and which pack the disk cache drops first.
  It links to `template.go`, `dns.go`, `policy.go`, `address.go` and `cache/disk.go`.
- The comment of `sandbox/network` names `address.go`. The comment of `redialEvery` says when the dialling ends, and where the other limit is.
- `keyOf`, which makes up every missing request id, moved unchanged from `gateway/api/reboot.go` to `call.go`, where the page says that it is.
  The reader was told to move it, and did not find that in the trial. The two files were opened for the move while the trial was still going on, and decide none of the five.

## What is left

In five of the first reader's seven fair cases, the first file opened was in the right group of packages. Three misses came from choosing a file by its name.
The other two were rules that one group applies and another sets. No name was changed, so these remain:

- "Hold" has three meanings. A node holds an actor, a request is held, and a guest has a hold.
- The 500 ms of a slow link is written twice, as `iopriority.Slow` and as `slowLink` in `policy/schedule`.

## The first reader's 30 behaviours

1. What happens to a request whose id was used before?
2. What counts as a request's time of arrival?
3. Which token may call which actor?
4. Which node is asked first for an actor with no holder?
5. How long does a router wait before it tries again?
6. Which idle actor gives up its worker?
7. How long is a guest idle before it is frozen?
8. When are requests held because work has been unsaved too long?
9. When does a crash raise `Torpor-Rollbacks`?
10. When is a node's lease counted as gone?
11. How many spare sandboxes does a node keep?
12. Which outside hosts may a guest reach?
13. What holds back a guest's outbound bytes until the gate has passed them?
14. Which node fires a timer that is due?
15. How many neighbours does a page fault load?
16. When does the pager give up and load all of memory?
17. Which pages go into the working set?
18. Which three servers get a pack?
19. When may an unused pack be deleted?
20. Which lost copies are repaired first?
21. How does a node tell that the registry is older than the catalog?
22. What sets the value of `Torpor-Woke-From`?
23. When is a hint doubted?
24. What does the disk cache evict first?
25. When does the link to the store count as slow?
26. How long may a hold keep a guest awake?
27. When is the guest of a `--warm` template ready to be copied?
28. What happens to an E2B sandbox when its timeout ends?
29. In what order does a drain move a node's actors?
30. What is the largest body that a request may have?

## The second reader's 30 behaviours

1. How large may a request's body be?
2. How long is a request held if it has no Torpor-Wait?
3. When does a token expire, and how is that checked?
4. How many connections does a node accept?
5. How long does a router wait before it tries a busy node again?
6. How many requests may wait in one actor's mailbox?
7. Which idle actor gives up its worker?
8. How large an answer does the ledger keep for a repeat?
9. Which addresses count as private for a guest's outbound traffic?
10. How late may a timer fire, and what if its request fails?
11. How long does a silent node keep its lease?
12. Which three servers get a pack?
13. How old must an unused pack be before it is deleted?
14. How soon does repair begin after a store server dies?
15. Which pack leaves the disk cache first?
16. Which compression does a frame get?
17. What happens when a guest passes its limit on memory?
18. How long may a new guest take to start listening?
19. Which actor ids are valid?
20. In what order does a drain move actors?
21. How many copies may one fork make?
22. How long does an E2B sandbox live with no timeout given?
23. When does a page leave the working set?
24. How often is the catalog written?
25. How are an OCI image's whiteouts applied?
26. As which user does `actor exec` run a command?
27. How many requests does the field `lost` name?
28. When is a hint doubted?
29. Where do unsaved pages spill, and when?
30. Who answers a guest's DNS queries?
