# SBX-4. Many small kernel objects made a save run out of memory

## How it showed

An actor crashed as it was saved, if a child had left a million inotify events unread, or had filled a few Unix sockets one byte at a time.

## Cause

An inotify queue had no bound, and a socket's queue counted only bytes. A save needs far more memory for a small object than five times its size.

## Fix

Patch 0166 bounds an inotify queue at 16,384 events with `IN_Q_OVERFLOW`, and a socket's queue at one message for every 768 bytes of its buffer, or 512. Linux allows no more.
Ninety full queues still crashed a guest, so the estimate of a save's need now adds 800 bytes for each queued event or message, and their holder is killed in time.

## Test

    go test ./test -run 'TestAnUnreadInotifyQueue|TestSmallWritesToSockets|TestManyFullQueues'

## Cost

A writer of small messages waits sooner, as it would on Linux. The time was not measured.

## Review

A second engineer ran CPython's tests of sockets, and stress-ng's `sockpair` and `inotify`, under the new limits, with sleeps and without. They did not differ.
The only change to the reproductions is `t.Parallel`, so they are as strict.
