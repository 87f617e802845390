#!/bin/sh
# Measures each level of starvation with one build, such as bin/torpor. Run it from the top of the tree, as root.
measure=$(mktemp)
trap 'rm -f "$measure"' EXIT
GOTOOLCHAIN=go1.27.3 go build -o "$measure" journal/starvation/main.go || exit
while read -r level; do
	printf '%s: ' "$level"
	taskset -c 0-29 "$measure" -program "$1" $level </dev/null
done <<END
-guests spin -workers 8
-guests write -workers 8
-guests spin -neighbours 64
-guests spin -neighbours 6 -weight 32
-guests write -workers 8 -neighbours 6 -weight 32
-guests spin -nodes 4 -neighbours 6 -weight 32
-guests write -workers 8 -clients 2000
-guests write -nodes 4 -clients 500 -neighbours 16
END
