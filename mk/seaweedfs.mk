# SeaweedFS, unpatched, at the version that third_party/seaweedfs/go.mod pins.
.PHONY: seaweedfs
build: seaweedfs
seaweedfs: bin/weed

bin/weed: third_party/seaweedfs/go.mod third_party/seaweedfs/go.sum
	go build -C third_party/seaweedfs -trimpath -buildvcs=false -ldflags='-s -w' -o $(CURDIR)/$@ github.com/seaweedfs/seaweedfs/weed
	touch $@
