# NEW-495. Commands that were given a copy of a cluster's folder acted on the original

## How it showed

The reviewer of [NEW-352](NEW-352.md) found it by reading, and the test then showed it with real processes. While the original ran, `torpor store retire` with the copy's `--dir` retired one of the original's servers.
`torpor registry rebuild --force` rebuilt the original's registry, and stopped its nodes. `torpor store check` judged the original, and `torpor env` printed the original's address and token.

## Cause

These commands took the members' addresses and the secret from the folder, and a copy has the same.

## Fix

A command with `--dir` goes on only once a registry member holds the lock of a folder in it, which no copy inherits. If none does and something answers at a member's address, it fails at once.
Otherwise it waits for a member for as long as it did before. `torpor env` refuses a `cluster.json` whose processes have other folders, unless they hold this one's locks, as after a rename.

A member that starts in a copy locks its folder a moment before it has an address of its own, or finds the original's taken. So it takes a second lock once it listens,
and a command waits for that one. For a lone node, it then reads the address again.

## Test

    go test ./cmd/torpor -run TestCommandsForACopyOfAFolderLeaveTheOriginalAlone

It failed before the fix, with one node and with two.

## Cost

Each such command makes one more connection to a member.

## Review

The first fix went on as soon as a member had its folder, and so could reach the original while a member started in the copy. The reviewer added the second lock, and a step of the test
that holds the first lock alone. That step failed before, with one node and with two: with two, `torpor store check` passed the original.

A third helper read the second lock, and ran `torpor store check` in a loop on a live copy while `torpor up` started there. With one node it was refused until the copy had
an address of its own. With two it was always refused, since the copy could not start. The tests of `internal/registry/server` passed.
By reading, one listening member is enough. So a copy's member that is started by hand, on the port of an original's member that is down, lets a command reach the original's others.
