# KD-32. A store server with a dead disk is not abandoned (open)

## How it showed

It was known from [the design](../dead-servers.md). A real server whose file system had been shut down refused a put, and passed the warden's ping.
That design also says that an actor whose manifest is lost holds up every retirement until it is deleted. We did not run that.

## Cause

A ping touches no disk, so that a busy server passes.

## Fix

None was built. The warden would need a probe that tells a dead disk from a slow or a full one, and a wrong verdict copies a whole server.
An operator can retire such a server: `TestAServerWhoseDiskFailsEveryCallCanBeRetired` shows that.

## Test

    go test ./internal/service/upkeep -run TestAServerWithADeadDiskFailsTheWardensPing -v

## Cost

None.
