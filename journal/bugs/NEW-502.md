# NEW-502. A new store server never enrolled again if the registry lost its enrolment before the catalog had it

## How it showed

It was suspected from reading, and the first test below showed it. A server enrolled, and the registry was emptied before any node had started.
The server stayed unlisted, and a restart would not have helped. There was no catalog to rebuild from, so a node would have waited for its store until somebody emptied the servers' folders.
A server that was added just before a registry was lost could be left out of the rebuilt one in the same way. No data is at stake.

## Cause

The note in a server's folder says for good that it has enrolled. [That is meant](../member-rejoin.md#what-we-did-not-build): a retired server must stay retired,
and a node must not take the first three servers that come back for a new cluster's. But it counts on the catalog to list the server again.

## Fix

An enrolment from an empty folder is pending until the catalog has it, which the server's announcer watches (`internal/admin/enroll/pending.go`).
If the entry goes with the registry's contents in that time, and the server still holds nothing, it enrols again. One that goes from the same registry has been retired.

## Test

    go test ./internal/admin/enroll -run 'TestAServerEnrolsAgain|EndsAPendingEnrolment'

## Cost

A new server has one more small file, and reads the registry each second, until the catalog has its enrolment.

Two cases still need the server's folder to be emptied, and lose nothing. One is a registry that is put back to a copy from just before the enrolment, so young that no segment
has followed it, which looks like a retirement. The other is a server that took a pack before the catalog had its enrolment.

## Review

The reviewer only read the fix, and found no fault. Its tests passed eight times of eight at a load above 150.
