#!/bin/bash
# Plays a small hundredth on one machine, over slow links, with several builds in turn on one fill.
# Each of its machines is a network namespace, with no route out. LINKS is the program that links.go builds.
#
# Usage: sudo unshare --net --mount journal/going-home/run.sh DIR LINKS CHANGES_TO_THE_PLAN_AS_JSON LOAD TORPOR...
set -eu
dir=$(realpath -m "$1")
links=$2
changes=$3
load=$4
builds=("${@:5}")
torpor=${builds[0]}

"$torpor" bench full-count size --hundredth --plan "$dir/plan" --registered 3000
python3 - "$dir/plan/plan.json" "$changes" <<'END'
import json, sys
plan = json.load(open(sys.argv[1])) | {"servers": 4, "workers": 4, "stores": 2, "judged_actors": 4} | json.loads(sys.argv[2])
json.dump(plan, open(sys.argv[1], "w"))
END
places=$(seq 0 9)
hosts=$(seq -s, -f 10.1.0.%g 10)

"$links" 10 "${DELAY:-1.25ms}" "${RATE:-150}" &
links_pid=$!
sleep 1
mkdir -p /run/netns && mount -t tmpfs none /run/netns
for place in $places; do
	ip netns add "m$place"
	ip link set dev "link-$place" netns "m$place"
	ip -netns "m$place" address add "10.1.0.$((place + 1))/24" dev "link-$place"
	ip -netns "m$place" link set dev "link-$place" mtu 60000 up
	ip -netns "m$place" link set dev lo up
done

step() {
	echo "== $(date +%T) $*"
	local pids=()
	for place in $places; do
		nsenter --net="/run/netns/m$place" "$torpor" bench full-count "$@" --plan "$dir/plan" --machines "$hosts" --place "$place" \
			--dir "$dir/$place" --out "$dir/$out/$place" --rootfs build/rootfs.tar &
		pids+=($!)
	done
	wait "${pids[@]}" || true
}
out=fill
trap 'step stop; kill $links_pid' EXIT

step setup --roomy
step register
step fill
for i in "${!builds[@]}"; do
	torpor=${builds[i]}
	out=load-$i
	step setup # This restarts the nodes, with this build.
	step load --at $(($(date +%s) + 8)) "$load"
	out=audit
	step setup --roomy
done
step audit
