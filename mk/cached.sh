#!/bin/bash
# Usage: mk/cached.sh FOLDER [INPUT...] -- COMMAND...
# Copies into FOLDER the files that COMMAND writes in @OUT@. They are kept in torpor/rootfs in the user's cache folder,
# so the command runs again only when its words or the INPUT files change, or after a week, for Debian's security updates.
set -euo pipefail
folder=$1 inputs=(/etc/os-release)
shift
while [ "$1" != -- ]; do
	inputs+=("$1")
	shift
done
shift
cache=${XDG_CACHE_HOME:-~/.cache}/torpor/rootfs
entry=$cache/$({ printf '%s\0' "$@" && sha256sum "${inputs[@]}"; } | sha256sum | cut -c1-24)
mkdir -p "$cache" "$folder"

exec 8>"$entry.lock" # Another checkout may be making the same files.
flock 8
find "$cache" -ignore_readdir_race -mindepth 1 -maxdepth 1 -mtime +6 -exec rm -rf {} +
making=$(mktemp -d "$cache/.making.XXXXXX")
copies=$(mktemp -d "$folder/.copying.XXXXXX")
trap 'rm -rf "$making" "$copies"' EXIT
if [ ! -d "$entry" ]; then
	"${@//@OUT@/"$making"}" </dev/null 8>&-
	sync "$making"/*
	mv -T "$making" "$entry"
fi
install -m 644 "$entry"/* "$copies"
mv "$copies"/* "$folder"
