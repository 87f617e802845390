# Template builds

2027-01-08. Status: in use.

Torpor could import an image, but not build one, so each user needed a builder and a registry of their own.
The builder is now a client of Torpor's own API: it runs each step in an actor, caches it as a snapshot, and makes the template from the last one with no copy.
A change to the last line of a build of 34 to 37 s takes 0.5 to 1.3 s. That floor misses a tenth for a build that takes under about 10 s.

    go test ./test/templates ./internal/builder/...

The times below came from running `torpor template build` on the Dockerfiles that the table describes.

## Options

Only the chosen design was built. The others were rejected on paper.

| question | chosen | rejected |
|---|---|---|
| Who runs the steps? | Our own loop, on BuildKit's parser | BuildKit's daemon needs containers on the host, or inside an actor, where they do not run yet. |
| Where does the loop run? | In the command line, which reads the context and has the user's logins. For E2B's SDK, the same package runs on a node | Always on a node: every build would upload its whole context, to learn that most of it is cached. |
| What is a cached step? | A snapshot, with the idle guest agent's memory. The same actor goes on to the next step | A tar of the changes needs a scan of the files. A reboot after each step adds a boot. |
| What is its key? | A hash of the step and of the *id* of the one before | With the *key* of the one before, `--no-cache` would leave later steps that rest on files which are gone. |
| How does the template come of it? | A node opens the last snapshot, forgets its memory, boots it once, and pins the packs that it shares | To publish the snapshot itself would keep the build's network and variables, and tie it to a sandbox build. To export and import it would store the image again. |
| How does `COPY --from` work? | One actor packs the files into a temporary file, and is deleted before the next unpacks them | A pipe between two actors would wait for ever in a cluster that has one worker free. |
| Who bounds the cache? | Each build, at its end | The collector would need a setting on every node, and only builds make the cache grow. |

A step's snapshot is made with `Torpor-Expect-Rollbacks: 0`. Without that, a crash between a step and its snapshot would cache the files from before the step, as its result, for good.

## Times

One node with one worker, on 4 cores that other tests shared, at a load of about 450 on 32. The image has 112 MiB, and came from a registry on the same machine. There were three rounds.

| Dockerfile | first build | last line changed | nothing changed |
|---|---|---|---|
| Compiles Python's library, packs `/usr/lib`, and ends in an `echo` | 33.6, 37.4, 35.8 s | 0.52 to 1.27 s in 9 builds, median 0.73 | 0.45, 0.36, 0.26 s |
| `FROM` and one `echo` | 4.0, 3.5, 3.7 s | 0.83, 0.86, 0.87 s | not measured |

The second row is a miss: it takes 21 to 24% of the first time. About half of the floor is the step's wake and snapshot, and the rest is saving the template and booting it once.
Three rebuilds added at most 1 MiB to the store. A small step that is not cached takes 0.1 to 0.5 s.

## E2B's SDK

The SDK makes four kinds of call for one build, and a load balancer may send each to another router. The call for an upload's link does not even name its build.

- **Uploads** are cached steps that have only those files. So any node finds them, they are bounded with the rest, and a `COPY` is a `COPY --from`.
- **A build's log** is in the registry, encrypted, for a day and up to 256 KiB. In one router's memory, the others could not answer for it. In an actor, each poll would need a worker.
- **A tag** is a template of its own, made from the build's. That needed nothing new in the registry, and costs a boot for each tag.
- **A start command** may end, or listen nowhere, which a template's command may not. A small program runs it, and opens a port when the ready command succeeds. The warm template is saved then.
- The SDK says that its variables last only for the build. So they are not the template's, and the start command gets them from a file.

`@mastra/e2b` 0.8.0 built its template, started a sandbox and ran a command. Its build runs `apt-get`, which was a stub, since the test had no way out. No build has fetched from a real mirror or registry.

## Wrong guesses

- A template with no files of its own was first sent as an empty tar. The unpacker refuses that, rightly, as the mark of a broken pipe. Such a request now has no tar at all.
- A plain name in `FROM` was to mean any template of that name. But a tenant with the prefix `no` can make a snapshot called `node`, and an admin's build would have begun with it.
- The newest BuildKit, 0.35.2, would have upgraded gRPC and Prometheus for the whole program. 0.32.2 changes three small indirect modules.

## Layers and mounts

Each layer of an image is a cached step, unpacked over the one below. Its whiteouts are sent first, since they spare what their own layer adds.
That costs a boot for each layer, and the store keeps files that a higher layer deletes. The times above are from before this change, and were not measured again.

A guest cannot mount in its first namespace, so `RUN --mount` renames files into place and back. A read-only mount is therefore writable, and its changes are dropped.
A cache mount is copied out after its step, as an upload. To leave it among the step's files would have stored it in the template, and lost it when an earlier step changed.
At first no cache was ever kept: the packer leaves out the guest agent's folder, where mounts wait, and the build only logged the failure.

## Not done

`template create --image` still flattens its image, and shares no layers. Layers are shared only among builds that have the same `--disk` and `--processes`.
