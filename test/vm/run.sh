#!/usr/bin/env bash
# Usage: run.sh KERNEL_DIR COMMAND...
# Runs COMMAND in this folder, as a systemd service of a virtual machine that has only cgroup v2.
# The machine reads this one's files, writes only to a disk of its own, and has no network.
# It is emulated, because KVM inside another virtual machine may be there and not work.
# It has four processors, or PROCESSORS, but no more than this machine.
# With SLOW_CLOCK=N, all its clocks run N times slower than ours, so that to its programs it is N times faster.
set -euo pipefail
here=$(dirname "$(realpath "$0")") kernel=$(realpath "$1")
shift
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

mkdir -p "$work/tree/bin"
cp -r /bin/busybox "$work/tree/bin"
cp -r "$kernel/modules" "$here/init" "$here/job.service" "$work/tree"
printf 'cd %q && exec%s\n' "$PWD" "$(printf ' %q' "$@")" >"$work/tree/job"
(cd "$work/tree" && find . | busybox cpio -o -H newc) >"$work/initrd"
mke2fs -q -t ext4 "$work/disk" 16G >/dev/null

processors=${PROCESSORS:-4}
processors=$(($(nproc) < processors ? $(nproc) : processors))
emulator=(qemu-system-x86_64)
if ((${SLOW_CLOCK:-1} > 1)); then
	emulator=(faketime -m -f "+0 x$(awk "BEGIN { print 1 / $SLOW_CLOCK }")" "${emulator[@]}")
fi
# Without tsc=reliable, Linux reads the time from an emulated device, one processor at a time.
# Without no_timer_check, it takes a slowed timer for a broken one.
options="console=ttyS0 loglevel=4 panic=-1 mitigations=off cgroup_no_v1=all tsc=reliable no_timer_check"

timeout --foreground 2h "${emulator[@]}" -accel tcg,thread=multi -cpu max,la57=off -smp "$processors" -m 6G \
	-nodefaults -nic none -display none -serial stdio -no-reboot \
	-kernel "$kernel/vmlinuz" -initrd "$work/initrd" -append "$options" \
	-virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap \
	-drive "file=$work/disk,format=raw,if=virtio,cache=unsafe,discard=unmap" </dev/null | tee "$work/log"
grep -aq 'the job ended with status 0' "$work/log"
