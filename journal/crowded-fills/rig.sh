#!/bin/bash
# Plays the steps of a hundredth on one machine, whose servers are behind links of 1.2 ms and 200 MB/s. It has no route out.
#
# Usage: rig.sh DIR up CHANGES_TO_THE_PLAN_AS_JSON     starts the machines, and fills the actors
#        rig.sh DIR load PROGRAM PHASE...              restarts the nodes as PROGRAM, which lies in bin/, and plays a load
#        rig.sh DIR step STEP...                       runs any other step, such as audit
#        rig.sh DIR down
set -eu
dir=$(realpath -m "$1")
torpor=$PWD/bin/torpor
places=$(seq 0 8)
hosts=$(seq -s, -f 10.1.0.%g 9)

on() {
	nsenter --net="/run/netns/m$1" "$torpor" bench full-count "${@:2}" --plan "$dir/plan" --machines "$hosts" --place "$1" \
		--dir "$dir/$1" --out "$dir/out/$1" --rootfs build/rootfs.tar
}
step() {
	local pids=()
	for place in $places; do
		on "$place" "$@" &
		pids+=($!)
	done
	wait "${pids[@]}"
}
make_machines() {
	mkdir -p /run/netns && mount -t tmpfs none /run/netns
	ip link add name machines up mtu 60000 type bridge
	for place in $places; do
		ip netns add "m$place"
		if ((place < 6)); then
			ip link add name "link-$place" type veth peer name eth0 netns "m$place"
		else
			"$dir/delay" "link-$place" eth0 1.2ms 200 &
			echo $! >>"$dir/pids"
			until ip link set eth0 netns "m$place" 2>/dev/null; do sleep 0.1; done
		fi
		ip link set "link-$place" up mtu 60000 master machines
		ip -netns "m$place" address add "10.1.0.$((place + 1))/24" dev eth0
		ip -netns "m$place" link set dev eth0 up mtu 60000
		ip -netns "m$place" link set dev lo up
	done
}

if [ -z "${INSIDE:-}" ]; then
	if [ "$2" = up ]; then
		mkdir -p "$dir"
		go build -o "$dir/delay" journal/crowded-fills/delay.go
		unshare --net --mount sleep infinity &
		echo $! >"$dir/pids"
		sleep 1
	fi
	INSIDE=1 exec nsenter --target "$(head -1 "$dir/pids")" --net --mount --wd="$PWD" "$0" "$@"
fi
case $2 in
up)
	"$torpor" bench full-count size --hundredth --plan "$dir/plan" --registered 3000
	python3 - "$dir/plan/plan.json" "$3" <<-'END'
		import json, sys
		plan = json.load(open(sys.argv[1])) | {"servers": 3, "workers": 3, "stores": 2, "judged_actors": 4} | json.loads(sys.argv[2])
		json.dump(plan, open(sys.argv[1], "w"))
	END
	make_machines
	step setup
	step fill --limit 20m
	;;
load)
	torpor=$PWD/bin/$3
	step setup --roomy
	step setup
	step load --at $(($(date +%s) + 3)) "${@:4}"
	;;
step) step "${@:3}" ;;
down)
	step stop
	xargs kill <"$dir/pids"
	;;
esac
