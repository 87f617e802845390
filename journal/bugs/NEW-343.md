# NEW-343. A terminal that is killed leaves its foreground program running

## How it showed

The second tester of the clients found it, with no fault. The SDK's `pty.kill` returned true, and the `sleep` that had been typed into the
terminal ran on. The same steps on the host's Linux left no process. That breaks promise 155.

## Cause

The signal goes to the shell's process group, and an interactive shell gives each job a group of its own. Linux sends SIGHUP to the
foreground group when the leader of a terminal's session ends. A program that makes its own terminal, with no guest agent, shows that the
sandbox does not.

## Fix

It is open, and no fix has been tried. It belongs in the sandbox's kernel, since programs such as tmux count on that signal too.

## Test

    KNOWN_BUGS=fail go test ./test/agent -run TestKillingATerminalEndsItsForegroundProgram

## Cost

None so far.
