#!/bin/bash
# pair.sh FOLDER: runs `packed` and `packed --varied` side by side, on 16 cores each, and keeps their reports in the folder.
here=$(dirname "$(realpath "$0")")
crowd='--nodes 2 --per-worker 10 --scale 0.05 --rate 0.5 --duration 55s'
mkdir -p "$1/plain" "$1/varied"
LIMIT=170 KEEP=$1/plain taskset -c 0-15 journal/true-benchmarks/run.sh "packed $crowd -- --node-memory 691MiB" >"$1/plain.txt" &
LIMIT=170 KEEP=$1/varied taskset -c 16-31 journal/true-benchmarks/run.sh "packed --varied $crowd -- --node-memory 691MiB" >"$1/varied.txt"
wait
for kind in plain varied; do
	grep -o 'wrong.*\|^packed: [^;]*\|cpu .*' "$1/$kind.txt" | xargs
	"$here/parts.py" $(ls -tr "$1/$kind"/*.json)
done
