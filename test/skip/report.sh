#!/bin/bash
# Usage: test/skip/report.sh COMMAND...
# Runs a command that runs tests, and then names those that this machine could not run. See skip.go.
[ -z "${SKIPPED_TESTS:-}" ] || exec "$@" # An outer run of this script will name them.
SKIPPED_TESTS=$(mktemp) || exit
export SKIPPED_TESTS
trap 'rm -f "$SKIPPED_TESTS"' EXIT
"$@"
status=$?
sort -u "$SKIPPED_TESTS" | sed 's/^/NOT RUN ON THIS MACHINE: /' >&2
exit $status
