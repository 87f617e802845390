# Source this as root, in a checkout that is built. Each function runs in a network of its own, with no route out.
FIGURES=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
export TMPDIR=${TMPDIR:-/var/tmp}

# alone COMMAND...: stops it after LIMIT seconds.
alone() { timeout -k 30 -s INT "${LIMIT:-240}" unshare -n bash -c 'ip link set lo up; "$@"' - "$@"; }

# bench NAME WORKLOAD [FLAGS]: prints a summary of `torpor bench`, or the end of its log.
bench() {
	local out began=$SECONDS
	out=$(mktemp -d)
	alone "${TORPOR:-bin/torpor}" bench "$2" --json "${@:3}" >"$out/json" 2>"$out/log" || echo "$1 FAILED: $(tail -c 200 "$out/log")"
	"$FIGURES/summary.py" "$1 $((SECONDS - began))s" <"$out/json" 2>/dev/null || head -c 200 "$out/json"
	rm -r "$out"
}

# with_cluster COMMAND [FLAGS OF torpor up]: runs a shell command beside a new cluster, which TORPOR_URL names.
with_cluster() {
	local dir up
	dir=$(mktemp -d)
	bin/torpor up --dir "$dir/d" --deny-egress 0.0.0.0/0,::/0 "${@:2}" >"$dir/log" 2>&1 &
	up=$!
	while [ ! -e "$dir/d/cluster.json" ] && kill -0 $up; do sleep 0.2; done
	TORPOR_TOKEN=$(python3 -c 'import json, sys; print(json.load(sys.stdin)["token"])' <"$dir/d/cluster.json") \
		TORPOR_URL=http://127.0.0.1:7420 bash -c "$1"
	kill $up
	wait $up
	rm -rf "$dir"
}
export -f with_cluster
