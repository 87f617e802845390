# The code interpreter

2027-01-08. Status: in use.

`@e2b/code-interpreter` wants a template with a server on port 49999, and there was none. The router now turns each of its calls into a command of the guest agent, which talks to a small server over real Jupyter kernels.
So a run outlasts a move, as any command does. The cost is one start of Python for each call.

    go test ./test/e2b/packages -run Packages/interpreter

## The options

Only the last was built.

- **An HTTP server on that port.** A move cuts a port's open response, and the SDK never resumes. A preview's secret would also have run code, and the server would not know the sandbox's `envs`.
- **That server, with the guest agent's numbered streams.** It would repeat in Python the hardest code of the guest agent.
- **Jupyter's protocol in the guest agent.** It saves the start of a process, but puts ZeroMQ into every actor's checkpoint.
- **A command for each call.** Resuming, running at most once, the report of a rollback and the variables all come from code that exists. `Start` gained `input`, so that it takes one request.

The template is marked by a variable, which snapshots and builds inherit. On other templates the port is left alone, so an image with a server of its own works as before.

## What we had to get right

- **Sleep.** A kernel looks for its parent each second, and a client sends heartbeats. Both are off, and the server waits on descriptors alone.
- **`pkill python`.** If the server were the template's command, its death would roll the actor back. A call starts the server if none runs.
- **Clones.** The template is saved with a kernel running, so Python's `random` is seeded at each kernel's first run. NumPy has not been imported by then. The seed of Python's hashes is shared.
- **A timeout.** The router kills the command, the server sees its connection close, and interrupts the kernel. A kernel ignores an interrupt until the code begins, so it is repeated.
- **A wrong guess:** that the blocking client of `jupyter_client` 7 has blocking sockets. They need an event loop, so the server uses plain views of them.

The template shares no stored pages with `base`, since a cluster's `base` may be its operator's own. Its packages are unpacked and not installed, so `apt` does not know of them.
E2B's own template also has kernels for JavaScript, R, Java and Bash. Ours has only Python's, and no other kernel has been tried.
