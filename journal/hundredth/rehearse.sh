#!/bin/bash
# Plays every step of a hundredth on one machine, at a tiny size. Each of its machines is a network namespace, with no route out.
#
# Usage: sudo unshare --net --mount journal/hundredth/rehearse.sh DIR [CHANGES_TO_THE_PLAN_AS_JSON [LOAD...]]
set -eu
dir=$(realpath -m "$1")
changes=${2:-'{"active": 9, "cold": 3, "actor_scale": 0.02, "rate": 0.6, "wakes": 0.5}'}
loads=("${@:3}")
[ $# -gt 1 ] || loads=("steady=20s storm=15s" "stall=30s cut=30s power=30s leader=30s writer=30s" "thrash=12s")
torpor=$PWD/bin/torpor

"$torpor" bench full-count size --hundredth --plan "$dir/plan" --registered 3000
python3 - "$dir/plan/plan.json" "$changes" <<'END'
import json, sys
plan = json.load(open(sys.argv[1])) | {"servers": 3, "workers": 3, "stores": 2, "judged_actors": 4} | json.loads(sys.argv[2])
json.dump(plan, open(sys.argv[1], "w"))
END
places=$(seq 0 8)
hosts=$(seq -s, -f 10.1.0.%g 9)

mkdir -p /run/netns && mount -t tmpfs none /run/netns
ip link add name machines up type bridge
for place in $places; do
	ip netns add "m$place"
	ip link add name "link-$place" up master machines type veth peer name eth0 netns "m$place"
	ip -netns "m$place" address add "10.1.0.$((place + 1))/24" dev eth0
	ip -netns "m$place" link set dev eth0 up
	ip -netns "m$place" link set dev lo up
done

on() {
	nsenter --net="/run/netns/m$1" "$torpor" bench full-count "${@:2}" --plan "$dir/plan" --machines "$hosts" --place "$1" \
		--dir "$dir/$1" --out "$dir/out/$1" --rootfs build/rootfs.tar
}
step() {
	echo "== $*"
	for place in $places; do on "$place" "$@" & done
	wait
}
# This stands for the operator, who cuts a member's power. The times fit the default load of faults.
cut_power() {
	sleep $((8 + 15 + 60 + 5))
	kill -KILL "$(pgrep --full "^$torpor registry --name machine-1 --dir $dir/1/")"
	sleep 10
	on 1 setup
}
trap 'step stop' EXIT

step setup --roomy
step register
step fill
du -sm "$dir"/*/*/store
step setup
for load in "${loads[@]}"; do
	if [[ $load == *power* ]]; then cut_power & fi
	read -ra phases <<<"$load"
	step load --at $(($(date +%s) + 8)) "${phases[@]}"
done
step setup --roomy
step audit
"$torpor" bench full-count report "$dir/out"
