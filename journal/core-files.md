# Core files and vmstat

2027-01-08. Status: in use.

gVisor took `ulimit -c unlimited`, and wrote no core file. `vmstat` did not start, for want of `/proc/vmstat`.
Patch 0301 writes Linux's format, with every thread, and patch 0300 adds that file. A process that dumps no core pays one more lock at each thread's exit.

    go test ./test/agent -run 'ACrashLeavesACore|BaseHasTheTools'

## The options

Only the last was built.

- **A tool in the guest,** as a preloaded library or a tracer. It misses static programs, and changes what a debugger sees.
- **The crashing thread stops the others and writes,** as in Linux. A save would have to know that wait as a new state.
- **The last thread to exit writes.** Each thread leaves its registers on its way out. Nobody waits, and a save between two exits needs only one more field.

gVisor's soft limit was unlimited, as Docker's is. With that, each crash would have put a core into the actor's checkpoints, so it is now zero, as on Linux.
A save waits for a file that is being written. Pages that the process never touched are holes. A process that is not dumpable, as after setuid, leaves no core.
