# The fate of a request

2027-01-10. Status: in use.

A request that was cut counted as run unless some path had doubted it, and testers kept finding another path. Now only a response is proof.
A request that ends with none is in `in_part` from the next commit on, and a repeat takes its verdict from that list. The cost is a list that can grow with no crash.

    go test ./internal/router -run 'TestARequestThat|TestARequestOnWhich|TestAStreamHasRunInPart'

## The problem

[REC-5](bugs/REC-5.md) and [HIS-3](bugs/HIS-3.md) each mended one path. [DSG-1](bugs/DSG-1.md), [RCR-2](bugs/RCR-2.md), [RCR-3](bugs/RCR-3.md) and [RCR-4](bugs/RCR-4.md) were four more.

## The options

They were compared by reasoning, and nothing was timed.

| option | verdict |
|---|---|
| Ask the guest's kernel what has been read, on every path | That a request was read does not show that it was done. |
| Keep marks in the head, and list them once a crash or a reboot drops the memory | The node never learns when a guest has finished such a request, so the marks would stay for good, and need a bound and a new format. Meanwhile a repeat would say "unknown" of a request that a `GET` calls kept. |
| List the request at the next commit | Chosen. It stores nothing new, so it rolls, and pages already bound the record. |
| Treat a stream that a pause has cut off in the same way | The clients of the guest agent resume such streams at every move, on `already_ran`. So a stream is only in `Streaming` of that checkpoint, and is listed if that memory is lost. |

## A wrong guess

The first version marked a stream when the reading of its body failed. But an exchange leaves its incarnation as soon as it is cancelled, and a reboot's cut came between the two.
The second marked it only as it was taken out, and the end of its work could come first: 3 of 8 runs with a pause failed. Now whichever comes first makes the mark.

## What is left

- A request that never had a connection is in neither list. Its repeat is told that it never reached the guest.
- An export does not carry the lists. So its ledger gives every stream that a checkpoint was last cut in an unknown outcome.
