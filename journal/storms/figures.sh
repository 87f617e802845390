#!/bin/bash
# figures.sh OLD_TREE OUT: compares this tree with an older one that is built too, on 32 cores. It writes OUT/out-1 to out-3.
new=$PWD old=$(realpath "$1") out=$2 tails=$PWD/journal/storms/tails.py
on() { (cd "$2" && timeout -s INT 170 taskset -c "$1" unshare -n bash -c 'ip link set lo up; exec "$@"' - "${@:3}"); }

# This copy of the promises' check ends before its first fault.
cp -r test/promises/check "$out/check"
sed -i 's/^    striker.copy_disks()/    return/; s/^    overlaps.start(load)/    "overlaps" in cluster.out and overlaps.start(load)/' "$out/check/part.py"
sed -i 's/^    records = glob/    return 0\n&/' "$out/check/run.py"
calm() {
	on "$1" "$2" python3 "$out/check/run.py" --rounds mayhem --calm 45 --out "$out/$3" >/dev/null 2>&1
	echo "$3" $(grep '"op": "request", "subject": "busy' "$out/$3/part-1/record.jsonl" | grep -oE '"status": (200|503), "ended' | sort | uniq -c)
}
{
	calm 0-7 "$old" old & calm 8-15 "$new" new & calm 16-23 "$new" overlaps-1 & calm 24-31 "$new" overlaps-2 & wait
	for tree in "$old" "$new" "$new"; do on 0-31 "$tree" python3 "$new/test/scripts/testdata/clients_timers.py" together 64; done
} >"$out/out-1" 2>&1

bench() { on "$1" "$2" bin/torpor bench "$3" --json --scale 0.05 "${@:4}" 2>"$out/log-$1" | "$tails" 2>&1 | tail -8 | sed "s/^/$(basename "$2") /"; }
capped() { bench "$@" storm --nodes 3 --workers 3 --per-worker 2 --rate 0.2 --duration 50s --store-rate 14 -- --node-memory 1GiB; }
short() { bench "$@" storm --nodes 1 --workers 4 --per-worker 10 --duration 8s --rate 1 -- --node-memory 2GiB; }
{
	capped 0-7 "$old" & capped 8-15 "$new" &
	for _ in 1 2; do short 16-23 "$old"; done & for _ in 1 2; do short 24-31 "$new"; done & wait
} >"$out/out-2" 2>&1
{ bench 0-19 "$new" packed --per-worker 14 --duration 60s -- --node-memory 691MiB & bench 20-31 "$new" thrash --nodes 1 --duration 48s & wait; } >"$out/out-3" 2>&1
