# The reviewers keep the indexes, and answer for them

2027-01-08. Status: in use.

A review read every server's whole index of a volume, and `torpor ready` and `store retire` each listed the whole store in one process.
Now each reviewer keeps a *mirror* of its volumes' indexes, reads only the new rows, and answers the question "which packs lack copies?".
That costs a reviewer 8 bytes for each copy, and it takes a patch of SeaweedFS.

    go test ./internal/storage/store/repair -run 'Mirror|ReviewReads|MayStop|FilledWhile|Scrubs'
    go test ./internal/storage/store/seaweed -run '^$' -bench Refresh
    make test-many-servers

## The problem

These were worked out for 1,000 servers and 200 million packs. A review took 16 s of processor time in every 30.
After any server's start, one node listed all 128 volumes, which takes 7 minutes at least, and began again at the next start. It did nothing while any server was down.
The scrubber ran on 128 nodes at most, needed 90 days for a pass, and began afresh at each restart.

## Reading only what is new

| option | verdict |
|---|---|
| Skip the servers whose counters have not changed | At 600 saves a second, an index gets two or three rows between reviews, so nearly all have changed. Used only for questions, which take a new status first. |
| The server names each version of its index | Every vacuum, mount and start must change the name, and an old disk has an old one. Not built. |
| **The client sends the length and the CRC of what it has** | Chosen. The server keeps nothing, and any other file is simply sent whole. The server still reads the index from its page cache, which is about 100 KB. |

We first meant to keep a map from each key to its holders. But nearly every pack is on its first three servers, and is then in order whatever else happens.
So a mirror is a sorted list of keys for each server, and a map of only the *odd* packs. An odd pack is judged again when it changes, or when a server goes down, comes back or fills up.
A change to the list of servers moves homes, so it costs one pass over the mirror, with no listing.

`BenchmarkRefresh` reads one unchanged index of 6,500 rows from a real server. These are the medians of three runs, on 56e4bfbb and a quiet machine.
A whole listing takes 2.3 ms and allocates 850 KB in the client. A refresh takes 0.71 ms and allocates 7.8 KB. We have not measured a whole review at full size.

## May this machine stop?

| option | verdict |
|---|---|
| Compare groups: no group of the machine may have a server that is down or filling | It needs no listing. But among 1,000 servers each shares a group with a third of the others, so it would say no for the whole of most repairs. It is also wrong for a pack that is out of place. Not built. |
| Reviewers write what they have found in the registry | The answer is up to 30 s old, and the last machine may have stopped since. Not built. |
| **Ask the reviewers now** | Chosen. Each takes a status of every server and reads the new rows, so the question costs a server at most 129 of each. |

The same question, with other numbers, ends `filling` and counts the packs that still need a retiring server.
In a busy store some put is always half done. So a reviewer looks twice, and whoever waits follows only the packs that were short in every answer.
A reviewer that does not answer makes the answer "cannot tell", until its lease has run out. A node that takes a volume over lists it whole once.

A registry member is not told its machine or its zone. We place it by its address, and count one member as stopping where that leaves doubt.

## Scrubbing

We had meant the server's own process to scrub. It can check a CRC, but it has no data key to show a forgery, and cannot tell a dead pack.
So a second scrubber in the nodes would have stayed, with its 90 days. Instead each server has one scrubber, which runs in the node of its machine.
It reads only that server's copies, and calls the others only for a copy that fails. It records its place in the registry once a minute, which is 17 writes a second for 1,000 servers.

A pass over 4 TiB works out at 12 days, whatever the size of the cluster. All the scrubbers together still ask the registry about 256 packs a second at most, so 280 million packs take 13 days.
A pack of format 3 has no tag, and is compared with its other copies by each of its three servers' scrubbers. That is four times the reading that it had before.
