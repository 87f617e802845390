# What a guest's fsync means

2027-01-08. Status: in use, with patch 0230.

`fsync` did nothing, so a database in an actor confirmed commits that a crash then undid, and `echo kept > f; sync` lost its file.
Now an answer is durable if its guest has synced since the last checkpoint. The call itself still returns at once.
Such an answer costs a save, and any other costs two reads of 16 bytes. A template's `--ignore-sync` turns it off.

    go test ./test/durable -run 'Sync'
    bin/torpor bench workspace --tiers running --wakes 40

## The options

| option | verdict |
|---|---|
| `fsync` waits for a checkpoint. | No cut may hold a request whose response has not begun, so it could not be made at all. And a program that syncs a thousand files would make a thousand checkpoints. |
| Every byte that follows a sync waits for a checkpoint. | It would cover a WebSocket's messages too. But a cut waits for the request in progress. So a stream of progress would stall behind the slow request that it reports on, for good if that request waits for the stream's client. A command that syncs and prints would be cut without pause. |
| **The header and the end of an answer wait, as with `Torpor-Durable`.** | Chosen. One save covers any number of syncs. |

The comparison is with the last checkpoint that a client may hear of, and not with the last cut. A sync that is in a cut whose upload then fails is not saved.

## How the node asks

It asks before each header and each end, so the question is on the path of every request. A call to the sentry takes the sandbox's lock, which a save holds for as long as it lasts.
So the sentry counts in a page of a file in RAM, with one atomic add. The node reads that with `pread`. To map it would save a system call,
but a sentry could then shrink the file under the node, and each sandbox would take one of the node's mappings.

The sentry's own sync at the start of a save must not count. It is told from `sync(2)` by having no task.

## Older sentries

A sleeping sentry of an older build skips `fsync` and leaves no trace of it, on the host or in the volume. The choice is between losing confirmed commits and being slow.
We chose to be slow: **every answer of such an actor is durable,** until a reboot moves it to the newest build. It also waits while the store is full or away.

## A wrong guess

We expected that to hold back the end of the response would be enough for a command. But a command's exit status and the stream's last frame are in the body, and may pass the gate before its end.
The Go client and E2B's gateway both took that frame for the end. Both now wait for the response to end, and resume the stream if it breaks, which reports the crash.

Our first version of that waited for the end of every response. But the guest agent keeps one that asks to be resumed open until the next has begun, so any large output hung.

## What it costs

The benchmark's report gives the share of answers that are durable, for each kind of workspace.

One node ran a Python guest that writes 8 bytes for each request, on a busy machine. Each cell has the medians of two runs, in ms.

| request | before | after |
|---|---|---|
| with `fsync`, 40 times | 11.7, 19.2 | 40.3, 58.5 |
| without, 300 times | 11.7, 17.2 | 14.1, 22.6 |

The second row moved more between runs than between builds, and two small reads cannot take milliseconds. But it was higher both times, and was not measured on a quiet machine.
