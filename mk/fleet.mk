# `make fleet` runs 1,000 nodes and 2,000,000 actors on this machine, with a stand-in for the sandboxes.
# It takes half an hour, root, 32 cores and 30 GB of RAM. `go doc ./test/fleet` explains FLEET.
FLEET ?= nodes=10 actors=2000000 nodes=1000 rest=30s ask load=600,10m \
	load=600,80s,leader load=600,80s,stall load=600,80s,kill load=600,80s,store load=600,80s,dark \
	ramp=900,20s nodes=4 bare ramp=1500,15s

.PHONY: fleet
fleet: bin/weed
	@$(call need,patch,patch)
	third_party/go/patched.sh third_party/etcd/build.sh -o build/fleet ./test/fleet
	build/fleet $(FLEET)
