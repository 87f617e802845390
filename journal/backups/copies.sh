#!/bin/bash
# Times `torpor actor cp` beside curl on the host and tar through exec. Run it as root, after `make build base`:
#
#     unshare -n journal/backups/copies.sh
set -euo pipefail
torpor=$PWD/bin/torpor
dir=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$dir"' EXIT
ip link set lo up
cd "$dir"
$torpor up --dir cluster --deny-egress 0.0.0.0/0,::/0 2>up.log &
python3 -m http.server --bind 127.0.0.1 8000 >/dev/null 2>&1 &
head -c 256M /dev/urandom >large
for n in $(seq 50); do
	mkdir -p tree/$n
	head -c 400K /dev/urandom | split -b 4K - tree/$n/
done
until [ -e cluster/cluster.json ]; do sleep 0.1; done
eval "$($torpor env --dir cluster)"
timed() {
	TIMEFORMAT="$1 %R (client %U+%S)"
	time (eval "$2" >/dev/null)
}
for id in a b c; do
	$torpor actor create $id >/dev/null
	$torpor actor exec $id -- true
	timed curl "curl -s -o $id.curl 127.0.0.1:8000/large"
	timed file-in "$torpor actor cp large $id:"
	timed file-out "$torpor actor cp $id:large $id.out"
	cmp large $id.out
	timed tar-in "tar c tree | $torpor actor exec $id --durable -- tar x -C /tmp"
	timed folder-in "$torpor actor cp tree $id:"
	mkdir $id.tar
	timed tar-out "$torpor actor exec $id -- tar c tree </dev/null | tar x -C $id.tar"
	timed folder-out "$torpor actor cp $id:tree $id.tree"
	eval "${MORE:-}"
	$torpor actor delete $id >/dev/null
	rm -r $id.*
done 2>&1 | sort -s -k 1,1
