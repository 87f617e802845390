#!/bin/bash
# Usage: in-turn.sh heavy|crowds PROGRAM
# Plays one round on 32 cores against the build whose torpor is PROGRAM, with this checkout's benchmarks. Alternate two builds, three times.
# Lanes fit that into an hour. Each has cores of its own, and they share the disk.
set -u
program=$(realpath "$2")
cd "$(dirname "$(realpath "$0")")/../.." || exit
lanes=$(mktemp -d)

# lane CORES 'ARGUMENTS OF torpor bench'...
lane() {
	local cores=$1
	shift
	taskset -c "$cores" journal/true-benchmarks/run.sh "${@/%/ --program $program}" | sed "s| --program $program||" >"$(mktemp "$lanes/XXXXXX")" &
}

case $1 in
heavy)
	lane 0-15 'full --tiers store --scatter' 'workspace --kinds typescript --tiers store --wakes 60'
	lane 16-31 'full --tiers store' 'full --tiers store --node'
	;;
crowds)
	lane 0-7 'thrash --short'
	lane 8-31 'packed --short'
	lane 8-31 'packed --short --varied'
	lane 8-31 'storm --short'
	;;
esac
wait
cat "$lanes"/*
rm -r "$lanes"
