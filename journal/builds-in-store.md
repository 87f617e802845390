# Sandbox builds in the store

2027-01-08. Status: in use.

Only the build that saved an actor's memory can restore it, and builds were only in `bin/`. So the store and the secret, which we called enough, woke no actor of an older build.
A node now puts each build in the store as sealed objects, and fetches one that it lacks. A build of 38 MB takes 13.4 MB a copy. With a folder, on a busy machine, a put took 0.27 to 0.29 s and a fetch 0.19 to 0.24 s, nearly all of it processor time.

    go test ./internal/storage/builds && go test ./test -run 'SecretAreEnough|RetiredBuild' && make old-builds && go test ./test/upgrade

## The problem

An upgrade without the step that copies the old build's folder left every actor with saved memory at 503 `needs_reboot`. A cluster that was brought back from a copy of its store had no such folder to copy.

## Where a build is kept

None of the other forms was built.

| form | for | against |
|---|---|---|
| **Objects, named by hashes** | A listing finds them with no registry. Repair, the scrubber, a rebuild and a change of the secret handle objects already | They share a volume with the catalog, whose vacuums copy them |
| A checkpoint, with a root in the registry | It is spread over all servers, and cached | A new kind of owner for the collector, the detector and the catalog. A rebuild that missed the root would lose the build |
| A part of each template | No new object | An actor changes its build at a reboot, and keeps its template |

Any number of nodes may put one build at once, so its objects are named by content, and there is nothing to elect or to clean up. The name has the files' hash as well as the build's, because two compilers make different bytes of one build.

## When it is put

A put before a node serves would slow every start. A put at the first save would slow that save. So it runs in the background from the start, and a save waits only if it comes first.
The nodes of a cluster first wait up to 2 s at random, so that most find the build there. A new template waits for it too, which keeps it out of a test's or an operator's count of what actors store.

A listing may show an object whose put failed. So a node whose own put has failed puts everything again. It does trust a listing that another node has put, since that comes after all the parts, and repair makes up its copies.

## When it goes

Our first thought was to delete a build as it is retired. But a retirement can be undone, and promises to give up no memory. So the collector waits until no actor and no snapshot needs the build.
That takes a pass over all records. It starts at the page where it last met a user, so a build that is still needed mostly costs one read.

## The format

The new objects alone would need no new number, since format 4 ignores them. New tags in an actor's record do: a node of format 4 would start, and then fail on each such actor.
That node does heed the registry's `checkpoint-format`. But the value was only ever set if it was absent, so an upgrade would never have raised it. It is now raised, to 5, and the old node refuses to start.
It makes that check late, after it may have written to the catalog, which does no harm. Format 3 has no check, and we found nothing that it would refuse with a true reason.

The store and each folder now have the number too, and today's program checks all three before it writes. A folder's number is in its lock file, so that no rule about empty folders had to change.
The store's is an object's name, so that it can be read even if a later format wraps the data key in another way. It is not authenticated: whoever can put it can as well delete the key.

## What it costs

- A store that has no room for a new build takes no checkpoint of that build.
- A node runs, as root, a program that it has read from the store. That is as safe as the data key, which already opens every guest's memory.
- A fetched build needs a `--dir` from which programs may run.
- A node puts every build in `bin/sandbox` that is not retired, whether or not an actor needs it, since to know that takes a pass over all records.
  On store servers each takes 40 MB. `full-small-machine` has about 710 MiB for packs: it did not recover in a run with two builds, nor in one with three, and did in three runs of three with one.
  So run it with no stale builds in `bin/sandbox`.
