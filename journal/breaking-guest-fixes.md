# A second reading of the fixes for listeners, watches, builds and the dashboard

2027-01-10. Status: a record of a review. What it found is fixed, except as listed under "Left as it is".

A model that wrote none of it read the fixes of PBL-1 to PBL-10, [KB-18](bugs/KB-18.md) and [DAS-6](bugs/DAS-6.md), and tried other inputs against Linux, bash 5.2 and botocore 1.43.
Nothing lost data, and the new patches of gVisor held. One fix would have stopped a cluster's nodes after an upgrade, and four kinds were not whole.

    go test ./internal/storage/store/roster ./internal/builder/e2bplan ./internal/telemetry/overview
    go test ./internal/storage/store -run TestNoMistakeLeadsToAmazon

## What was wrong

| finding | fix |
|---|---|
| b213b34e serves with store servers on `--host 0.0.0.0`, and its `cluster init` writes that address. The new node refused the file | The address is taken again |
| A no-break space before `=`, or an `endpoint_url` indented below `region`, led to Amazon. 4,000 random files had had neither | The first is read, and the second refused |
| Quotes in a pattern, `&` in a replacement and `${A////_}` gave other values than bash, in silence | They follow bash |
| An image's `/etc/hostname` was kept, and named the machine that built it | It is always written |
| With one of two zones lost, nothing could be saved, and the dashboard showed no outage | It does now |
| The dashboard did not know `in_part` | An actor's page names those requests |
| `make test-unit` failed for a user who is not root, as at b213b34e | Three tests of uploads name their own user. Five that need root are left to `make test` |

## What held

- 300 watched hard links gave Linux's events and counts of links through sleeps, a fork and a full disk. Uploads reached every name, also after a reboot.
- Eight overlapping listeners got Linux's answers after a sleep. A guest of b213b34e with such a pair woke and forked.
- In a running E2B sandbox, a timerfd with `TFD_TIMER_CANCEL_ON_SET` was cancelled just when wall time had jumped.
- Podman runs and builds on a root that is called `ext4`, as it did on `9p`.
- A wrong guess: that a rename in an overlay would take two copies of one lower file for links. It does not.

## The changed tests

| test | verdict |
|---|---|
| `TestAnUploadChangesNothingIfAHardLinkIsNotFound` | Follows the decided 409, and also checks the name's bytes |
| Two tests of an overwrite | As strict. A mount point is the only way left to reach it |
| `TestAWatchOfOneFileOutlastsAnUpload` | Right, since Linux gives `IN_ATTRIB` first |
| Two of `e2bplan` | Right, since an unset name gives nothing |
| `TestDashboard` | It had stopped checking the guest's own time in a wake. That is back |
| The test of dead processes, those of S3, and `settings_test.go` | As strict, or stricter |

Eight new or changed tests were run on b213b34e, and each failed there.

## Left as it is

- The dashboard's `outage` does not look at a bucket, or at which servers have the catalog.
- An E2B build refuses `${A^}`, `${A@Q}` and arithmetic in an offset. It keeps `\\`, `$@` and `$((1+2))` as text.
- Keys in `~/.aws/credentials` are not found if their names are in capitals. If both `AWS_PROFILE` and `AWS_DEFAULT_PROFILE` are set, botocore takes the second, and Torpor the first.
