# A coding agent inside the actor

2027-01-05. Status: in use.

A real coding agent waits for its model for nine tenths of a turn. `torpor bench agents` measures it. A turn cost 12 CPU-seconds and stored 25 MiB.
The node now batches a model's words while workers are short, and saves less often while they come.

    make agents-rootfs && bin/torpor bench agents
