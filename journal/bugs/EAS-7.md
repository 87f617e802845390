# EAS-7. A process that was slow for a moment failed `upgrade finish`

## How it showed

A model that reviewed the suite found that a test repeated `upgrade finish` and four other commands until they passed.

## Cause

A process had 2 s to say its format. A node that took over 0.5 s to give its load was listed as down, and was not asked at all.

## Fix

`upgrade finish` asks every process that has an address, and the nodes that list the lone routers, for three quarters of the caller's time. A refused connection still fails it at once.
`TestALoneRouterServesAllThatANodeDoes` runs each command once again, and wants the fork's first note.

## Test

    make test TESTS='-run TestAnUpgradeIsFinishedThoughAProcessIsSlow ./test/upgrade'

## Cost

Beside a process that stays silent, the 409 comes after three quarters of the wait, and not after 2 s.
