# test/monitor has promtool check the rules in deploy/prometheus/. Its package is only
# unpacked: on some systems it is part of prometheus, which would start a server.
test-tools: build/promtool
build/promtool:
	@set -e; tmp=$$(mktemp -d); trap 'rm -rf "$$tmp"' EXIT; \
	fetch() { (cd "$$tmp" && { apt-get download -qq promtool || apt-get download -qq prometheus; }) 2>/dev/null; }; \
	fetch || { apt-get update -qq && fetch; } || { echo "Could not download promtool: put it at $@" >&2; exit 1; }; \
	dpkg-deb -x "$$tmp"/*.deb "$$tmp/x"; mkdir -p build; mv "$$tmp/x/usr/bin/promtool" $@
