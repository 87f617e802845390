#!/bin/sh -e
# Compares one cell with three, and then freezes one of three. It needs root, four processors, and build/fleet from `make fleet`.
fleet() {
	cells=$1
	shift
	echo "== $cells cells"
	"${PROGRAM:-build/fleet}" "cells=$cells" -dir /dev/shm -servers 3 -active 1000 nodes=4 actors=10000 load=15,10s "$@" 2>&1 |
		grep -E 'load=|^the front|^fleet'
}
for _ in 1 2 3; do
	for cells in 1 3; do
		fleet $cells load=20,20s load=25,20s load=30,20s load=60,20s
	done
done
for _ in 1 2 3; do
	fleet 3 load=15,60s load=15,60s,cell
done
