#!/bin/bash
# Builds each commit of releases.txt from Git's history into torpor/releases/COMMIT in the user's cache folder, unless it is there.
set -euo pipefail
cd "$(dirname "$0")"
cache=${XDG_CACHE_HOME:-$HOME/.cache}/torpor/releases
mkdir -p "$cache"

build() {
	local commit=$1
	tmp=$(mktemp -d "$cache/.building.XXXXXX")
	trap 'rm -rf "$tmp"' EXIT
	git -C ../.. archive "$commit" | tar -x -C "$tmp"
	# The template base is left out. It takes longer to make than all the rest, and the test makes templates of its own.
	MAKEFLAGS= make -s -j4 -C "$tmp" torpor agent sandbox seaweedfs COMMIT="$commit"
	# One rename, so that a build is either whole or not there. Another make may have won.
	mv -T "$tmp/bin" "$cache/$commit" || test -x "$cache/$commit/torpor"
}

builders=()
for commit in $(sed '/^#/d; s/ .*//' releases.txt); do
	if [ -d "$cache/$commit" ]; then
		continue
	elif git cat-file -e "$commit" 2>/dev/null; then
		echo "building the released commit $commit" >&2
		build "$commit" &
		builders+=($!)
	else
		echo "This checkout's history lacks $commit, so no upgrade from it can be tested." >&2
	fi
done
for builder in "${builders[@]}"; do wait "$builder"; done
