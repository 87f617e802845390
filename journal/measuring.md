# How the benchmark knows that an answer is right

2027-01-04. Status: in use.

The benchmark has to check every answer, without using the RAM or the processors that it is measuring.
So each guest's bytes are a function of a seed, a place and the last request that wrote there, and the client computes them again afterwards.
That costs the client only a list of requests. A warm request takes 19 ms in Python, and 44 to 59 ms in Node, with that function included.

    go test ./internal/lab/bench/model
    sudo bin/torpor bench full

## The problem

A fast wake with wrong bytes is worth nothing, so every answer has to be checked. The check must not
disturb what is measured, and it must work when requests overtake each other or a node dies.

## The model

| option | cost | verdict |
|---|---|---|
| a full copy of each guest, as in [our early experiments](early-experiments.md) | 8.4 GiB of RAM for `full`, 34 GiB at four times the size, 13.5 GiB for `packed` | it competes with the page cache that we are measuring |
| the guest checks itself | nothing | a guest that went back in time agrees with itself |
| **bytes are a function of a seed, a place and the last writer** | a list of requests | chosen |

The function is SHAKE-128, the one fast generator that Python, Node and Go all have in their standard libraries. Its cost is part of the
guest's warm time, which is the time of a request that needs no wake. Outside any sandbox, a `full` request takes 19 ms in Python and 44 to
59 ms in Node (four requests each, on a busy machine). Node's 1.6 million objects come to 545 MiB resident.

The benchmark checks answers after the timed phase has ended. Checking one means making up to 27 MiB of its data again.

## Order

The client sends requests on a schedule, without waiting for answers. So two requests to one actor can be in flight together, and a retry
can land after its successor. The model therefore does not assume an order. It sorts answers by `Torpor-Seq`, and each answer names the last
16 requests that the guest ran. That also shows a request that ran and whose answer was lost. A guest that has gone back to an earlier state
is an error unless `Torpor-Rollbacks` rose.

## Where the workload's description could be read in two ways, we took the harder

- The 4 MiB that a request rewrites are not part of the 20 MiB that it reads. They are checksummed before they are
  overwritten, so each answer tests most of what the last checkpoint saved.
- The rule that a fifth of each request is at new places applies to memory. The files are picked at random.
- The first wake after an actor has filled itself is reported on its own. Six such wakes among 200 would decide the p99
  of another phase, and dropping them as a warm-up would hide them.
- In the phase `moved`, the call that resumes the actor on another node is part of the latency.

## A wrong guess

We expected Zipf's law to send most of `packed`'s requests to the popular fifth of the actors: for 432 actors it gives them 76%. They get
50%. A coding agent runs one burst of requests at a time, and a burst lasts minutes. So the most popular actors are already busy, and the
prompts that they would have had go to others. Keeping a fifth of the actors in RAM by popularity would miss half the time. Recency is the
better guide.
