#!/bin/bash
# Repeats the whole check on this machine, and prints a verdict. Run it as root:
#
#     test/verify/check.sh [FOLDER [SEED]]
#
# Up to seven clusters run at once, so it wants 32 cores and 15 GB of disk. Records and logs stay in FOLDER.
set -u
here=$(cd "$(dirname "$0")" && pwd) && repo=${here%/test/verify}
out=$(realpath "${1:-$(mktemp -u /tmp/torpor-check-XXXX)}") seed=${2:-900}
mkdir -m 700 "$out" || exit
make -C "$repo" build rootfs e2b-sdk >"$out/build.log" 2>&1 || { cat "$out/build.log"; exit 1; }
cp -a "$repo/bin" "$out/bin"
export TORPOR=$out/bin/torpor
echo "Checking $(git -C "$repo" describe --always --dirty) in $out, at a load of $(cut -d' ' -f1 /proc/loadavg)"

# part NAME COMMAND... runs one part, and notes how it went.
part() {
	local name=$1 start=$SECONDS result=ok
	shift
	timeout --foreground -s INT 11m "$@" >"$out/$name.log" 2>&1 || result=FAIL
	printf '%-4s %-28s %3d s, load %s\n' $result "$name" $((SECONDS - start)) "$(cut -d' ' -f1 /proc/loadavg)" | tee -a "$out/parts"
}

used_mib() {
	du -smx "$out" 2>/dev/null | cut -f1
}

# A job grows to about 2 GiB, so the next waits while 7 are in use. It gives up after a minute, since a job that fails keeps its data.
await_room() {
	local deadline=$((SECONDS + 60))
	while [ "$(used_mib)" -gt 7168 ] && [ $SECONDS -lt $deadline ]; do
		sleep $((2 + RANDOM % 4))
	done
}

run_job() {
	local kind=${1%%:*} name=${1#*:}
	case $kind in
	verify)
		mkdir "$out/verify-$name"
		part "verify-$name" "$TORPOR" verify "$name" --seed "$seed" --dir "$out/verify-$name"
		;;
	probe)
		part "probe-$name" python3 "$here/probe.py" "$out/probe-$name" "$name"
		rm -rf --one-file-system "$out/probe-$name"/*/
		;;
	features | recovery | waiting)
		part "record-$name" "$here/$kind/run.py" "$out/$name" "$name"
		part "judge-$name" "$here/$kind/judge.py" "$out/$name" &
		;;
	esac
}

# Each lane takes the next job that no other has.
lane() {
	for job in $all_jobs; do
		mkdir "$out/taken/$job" 2>/dev/null || continue
		await_room
		run_job "$job"
	done
	wait
}

# Long jobs come first. `harsh` needs the most disk, so those beside it are the ones that need the least.
scenarios=$("$TORPOR" verify --help | sed -n '/^Scenarios:/,/^$/s/^  \([a-z-]*\) .*/verify:\1/p')
all_jobs="features:harsh probe:crashes recovery:full recovery:tight recovery:lone probe:one probe:three probe:disks probe:store probe:four
	recovery:cluster features:gentle waiting:waiting-harsh waiting:waiting-gentle waiting:waiting-tight $scenarios"
mkdir "$out/taken"
while [ -d "$out/taken" ]; do
	used_mib
	sleep 5
done >"$out/disk" &
lanes=()
for _ in 1 2 3 4 5 6 7; do
	lane &
	lanes+=($!)
	sleep 8 # so that the next lane sees what this one's job takes of the disk
done
wait "${lanes[@]}"
rm -r "$out/taken"
wait
rm -rf "$out/bin"
# These tests start many clusters of their own, so they come last.
part go-tests make -C "$repo" test-strict

grep -hE '^(passed|FAILED): |violations\. Of' "$out"/judge-*.log
echo "It used at most $(sort -n "$out/disk" | tail -n1) MiB of disk."
failed=$(awk '$1 == "FAIL" { print $2 }' "$out/parts")
for name in $failed; do
	echo "--- $out/$name.log"
	grep -A2 -m5 '^FAIL' "$out/$name.log" | cut -c1-300 | grep -v '^ok' || tail -n5 "$out/$name.log"
done
parts=$(wc -l <"$out/parts") want=$(($(wc -w <<<"$scenarios") + 25))
if [ -z "$failed" ] && [ "$parts" = $want ] && [ $want -gt 40 ]; then
	echo "VERDICT: passed, all $parts parts, in $SECONDS s"
else
	echo "VERDICT: FAILED, in $SECONDS s, with $parts parts of $want run:" $failed
	exit 1
fi
