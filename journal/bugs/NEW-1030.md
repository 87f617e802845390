# NEW-1030. A guest that had begun to die was saved, and crashed at every wake

## How it showed

In [a check of the promises](../promises-check.md), the server of `fading-1` exited half a second after an answer, on a starved machine. A checkpoint was committed in between.
Every wake from it hung up on its request and exited, so the actor's memory was lost. The server was a child of a shell, which exits after it.

## Causes

We knew of two signs of death: pid 1 is exiting, and the template's port has closed. Reading the code for what they miss gave six gaps.
The record does not show which of them `fading-1` met. Its port was open after each wake, so it was the first or the last.

| gap | fix |
|---|---|
| A port stays open until the last thread of its server has exited, and a cut stops those threads half way. | A port listens only while a process that is not exiting has its socket. No probe believes such a port either. |
| A fatal signal that was still pending counted as life. | It counts as an exit, unless it is blocked, or the process is stopped or traced. |
| The guest agent exits with the template's command, but a child of that command may keep the port open. | The sentry knows the command by its arguments, and treats it as it does pid 1. That works with old agents too. |
| The port was looked at before a freeze, which can take long, and not after it. | It is looked at after the freeze, and a guest whose port has closed is thawed. |
| A closed port raised no doubt until the node had seen it open in that incarnation. That is how checkpoint 144 followed 140. | The sentry remembers which ports have listened since its boot or its restore. |
| A running guest may choose to exit just before a cut, and make the call just after it. | The port is looked at again before the commit. |

A frozen guest whose pid 1 was exiting also failed each save for ever, since it could not get to its end. Now a save that finds the guest certain to exit ends the sandbox, with the guest's status.

## What is left

A guest that has chosen to exit, and makes no such call before the commit, looks like any other. So does one whose timer will end it tomorrow. [Probation](NEW-420.md) bounds the harm.
We considered committing no cut of a computing guest until it has lived for a second more. Every pause and durable answer of such a guest would pay that second, and the timer would still get through.
That gap later proved to be the cause, and [a grace](../grace.md) now covers it.

A sandbox of an older build cannot tell of the first three gaps or the fifth, until a reboot gives it today's build.

## Tests

`TestAGuestThatHasBegunToDieIsNotSaved` holds a server in its exit with `ptrace`, or keeps a signal pending behind a `vfork`.
`TestAServerIsMissedThoughNoRequestHasReachedItSinceTheWake` and `TestAServerThatDiesDuringAFreezeOrAnUploadIsNotSaved` have the other gaps.

## Cost

A save of a running guest makes one more call to the sentry. A cut that was sound is lost if the guest's server dies before its commit, as it already was if pid 1 died.
