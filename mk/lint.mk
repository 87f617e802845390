# The house rules that these tools do not know are tests, in internal/lint.
.PHONY: lint lint-scripts script-linters
lint: build/staticcheck lint-scripts
	@unformatted=$$("$$(go env GOROOT)/bin/gofmt" -l $$(ls -d */ | grep -Ev '^(bin|build)/')) && [ -z "$$unformatted" ] || \
		{ echo "Run gofmt -w on:" $$unformatted >&2; exit 1; }
	go vet ./...
	build/staticcheck ./...
	go test -count=1 ./internal/lint

build/staticcheck: third_party/staticcheck/go.mod third_party/staticcheck/go.sum
	go build -C third_party/staticcheck -o $(CURDIR)/$@ honnef.co/go/tools/cmd/staticcheck
	touch $@

# $(call new_files,ENDINGS) lists the files that have one of these endings, but for those from before these checks.
new_files = $(shell find . \( -name .git -o -name node_modules -o -path ./bin -o -path ./build -o -name dist \) -prune -o -type f -printf '%P\n' | \
	grep -E '\.($(1))$$' | grep -vxFf test/lint/unchecked.txt | sort)
# Tests and the journal's experiments need no types, and mk/clients.mk checks those of the clients.
new_sources = $(shell printf '%s\n' $(call new_files,$(1)) | grep -Ev '^(test|journal|clients)/|/testdata/|[._]test\.')
JS_TOOLS := test/lint/node_modules

# flake8's rules here are those that ruff has by default.
lint-scripts: script-linters
	@echo $(call new_files,py) | xargs -r flake8 --isolated --jobs 1 --select E4,E7,E9,F
	@echo $(call new_sources,py) | xargs -r -n 1 mypy --strict --follow-imports silent --cache-dir build/mypy
	@echo $(call new_files,[cm]?js) | xargs -r node $(JS_TOOLS)/eslint/bin/eslint.js --config test/lint/eslint.config.mjs
	@echo $(call new_sources,[cm]?[jt]s) | xargs -r node $(JS_TOOLS)/typescript/bin/tsc --noEmit --strict --allowJs --checkJs \
		--target es2022 --module preserve --skipLibCheck --typeRoots $(JS_TOOLS)/@types

test-tools: script-linters
script-linters: $(JS_TOOLS)/.package-lock.json
	@$(call need,flake8,flake8)
	@$(call need,mypy,mypy)
