# Narrower filters in place of a newer gVisor

2027-01-08. Status: in use.

Release 20261207.3 of gVisor has security fixes that our pin lacks, and neither it nor Go 1.27.4 could be had.
So patch 0244 narrows the seccomp filters, and 0245 and 0250 mend the two faults that we could find from their descriptions.
[SECURITY.md](../SECURITY.md#what-our-gvisor-lacks) lists what is left. Move the pin as soon as that can be done.

    go test ./internal/sandbox/gvisor -run 'TestTheFiltersAllowOnlyWhatIsUsed|TestSettingsDoWhatTheyDoOnLinux'

## How the calls were chosen

We listed the uses of each doubtful call in the packages that the sentry is built from, and in Go's runtime. A filter that is too narrow kills the guest, so a trace of some runs was not enough.

| call | its users | outcome |
|---|---|---|
| `tee` | the opening of a host's FIFO, which is turned off | removed |
| Linux's AIO | the writing of a file of pages, which the pager replaces | removed |
| `accept4`, `listen` | runsc's control server, which patch 0013 replaces | removed |
| `madvise` | Go's runtime and the memory file | six kinds are left |
| the ioctls of terminals | a host's terminal, which no sandbox gets | only `TCGETS` is left |
| `mlock`, `mincore`, `membarrier` | the memory file, and the guest's `membarrier` | kept |
| a stub's `mmap` | the sentry's mappings for the guest | three sets of flags are left |

**A wrong guess:** that `TCGETS` could go too. No guest booted, since that is how the sentry learns that its output is no terminal.

The stubs' filter is compiled ahead of time into gVisor's source. Seven instructions in front of it are easier to read than a new copy.

## The tracer

gVisor applied a guest's seccomp filter before the tracer's stop, and not after it. So a process that could trace its own child could turn an allowed call into a refused one.
That never led out of the sandbox, but it defeated a sandbox inside it. The test shows both kinds of stop.

## The trampolines

The last of a table's 256 places ends exactly at the end of a page. gVisor took that for a crossing, and used the next place, which is past the table.
A program with that many busy system calls, and a page mapped there, died of `SIGSEGV`. We cannot tell whether this is the fault that the release means.
