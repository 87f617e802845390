# `make test-many-servers` plays random faults on 100 real store servers. `make test` runs the same tests with about ten.
# It takes about four minutes on 32 cores.
MANY_SERVERS ?= -servers 100 -rounds 4 -fault-seed 1

.PHONY: test-many-servers
test-many-servers: bin/weed
	go test -count 1 -v -timeout 30m ./internal/service/upkeep -run GoesOnWhileServersAreDown $(MANY_SERVERS)
	go test -count 1 -v -timeout 30m ./internal/catalog -run OutlivesItsServers $(MANY_SERVERS)
