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
	# Two lanes fit the round into the hour. Each has cores of its own, and they share the disk.
	second=$(mktemp)
	taskset -c 16-31 "$run" 'thrash --short' 'workspace --tiers store --wakes 34' >"$second" &
	taskset -c 0-15 "$run" 'packed --short' 'packed --short --varied' 'storm --short'
	wait
	cat "$second"
	rm "$second"
	;;
esac
