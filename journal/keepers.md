# Keepers: the log's disk, its wire and its hosts

2027-01-08. Status: in use.

[A node's log](node-log.md) has seven copies, so a request costs seven appends and seven checks, and every store server and member has one more job.
Each copy belongs to the connection that opened it, a keeper writes to two files that never change size, and it shares its host's process and port.
So an append is one write to each socket and one to each disk, and operators have no new process, port or flag.

    go test ./internal/nodelog -run '^$' -bench Log    # TMPDIR chooses the disk
