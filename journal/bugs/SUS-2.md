# SUS-2. By a rebase, a tenant ran its own commands with an admin's secret

## How it showed

A model that tested the guards between customers had a tenant repeat the limits of an actor that runs one fixed program, and rebase it onto a template of its own. Its commands then reached the admin's private host, with the admin's header.

## Cause

A `PATCH` may keep what the actor has, and that became the actor's own. Own limits outlive a rebase, whose check left out headers and hosts. Any token could keep its hosts and its privilege through an admin's rebase in this way.

## Fix

What a token has only kept is stored as [a reference to the template](../own-limits.md). One function checks every change of template. If the actor has no guest agent, a tenant may take along only the own limits that it could give a new actor.
That also covers what an admin has given the actor itself, and what format 10 has stored.

## Test

    go test ./internal/actor -run TestWhatATokenMayOnlyKeepEndsWithItsTemplate
    go test ./internal/registry -run TestATenantPutsNoProgramOfItsOwnBehindAnAdminsGrant

## Cost

It needs format 11. A list that a token repeated under format 10 looks like an admin's, and so still outlives an admin's rebase.
