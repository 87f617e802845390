# REC-1. A repeat of a rewind or a reboot took effect again if another had come between

A model that checked its record of clients' requests against the promises found it.

## How it showed

An actor was rewound and rebooted, and then answered a durable request. The rewind was sent again with its own key, as after a lost answer. It undid that request.
In the same way, a repeat of a reboot destroyed the memory.

## Cause

The record kept one key, that of the latest reboot or rewind.

## Fix

The step that replaces that key moves it to a key of its own in the registry, which stays for as long as the actor. `Actors.HasRebooted` is the one place that asks.
The catalog and backups carry those keys as they do all others.

One key for each kind would have left the repeat of an earlier call of the same kind. The ledger can be read only by a node that opens the checkpoint, and a reboot must work when that is damaged.

## Test

`TestNoRepeatOfARewindOrARebootDoesAnything` in `test/backup`. Without the fix it counts 8 rollbacks for 4 calls, and loses a request.

`TestARebootThatHasHappenedIsNotRefusedAsStateLost` wanted `unconfirmed` for a reboot whose key had been forgotten. It now wants success, and exactly two rollbacks.

## Cost

Each reboot or rewind after an actor's first leaves 35 bytes of key and value in the registry, and takes one or two more reads of it.
