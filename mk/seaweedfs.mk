# SeaweedFS, at the version that third_party/seaweedfs/go.mod pins, with our patches.
.PHONY: seaweedfs
build: seaweedfs
seaweedfs: bin/weed

bin/weed: $(filter-out %_test.go,$(wildcard internal/nodelog/keeper/*.go internal/nodelog/wire/*.go))
bin/weed: $(addprefix third_party/go/,runtime.patch patched.sh)
bin/weed: $(addprefix third_party/seaweedfs/,go.mod go.sum build.sh) $(wildcard third_party/seaweedfs/patches/*.patch) internal/support/writeout/writeout.go
	@$(call need,patch,patch)
	third_party/go/patched.sh third_party/seaweedfs/build.sh $@
	touch $@
