.PHONY: vulncheck fuzz

# Where the database cannot be reached, this fails.
VULNDB ?= https://vuln.go.dev
vulncheck: build/govulncheck
	@third_party/govulncheck/check.sh $< $(VULNDB)

# test/vulncheck reads the sources of gVisor and SeaweedFS, which a build that has nothing to do would not fetch.
# A listing fetches only the modules that it needs, which is a gigabyte less than `go mod download`.
.PHONY: pinned-sources
test-tools: build/govulncheck pinned-sources
pinned-sources:
	@go -C third_party/gvisor list -deps gvisor.dev/gvisor/runsc/cmd/sentry ./launch >/dev/null
	@go -C third_party/seaweedfs list -deps github.com/seaweedfs/seaweedfs/weed >/dev/null

build/govulncheck: third_party/govulncheck/go.mod third_party/govulncheck/go.sum
	go build -C third_party/govulncheck -o $(CURDIR)/$@ golang.org/x/vuln/cmd/govulncheck
	touch $@

# `make test` runs only the seeds of the fuzz targets. This runs each for FUZZTIME, and needs root.
FUZZTIME ?= 1m
FUZZ_PACKAGES ?= ./internal/...
FUZZ_WORKERS ?= $(shell nproc)
fuzz: build
	@status=0; for dir in $$(go list -f '{{.Dir}}' $(FUZZ_PACKAGES)); do \
		for target in $$(sed -sn 's/^func \(Fuzz[A-Za-z0-9]*\)(.*/\1/p' $$dir/*.go); do \
			echo "$$target in $${dir#$(CURDIR)/}"; \
			go test -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 5x -parallel $(FUZZ_WORKERS) $$dir || status=1; \
		done; \
	done; exit $$status
