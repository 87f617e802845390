# XRB-3. A tenant's kept program reaches the private host of an admin's template

It is open.

## How it showed

A model that tested the fixes of rebases found it, in 2 of 2 runs. One of those was on format 10.

## Cause

A rebase lays the kept paths over the new template's files, the program's own too. The fix of [SUS-2](SUS-2.md) checks only the actor's own limits and the template's secrets.

## Why it is not fixed

It has had no attempt. To refuse every kept path there would also stop honest upgrades of such templates.

## Test

    sudo make test-known-bugs

`TestAKeptProgramReachesNoHostOfAnAdmins` is expected to fail.
