# MEM-2. After a wake the pager filled pages that the guest never touched, and a process that fitted was killed

## How it showed

A model that tested memory and files found it. A process wrote 282 MiB in runs of 64 KiB, under a limit of 400. With no sleep it had room to spare, and after a parking it got `SIGKILL`.

## Cause

While a mapping is watched, the pager serves each fault on a hole. For faults in order it made 1, 2, 4, 8 and then 16 pages, so a run of 16 pages cost 31. The sentry counts them all against the limit.

## Fix

At each fault on a hole the pager looks how much of its last guess is still untouched, which `SEEK_HOLE` tells. Once that adds up to a 512th of the limit, it makes only the page that faulted. The fix is in the node, so it holds for every sandbox build.

| option | why not |
|---|---|
| Never guess | Each new page of a large buffer would cost a trip to the pager. It was not measured. |
| Guess until half of the limit is used | What was wasted early still counts later. |
| Punch the unused pages out | The guest may touch one just then. |

## Test

    go test ./test -run TestWhatFitsInMemoryStillFitsAfterAWake

It failed without the fix. The finder's script now ends with 157 MiB free.

## Cost

One `lseek` for each guess. A guest that has used up the allowance takes a fault for each new page of its watched mappings, until it next wakes from disk or the store. A sleep can still cost it a 512th of its limit.
