# Own limits that refer to the template

2027-01-10. Status: in use.

An actor's own limits outlive a rebase, and two paths filled them with its template's: E2B's filters, and any token's `PATCH` that kept what the actor had.
Own lists now hold only what their author could give, and references to the template for the rest, which each wake resolves.
That needs format 11, and no new field. A narrowed sandbox's record shrinks by its template's lists.

    go test ./internal/actor -run 'TestWhatA|TestASandboxs'

## The problem

[DSG-7](bugs/DSG-7.md) and [SUS-2](bugs/SUS-2.md) showed hosts and secrets that an operator had taken away by a rebase, and that were still there.

## The options

They were compared by cases, and only the last was built.

| option | where it fails |
|---|---|
| Do not store a list that equals the template's. | A token leaves one entry out, and keeps the rest for good. |
| At a rebase, drop each own entry that the old template had. | An admin narrows an actor to one host of two, and the rebase takes that one too. If the rest then follows the template, the way back widens the list. |
| Take every list that equals the template's for a copy, whoever sent it. | A script that gives each actor its hosts outright loses that limit at a rebase onto a template with `*`. |
| Only check a tenant's rebase as a creation. | An actor's token still keeps its hosts through an admin's rebase, and a sandbox lacks its new template's. |
| Mark each entry that the caller could only keep. | It cannot tell who wrote a list of format 10. |

## The choice

| stored entry | who writes it | what it stands for |
|---|---|---|
| `HOST` | an admin, or a tenant within its ceiling | that host |
| `template=HOST` | a token that could only keep it | that host, while the template gives it |
| `template-or-public=HOST` | a tenant whose ceiling has `*`, for a name that the template gave outright | that host, or else its public addresses |
| `template=` | E2B's API | all of the template's hosts |

A header's host may have `template=` too. A number or a privilege that a token may name only because the actor has it is not stored.
The marks are in the lists, as [the filter](e2b-network.md) is, so records and messages carry them with no change. No call accepts one, since no host has a `=`.

The fourth option is kept too, for what an admin has given an actor outright, and for format 10. The third is kept only for lists that show E2B's hand, and only on an actor's first template.
Without that last condition, a list that happens to equal a later template's would be taken for a copy, and a rewind would widen it.
