#!/bin/bash
# Usage: rig.sh STEP...
# Plays steps on one node of three workers, with 40 active actors and 20 cold ones. Run it as root, in a checkout that has trials.patch.
# A step is KIND:LOAD:SECONDS:SEED:WORDS. The word "old" switches every change off, "nostage" one, and "old,stage" all but one.
set -eu
[ -n "${ISOLATED:-}" ] || ISOLATED=1 exec unshare --net "$0" "$@"
ip link set lo up
make build rootfs >/dev/null
dir=$(mktemp -d)
go build -o "$dir/overload" ./cmd/overload
export TRIAL_FILE=$dir/words
bin/torpor up --dir "$dir/cluster" --workers 3 --node-memory 576MiB --node-cache 512MiB >"$dir/log" 2>&1 &
trap 'kill $!; wait; rm -rf "$dir"' EXIT
until [ -s "$dir/cluster/cluster.json" ]; do sleep 0.2; done
eval "$(bin/torpor env --dir "$dir/cluster")"
"$dir/overload" 40 20 3 "$dir/models" template fill "$@"
