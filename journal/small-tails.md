# The tail of small wakes

2027-01-10. Status: in use, in `internal/policy/placement/pace.go` and `internal/daemon/loan.go`.

The slowest small wakes waited for RAM that their node had set aside, or shared one node's cores while others idled.
A node now lends that RAM to busy guests, and declines a wake when it has no free core.

    sudo KEEP=FOLDER journal/true-benchmarks/run.sh 'packed --varied' && journal/small-tails/tail.py FOLDER/*.json
    go test ./internal/policy/placement -run Cores -v
