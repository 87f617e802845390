#!/bin/bash
# Usage: test/faults/race.sh TORPOR PART...
# Plays each part with a program that has the race detector, and prints the races. `make test-race-cluster` runs this.
# A part is a scenario of `torpor verify`, or `harsh`, which adds forks, timers, tokens, commands and E2B's SDK.
set -u
TORPOR=$(realpath "$1")
shift
out=$(mktemp -d /tmp/torpor-race-XXXX)
# A fault that wipes a disk takes its log too, so reports get files of their own.
# A process that is given no environment, as the FUSE server is, still reports to its log.
export TORPOR GORACE="log_path=$out/race exitcode=0"

failed=
for part in "$@"; do
	if [ "$part" = harsh ]; then
		test/verify/features/run.py "$out/harsh" harsh && test/verify/features/judge.py "$out/harsh"
	else
		"$TORPOR" verify "$part" --dir "$out"
	fi >"$out/$part.log" 2>&1 || failed="$failed $part"
	tail -n1 "$out/$part.log"
done

reports=$(grep -rl --include='race.*' --include='*.log' --include=record.jsonl 'WARNING: DATA RACE' "$out")
for file in $reports; do
	echo "--- $file"
	grep -m1 -A40 'WARNING: DATA RACE' "$file" | cut -c1-200
done
echo "$(wc -w <<<"$reports") files report races. The parts that failed their own checks:${failed:- none}."
[ -z "$reports$failed" ] || { echo "See $out."; exit 1; }
rm -rf "$out"
