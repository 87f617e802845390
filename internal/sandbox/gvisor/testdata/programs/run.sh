#!/bin/bash
# This runs real programs while the test stops, saves and lowers the guest at random. $1 is the address of the test's server.
# It writes /result when they have ended, and then only waits, in as many ways as it can.

work() {
	set -e -o pipefail
	want=$(seq 1 300 | sed 's/^/word /' | sha256sum)
	same() { [ "$(sha256sum)" = "$want" ] || { echo "$1 got other words"; return 1; }; }

	curl -sSN "$1/words" | same curl
	node -e 'fetch(process.argv[1]).then(async r => { for await (const part of r.body) process.stdout.write(part) })' "$1/words" | same node
	python3 -c 'import sys, urllib.request; [print(line.decode(), end="") for line in urllib.request.urlopen(sys.argv[1])]' "$1/words" | same python

	# No timer fires early, and a process that was stopped by a signal goes on.
	began=$(date +%s%N)
	sleep 0.5 &
	kill -STOP $!
	sleep 0.1
	kill -CONT $!
	wait -f $!
	[ $(($(date +%s%N) - began)) -ge 490000000 ]

	# A limit on processor time ends a loop, and a timer's signal ends a wait.
	python3 -c 'import os, signal; signal.signal(signal.SIGPROF, lambda *_: os._exit(0)); signal.setitimer(signal.ITIMER_PROF, 0.1); all(iter(lambda: 1, 0))'
	timeout 0.1 sleep 1000 || [ $? = 124 ]

	for story in blocked_calls long_write signal_after_sleep ptrace seccomp fuse cpuid_loop ipc pid_namespace; do
		python3 /kernel.py story_$story || { echo "in the story $story"; return 1; }
	done
	echo ok
}
(work "$1") >/result.new 2>&1

# curl is not among these, since it wakes every second.
node -e 'require("http").get(process.argv[1], r => r.pipe(process.stdout))' "$1/silence" >/heard-by-node &
python3 -c 'import sys, urllib.request; print(urllib.request.urlopen(sys.argv[1]).read().decode(), end="")' "$1/silence" >/heard-by-python &
# posix_spawn leaves this one in vfork, since its child waits to open a FIFO.
mkfifo /fifo
python3 -c 'import os; os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 5, "/fifo", os.O_RDONLY, 0)])' &
sleep 10000 &
kill -STOP $!
sleep 10000 &
mv /result.new /result
wait
