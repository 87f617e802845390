# How the benchmark knows that an answer is right

A fast wake with wrong bytes is worth nothing, so every answer has to be checked. The check must not
disturb what is measured, and it must work when requests overtake each other or a node dies.

## The model

| option | cost | verdict |
|---|---|---|
| a full copy of each guest, as in our early experiments | 8.4 GiB of RAM for `full`, 34 GiB at four times the size, 13.5 GiB for `packed` | it competes with the page cache that we are measuring |
| the guest checks itself | nothing | a guest that went back in time agrees with itself |
| **bytes are a function of a seed, a place and the last writer** | a list of requests | chosen |

The function is SHAKE-128, the one fast generator that Python, Node and Go all have in their standard
libraries. It is paid for in the guest's warm time: outside any sandbox, a `full` request takes 19 ms in
Python and 44 to 59 ms in Node (four requests each, on a busy machine). Node's 1.6 million objects come to 545 MiB resident.

Answers are checked after their phase. Checking one means making up to 27 MiB of its data again.

## Order

With an open loop, two requests to one actor can be in flight together, and a retry can land after its successor.
The model therefore does not assume an order. It sorts answers by `Torpor-Seq`, and each answer names the
last 16 requests that the guest ran. That also shows a request that ran and whose answer was lost.
A guest that has gone back is an error unless `Torpor-Rollbacks` rose.

## Where the workload was open to reading, we took the harder one

- The 4 MiB that a request rewrites are not part of the 20 MiB that it reads. They are checksummed before they are
  overwritten, so each answer tests most of what the last checkpoint saved.
- "A fifth at new places" applies to memory. The files are picked at random.
- The first wake after an actor has filled itself is reported on its own. Six of them in 200 would decide the p99
  of another phase, and dropping them as a warm-up would hide them.
- In `moved`, the resume is part of the latency.

## A wrong guess

We expected Zipf's law to send most of `packed`'s requests to the popular fifth of the actors: for 432 actors it
gives them 76%. They get 50%. An agent runs one burst at a time, and a burst lasts minutes, so the top of the curve is
saturated and its prompts fall to others. Keeping a fifth of the actors in RAM by popularity would miss half the time. Recency is the better guide.
