#!/bin/bash
# Repeats the whole check on this machine, and prints a verdict. Run it as root:
#
#     journal/verify/check.sh [FOLDER [SEED]]
#
# Seven clusters run at once, so it wants 32 cores and 10 GB of disk, or more on a swamped machine. Records and logs stay in FOLDER.
set -u
here=$(cd "$(dirname "$0")" && pwd) && repo=${here%/journal/verify}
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

# Each lane takes the next scenario that no other has.
scenarios=$("$TORPOR" verify --help | sed -n '/^Scenarios:/,/^$/s/^  \([a-z-]*\) .*/\1/p')
verify() {
	for s in $scenarios; do
		mkdir "$out/verify-$s" 2>/dev/null && part "verify-$s" "$TORPOR" verify "$s" --seed "$seed" --dir "$out/verify-$s"
	done
}

probe() {
	for p; do
		part "probe-$p" python3 "$here/probe.py" "$out/probe-$p" "$p"
		rm -rf --one-file-system "$out/probe-$p"/*/
	done
}

features() {
	for mode; do
		part "record-$mode" "$here/features/run.py" "$out/$mode" "$mode"
		part "judge-$mode" "$here/features/judge.py" "$out/$mode" &
	done
	wait
}

recovery() {
	for mode; do
		part "record-$mode" "$here/recovery/run.py" "$out/$mode" "$mode"
		part "judge-$mode" "$here/recovery/judge.py" "$out/$mode"
	done
}

{ features harsh gentle; verify; } &
{ recovery cluster full lone; verify; } &
{ probe crashes one; verify; } &
probe four three disks &
{ probe store; verify; } &
verify &
verify &
wait
rm -rf "$out/bin"

tail -qn1 "$out"/judge-*.log
failed=$(awk '$1 == "FAIL" { print $2 }' "$out/parts")
for name in $failed; do
	echo "--- $out/$name.log"
	grep -A2 -m5 '^FAIL' "$out/$name.log" | cut -c1-300 | grep -v '^ok' || tail -n5 "$out/$name.log"
done
parts=$(wc -l <"$out/parts") want=$(($(wc -w <<<"$scenarios") + 16))
if [ -z "$failed" ] && [ "$parts" = $want ] && [ $want -gt 30 ]; then
	echo "VERDICT: passed, all $parts parts, in $SECONDS s"
else
	echo "VERDICT: FAILED, in $SECONDS s, with $parts parts of $want run:" $failed
	exit 1
fi
