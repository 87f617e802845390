# The house rules that these tools do not know are tests, in internal/lint.
.PHONY: lint
lint: build/staticcheck
	@unformatted=$$("$$(go env GOROOT)/bin/gofmt" -l $$(ls -d */ | grep -Ev '^(bin|build)/')) && [ -z "$$unformatted" ] || \
		{ echo "Run gofmt -w on:" $$unformatted >&2; exit 1; }
	go vet ./...
	build/staticcheck ./...
	go test -count=1 ./internal/lint

build/staticcheck: third_party/staticcheck/go.mod third_party/staticcheck/go.sum
	go build -C third_party/staticcheck -o $(CURDIR)/$@ honnef.co/go/tools/cmd/staticcheck
	touch $@
