# NEW-343. A terminal that was killed left its foreground program running

## How it showed

The second tester of the clients found it, with no fault. The SDK's `pty.kill` returned true, and the `sleep` that had been typed into the
terminal ran on. The same steps on the host's Linux left no process. That broke promise 155.

## Cause

The signal goes to the shell's process group, and an interactive shell gives each job a group of its own. Linux sends SIGHUP to the
foreground group when the leader of a terminal's session ends. A program that makes its own terminal, with no guest agent, shows that the
sandbox did not: gVisor only took the terminal from the leader itself.

## Fix

With patch 0204, the end of a session's leader sends SIGHUP to the terminal's foreground group, and the rest of the session loses its
controlling terminal. As on Linux, no SIGCONT is sent, and the terminal is not hung up, so what was written to it can still be read.
The patch adds nothing to a checkpoint. The pinned gVisor has no such code. A search of public issues found no fix, and the module proxy
refused our query for a newer gVisor, so we do not know whether upstream has one by now.

## Test

    go test ./test/agent -run 'TestKillingATerminalEndsItsForegroundProgram|TestATerminalKeepsTheOutputOfACommandThatHasEnded'
    go test ./test -run TestTheEndOfASessionSignalsItsForegroundGroup

The last has a wake from the store before the leader's end and another after it. Its story is true on Linux too.

## Cost

A program that `sh -c 'server &'` starts on a terminal now gets SIGHUP when that shell ends, as on Linux. Commands with no terminal, and the
background jobs of an interactive shell, do not. An actor keeps its old sandbox build, and so the bug, until a reboot.

## Review

A second helper read the patch, and ran bash and dash with job control, nested shells, `script` and `su --pty` under `torpor actor exec -t`.
They did what they do on the host's Linux, also across pauses. The test that lost its mark asserts what it did before. Nothing was found.
