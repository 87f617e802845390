#!/bin/bash
# Usage: baseline.sh PART
# Plays one part of the baseline, on 32 cores. The parts are full, scatter, node and crowds. The last is one round, and is played three times.
set -u
run=$(dirname "$(realpath "$0")")/run.sh
thrice='full --tiers store,store,store'
case $1 in
full) "$run" "$thrice" ;;
scatter) "$run" "$thrice --scatter" ;;
node) "$run" "$thrice --node" ;;
crowds)
	# Three lanes fit the round into the hour. Each has cores of its own, two for each worker, and they share the disk.
	lanes=$(mktemp -d)
	taskset -c 16-23 "$run" 'thrash --short' >"$lanes/thrash" &
	taskset -c 24-31 "$run" 'workspace --tiers store --wakes 34' >"$lanes/workspace" &
	taskset -c 0-15 "$run" 'packed --short' 'packed --short --varied' 'storm --short'
	wait
	cat "$lanes"/*
	rm -r "$lanes"
	;;
esac
