# The house rules that these tools do not know are tests, in internal/lint.
.PHONY: lint lint-scripts
lint: build/staticcheck lint-scripts
	@unformatted=$$("$$(go env GOROOT)/bin/gofmt" -l $$(ls -d */ | grep -Ev '^(bin|build)/')) && [ -z "$$unformatted" ] || \
		{ echo "Run gofmt -w on:" $$unformatted >&2; exit 1; }
	go vet ./...
	build/staticcheck ./...
	go test -count=1 ./internal/lint

# pyflakes cannot follow an import of all names, or one for its effects. So the files that have those are only compiled.
RIG_SCRIPTS = $(wildcard test/scripts/testdata/*.py) test/promises/check/plan.py
TYPED_PYTHON = $(wildcard internal/template/base/interpreter/*.py) internal/lab/bench/counter.py
sources = $(shell find cmd deploy examples internal test -name node_modules -prune -o -name '$(1)' -print)

# tsc checks the types of the files that begin with @ts-check.
lint-scripts:
	@$(call need,pyflakes3,pyflakes3)
	@$(call need,mypy,mypy)
	@$(call need,tsc,node-typescript)
	@pyflakes3 $(filter-out $(RIG_SCRIPTS),$(call sources,*.py))
	@PYTHONPYCACHEPREFIX=build/pycache python3 -m py_compile $(RIG_SCRIPTS)
	mypy --cache-dir build/mypy --disallow-untyped-defs --ignore-missing-imports $(TYPED_PYTHON)
	@for file in $(call sources,*.mjs); do node --check $$file || exit 1; done
	tsc --noEmit --allowJs --target es2022 --moduleResolution node internal/gateway/dashboard/page/*.js

build/staticcheck: third_party/staticcheck/go.mod third_party/staticcheck/go.sum
	go build -C third_party/staticcheck -o $(CURDIR)/$@ honnef.co/go/tools/cmd/staticcheck
	touch $@
