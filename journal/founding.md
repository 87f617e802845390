# Founding a cluster is a step of its own

2027-01-08. Status: in use.

A node could not tell an emptied registry from a new one, and a rebuild could not tell an old list of store servers from a whole one. Both lost confirmed work.
Both now get an input that is on none of the cluster's disks: a join file, with the id that `torpor cluster init` gives and the name of every store server.
The guesses that it replaces are gone, and with one patch to SeaweedFS a first `torpor up --nodes 3` takes 1.8 s in place of 5.8 s.

    go test ./internal/daemon ./cmd/torpor -run 'Founded|Founds|SecondCluster|NewerServersAreDown'
    go test ./test/scripts -run 'SecondCluster|AheadOfARebuild'

## The problem

[NEW-395](bugs/NEW-395.md) and [NEW-490](bugs/NEW-490.md) each have a proof that no fix exists. Both proofs are sound, and both assume that the operator gives no new input.
We had turned down a required step because a script that sets up machines would repeat it. That was the wrong guess: the script has the file that the first run wrote, and `init` refuses that file.

## Options

Only the bold ones were built. None but the last table was a question of speed.

| where the id and the servers are | for | against |
|---|---|---|
| More lines in the secret's file | No process can be started without them. | Each new server means an edit of the one file that must never be damaged. A change of the secret must carry the lines over. `$TORPOR_SECRET` has no file. |
| A DNS name | Nothing to copy. | It gives no names and no id, and a short answer looks like a whole one. |
| **A file of its own, beside the secret** | It holds no secret, so it can be under version control. Units and `argv` stay as they were. | A machine may lack it. So the registry decides whether a server is new, and a new one with no file is refused. |

| what the id is | for | against |
|---|---|---|
| The registry's own name for the cluster | It is in every segment of the catalog. | It reaches the store only with the first segment, so `init` would have to run a writer. An empty registry makes one up. |
| A new object in the store | It means one thing. | It needs a new kind of object, and a change to every cluster that exists. |
| **The name of the data key** | It is random, and already in the registry and the store of every cluster. It outlasts a rebuild and a change of the secret. | It has only 64 bits, which is enough against accidents. |

So to found a cluster is to make its data key, and the node's part is one read: it refuses a registry that has picked no key.
That also closes a case that no entry had: a node with `--join` and `--store` founded a cluster in a bare mount point, if the registry was empty.

`init` writes the file last. If it is interrupted, the next run finds a registry and a store that belong together, and only writes the file. An older cluster gets its file in the same way.

## The rebuild

- **The file's addresses are hints, and its names are binding.** To treat them as `--servers` would have been simpler, and might have mended [NEW-621](bugs/NEW-621.md).
  But a restore drill has a copy of the real file, and would then end the real cluster's generation, as in [NEW-480](bugs/NEW-480.md).
- **The file beside the secret is not enough.** The first version took it. But a machine that is put back from a snapshot has an old one, which is NEW-490 again.
  So the operator must name the file. Nothing can check that it is the latest.
- **Only the new machine needs the new line,** and the copy off the cluster. No process compares its file with the registry, so a cluster of 1,000 grows with no rollout.
- **Every named server must answer,** and not only the 32 that the catalog prefers. Retired servers that are still named could push the holders out of those 32.
  In a large cluster the operator names those that are down with `--without`.

## A server that is ahead

The closure of a generation is empty, so it does not say how far the rebuild had read. The rebuild now puts that in the registry, with the names of the servers that it heard.
Each server compares its own index with that record when it first sees a new generation.

- A node could make the comparison when `torpor ready` asks. But it does not know of an unlisted server, and the next snapshot prunes the evidence from a listed one.
- The names are needed because a writer that was superseded may put one last segment, which nobody confirms. On a server that the rebuild heard, that is no loss.

A listed server's evidence could still be pruned in the moment between its return and its announcer's look. Its packs stay in any case.

## Fixed waits

This is the time from the start of `torpor up --nodes 3` until `cluster.json`, in seconds. The machine had 32 cores and a load of about 100, and the four rows took turns.

| build | a first start | a second start |
|---|---|---|
| Before | 5.68, 6.07, 5.80 | 3.81, 2.98, 2.98 |
| Only the founding step, with no wait of 2 s for announcements | 3.55, 3.61, 3.70 | 2.94, 2.81, 2.86 |
| Only SeaweedFS's patch 0011 | 3.79, 4.22, 3.89 | 0.97, 1.51, 1.15 |
| Both | 1.81, 2.12, 1.71 | 1.04, 1.45, 1.27 |

At a load of about 45, one run took 5.29 and 2.56 s before, and 1.15 and 0.85 s after. A single node takes 0.3 s, and had neither wait.
We had thought that the 2 s were in every start. They were only in the first, which is the start that every test makes.

SeaweedFS's volume server calls the master in its own process before that listens, and then slept for 1.79 s. It now sleeps for 10 ms.
`torpor up` polls every 20 ms, at four steps, so its polls cost about 40 ms on average. We left them.

## Costs

- A deployment has one more command, and one more file to keep. A script that deploys as before gets nodes that refuse to start, and say what to run.
- An older cluster starts as before. It needs the file before it can add a store server, and the file or `--servers` for a rebuild.
- `torpor up` no longer starts a new cluster in a folder that has served and whose processes' folders were all emptied. Delete the folder.
- Each rebuild leaves a record in the registry, of about 20 bytes a server.
