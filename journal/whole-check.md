# A whole check in which every rule held

2027-01-10. Status: a record.

No whole run of `make check-promises` had passed, and [seven obstacles](record-of-format-10.md#what-stands-between-the-check-and-a-whole-pass) were listed.
In this one every rule held, and only a fault in the judge's test of itself failed the run. A model that had written none of the product judged it, and then made the changes below.
`torpor store check` now reads less for forks, but it is still slow on saturated processors.

    sudo make check-promises CHECK='--seed 7401 --out FOLDER'

## Seed 7401 on fa882d46

**All 117 rules held, and each had cases. The run still ended with `FAILED`,** because the judge missed one of 95 spoilings.
It had 97,011 calls, 1,655 actors and all 63 rounds. The four parts ran at once on 32 cores, beside builds, at a load of about 150.
They took 8 to 12 minutes, and the recorder stood still for 24 to 27 s in each. The disks were in RAM, so no kill lost an unsynced write.

The miss was the check's own. A spoiler has six tries, and that of `silent-node-is-given-up-early` took the silences in the order of the record.
Each round begins with two short stalls of a node with three actors. The rule does not judge a stall, so **no run of that round could pass, whatever the system did.**

The spoiler now takes only the silences that owe a takeover, and a second one tries the limit for unsaved actors. No rule, limit, round or seed changed.
**The same record, judged again, says `PASSED`,** with 96 of 96 spoilings noticed. Nothing was recorded again.

## The obstacles, and how near each came

| rule | what the record shows | its limit |
|---|---|---|
| `store-is-repaired` | Each check of the store passed at its first try, in 5 to 38 s. | 180 s |
| `silent-node-is-given-up-early` | Saved actors answered elsewhere after 2.61 and 2.73 s, and unsaved ones after 4.73 to 5.35 s. The slowest had to boot. | 3.5 s and 6 s |
| `held-actors-need-no-leader` | 35, 25 and 28 requests were answered within 0.6 s of three freezes. | at least one |
| `service-returns` | The slowest return took 23 s, after `rebuild-without-a-store`. | 60 s |
| `garbage-is-collected` | The last weighings took 20, 21, 45 and 87 s. | 120 s |
| `log-is-sealed-without-some-copies`, `turns-go-on-and-repeat-no-call`, `heartbeats-keep-nobody-out` | They held, with 5, 128 and 3 cases. | |
| `no-process-dies-unasked` | No node stopped by itself. | |

One run does not close [KB-27](bugs/KB-27.md), [KB-51](bugs/KB-51.md), [KB-52](bugs/KB-52.md) or [KB-53](bugs/KB-53.md), which need a busier machine.

**The weighing has the least room.** In the slow part, the volumes took 1,142 MiB after 21 s, and were 1,258 MiB long where 1,191 are allowed.
Another 86 MiB then went a little at a time for 55 s. That fits the scrubbers' finding dead packs after a rebuild, since a pass over 270 MiB at 4 MiB/s takes about 70 s.
Holes that are under a sixth of a server stay until deletions have paused for 15 s. So a pass, that pause and a vacuum add up to 90 s or more, and larger templates would add to it.
To vacuum such holes sooner would end the wait. We did not: they take no space, and the copying would compete with wakes.

## `torpor store check` under load

A check [had once not ended in 180 s](record-of-format-10.md#the-check-of-the-store-did-not-end). Reading had suggested two causes.

- **Each fork counted the copies of its source's packs.** With five forks, each pack was counted six times, and now twice. A count that finds too few copies is not shared, since repair may be at work.
- **A check follows a moving head.** A sound actor that writes 3 MiB for each 2 MiB that are read is failed after 20 tries, and told to pause. We had the check leave out the packs that were written after its first head, and that actor passed.
  **That was wrong, and is undone.** A second reader showed that a finding then vouched for a newer head whose new pack had no copy, and that after a full rewrite none of the actor's packs might have been counted.
  A retirement rests on this check, so a false pass is worse than a false failure. To count the later packs even once is to chase again. `TestACheckThatIsOvertakenVouchesForNoHeadThatLacksAPack` fails with that change.
  Its code is in the commit "storecheck: do not follow an actor's later packs".

**Our guess that those explained the 180 s was wrong.** We put the load of `--wide` on 4 cores, half of what a part needs, and ran each program once on that cluster.

| program | result | tries that were repeated, in all | most for one actor |
|---|---|---|---|
| before | It did not end in 180 s. | 19 | 3 |
| with both changes | It did not end in 180 s. | 28 | 2 |

The new one had used 18 processor seconds after 171 s. The servers come first for the processors, and the command shares the rest with the guests and the clients.
In a later sample, about a quarter of its time went on decompressing pages, and nothing else took a tenth. **So the cause is a want of processors, and that stays a known issue.**

| not done | why |
|---|---|
| Give the command the servers' priority. | Wakes should come first. It can run on another machine. |
| Let forks share their reads of pages too. | One fork's index may name frames that another's does not, and those would go unread. |
| Bound the passes of `VerifyCopies`, which follows the catalog's snapshots. | Neither slow run got so far, so nothing shows that it is needed. |

## A short record of later code

Seed 7403 had `--wide`, and played `kill-node`, `freeze-node` and `kill-nodes-that-share` on 4 cores, with 8,310 calls. Its code had the split registry, the cleaning of swept actors' packs, and going home.
No rule was broken. The rules of the other rounds had no case, so it did not pass as a whole.

## Smaller things

- Two containers with one path in `--dir` no longer take each other's loop devices for their own. The label also has the folder's device and inode. The test hides one folder by a rename, and starts no containers.
- All four clients are now tested across a real restore from a backup. Each was told of the rollback, and of just the request that it undid. Only the Go client has been tried with the cold tier.
- A guest [whose tenant its node has not heard of](breaking-shared-memory.md) still joins the admins' family. Guests could be kin only if the same tenants could own them, which needs no read.
  But any id with a hyphen could be a tenant's, so the admins' `a-1` and `b-1` would share nothing, and nor would any two UUIDs.
