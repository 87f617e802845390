#!/bin/bash
# Usage: run.sh 'ARGUMENTS OF torpor bench'...
# Runs each benchmark in turn, in a network with no route out, and prints a summary of each. Run it as root, in a built checkout.
# KEEP names a folder for the whole reports, and LIMIT the seconds after which a benchmark is interrupted.
set -u
here=$(dirname "$(realpath "$0")")
logs=$(mktemp -d)
trap 'rm -rf "$logs"' EXIT
export PATH=$PATH:/usr/sbin:/sbin
# The agents' scripted model needs an address that is no loopback address.
network='ip link set lo up && ip link add model type veth && ip address add 192.0.2.1/32 dev model && ip link set model up'
for arguments; do
	SECONDS=0
	read -r name flags <<<"$arguments"
	unshare --net sh -c "$network && exec timeout -s INT ${LIMIT:-1800} bin/torpor bench $name --json $flags" >"$logs/json" 2>"$logs/errors" ||
		tail -n 1 "$logs/errors" | cut -c 1-300
	[ ! -s "$logs/json" ] || "$here/summary.py" "$arguments (${SECONDS}s)" <"$logs/json"
	[ -z "${KEEP:-}" ] || cp "$logs/json" "$(mktemp "$KEEP/$name-XXXXXX.json")"
done
