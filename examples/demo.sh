#!/usr/bin/env bash
# Six actors take turns on two workers, and keep their memory and files through it all.
# `make demo` builds what this needs, and runs it. It needs root. Any arguments go to `torpor up`.
set -euo pipefail
cd "$(dirname "$0")/.."
PATH=$PWD/bin:$PATH

flags=("$@")
actors=(ada bob cy dee eve fay)
dir=$(mktemp -d -t torpor-demo.XXXXXX)
server=
declare -A last # each actor's last answer

say() { printf '\n== %s\n' "$*"; }
fail() { echo "demo: $*" >&2; exit 1; }

start() {
	torpor up --dir "$dir" --workers 2 --port 0 "${flags[@]}" 2>"$dir/up.log" &
	server=$!
	until [[ -e $dir/cluster.json ]]; do
		kill -0 "$server" 2>/dev/null || fail "$(<"$dir/up.log")"
		sleep 0.1
	done
	eval "$(torpor env --dir "$dir")"
}

stop() {
	local pid=$server
	server=
	[[ -z $pid ]] || ! kill -TERM "$pid" 2>/dev/null || wait "$pid" || fail "$(<"$dir/up.log")"
}
trap 'stop; rm -rf --one-file-system "$dir"' EXIT

# call ACTOR [ARGS...] shows where the actor woke from and how long the whole command took, and sets $answer.
call() {
	local began=${EPOCHREALTIME/[.,]/} out from
	out=$(torpor actor call --include "$@" | tr -d '\r')
	local ms=$(((${EPOCHREALTIME/[.,]/} - began) / 1000))
	from=$(sed -n 's/^Torpor-Woke-From: //p' <<<"$out")
	answer=$(tail -n 1 <<<"$out")
	printf '%-4s woke from %-9s %5d ms   %s\n' "$1" "$from" "$ms" "$answer"
}

# write NOTE gives each actor a note. check sees that each one answers as it last did.
write() {
	for actor in "${actors[@]}"; do
		call "$actor" / --data "$actor-$1"
		last[$actor]=$answer
	done
}
check() {
	for actor in "${actors[@]}"; do
		call "$actor" /
		[[ $answer == "${last[$actor]}" ]] || fail "$actor is not intact: it last said ${last[$actor]}"
	done
}

say "Start Torpor, with two workers"
start
torpor status

say "Make a template from Debian and a small Python server"
torpor template create notebook --rootfs build/rootfs.tar --copy examples/notebook:/app -- python3 /app/notebook.py

say "Create six actors. Each boots at its first request"
for actor in "${actors[@]}"; do torpor actor create "$actor" --template notebook >/dev/null; done
write one

say "They take turns on the two workers. The others wait, frozen in RAM"
check
write two
torpor actor list

say "Put them to sleep on disk. Their processes are gone, and a request brings them back"
for actor in "${actors[@]}"; do torpor actor pause "$actor" --drop=memory >/dev/null; done
check

say "Drop the node's cache too, so that they wake from the store"
for actor in "${actors[@]}"; do torpor actor pause "$actor" --drop >/dev/null; done
check
write three

say "Stop Torpor, and start it again"
stop
start
check

say "Every actor woke intact each time. Stopping"
