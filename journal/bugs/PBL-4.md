# PBL-4. `/etc/mtab` and `/etc/hostname` were missing

## How it showed

A model that tried public bug reports found it. Gradle could not open the table of mounts, and turned off its watching of files.

## Cause

Docker puts those files in every container, so images leave them out.

## Fix

A new template gets the link `/etc/mtab`, and an `/etc/hostname` that agrees with `hostname`. The first fix kept an image's own file, which names the machine that built it. Docker hides that.
Docker's `::1 localhost` is left out of `/etc/hosts` on purpose. It would move the servers of programs that work today to another address.

## Test

    go test ./internal/sandbox/volume -run TestBuildAddsWhatAGuestNeeds

## Cost

None. A template that exists is not changed.
