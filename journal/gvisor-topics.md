# gVisor's patches, by topic

2027-01-08. Status: in use.

Our 116 patches to gVisor stood in the order in which we wrote them, and later ones rewrote earlier ones. Seven had to be read to learn what a save does to a FUSE call.
They are now ten topics, of 16,107 lines where there were 19,406, and the patched tree is the same byte for byte.
The build's id changed once, since it is a hash of the patches' text.

    third_party/gvisor/edit.sh open build/gvisor && git -C build/gvisor rev-parse 'HEAD^{tree}'

That printed `f9d52bbf97563c624553269dba6ed49613103bce` both before and after the commit that folded them.

## Options

| option | result |
|---|---|
| Join neighbours in the series | We did not try it. Neighbours share a date, and not a topic. |
| Reorder the commits, and squash them | We did not try it. Topics share files such as `kernel.go`, and each conflict would be settled by hand. |
| One patch for each of gVisor's folders | We did not try it. A change would lie in several patches, far from its reason. |
| Follow each line | We chose it. A script replayed the series, and noted which patch added or removed each line. A topic has those of its patches' lines that last to the end. |

A line that one topic added to a later topic's new file went with that file. So a topic cannot be left out by itself, and only the whole series is known to build.

## gVisor's own tests

None could be run. The pinned Go module has no file named `*_test.go`.

## Old numbers

The rest of the journal uses the old numbers. Each change keeps its name, in its patch's header and in [the README](../third_party/gvisor/README.md).

| patch now | old patches |
|---|---|
| 0010-node | 0003 late-root, 0004 early-seccomp, 0008 no-gofer, 0010 late-limits, 0013 node-interface, 0040 quick-restore, 0050 quick-start, 0167 boot-on-a-full-disk, 0169 other-groups, 0171 listening, 0202 exit-with-the-server, 0230 tally, 0244 narrow-filters, 0280 doomed-guests, 0281 late-volume |
| 0020-pager | 0001 external-pager, 0014 map-in-batches, 0041 faults-go-to-the-pager, 0042 wait-for-the-disk, 0083 invalidate-once, 0100 lower, 0141 lower-while-waiting, 0160 survive-the-map-limit |
| 0030-files | 0005 keep-unlinked-files, 0006 host-metadata, 0007 stat-by-name, 0009 tmp-on-the-volume, 0020 tmpfile, 0021 symlink-xattrs, 0022 deleted-folders, 0023 dentry-cache-limit, 0024 fifos-and-sockets, 0025 sparse-files, 0026 rename-onto-link, 0027 create-setuid, 0028 skip-fsync, 0029 punch-hole, 0031 read-at-open, 0110 reopen-lazily, 0111 share-the-template, 0112 pack-watched-files, 0162 size-after-an-error, 0163 xattrs-of-deleted-folders, 0185 idle-links, 0186 spare-descriptors |
| 0040-network | 0002 drop-dead-tcp-endpoints, 0012 connections-and-saves, 0015 loopback-servers, 0016 ipv6-servers, 0017 dropped-connections, 0060 network-namespaces, 0061 tcp-timers, 0062 ip-fragments, 0063 iptables, 0142 resend-syn, 0170 hang-ups-and-stops, 0190 tracked-connections, 0210 bytes-read, 0211 last-bytes-before-a-reset, 0220 keep-unread-bytes |
| 0050-limits | 0011 reap-orphans, 0018 threads-for-pid-1, 0070 oom-killer, 0071 tmpfs-limit, 0072 oom-for-the-heap, 0165 spare-pid-1, 0166 more-limits, 0188 bound-what-lasts, 0189 measure-buffers, 0191 refused-tmpfs, 0199 unkillable-agent, 0201 time-slices |
| 0060-clocks | 0120 suspend, 0140 stop-while-waiting, 0150 next-timer, 0161 timers-in-flight, 0221 work-in-a-turn, 0247 uptime |
| 0070-blocked-calls | 0030 restart-fifo-open, 0080 interrupt-at-cpuid, 0081 ptrace-seccomp-stop, 0082 continue-calls, 0084 fuse-calls, 0164 slow-fuse-calls, 0168 continue-more-calls, 0180 signals-to-the-main-thread, 0181 continue-close-and-messages, 0182 time-left, 0184 stay-in-fifo-open, 0187 whole-fuse-calls, 0192 own-new-fuse-file, 0193 restart-exec, 0200 fuse-exec-and-long-reads, 0203 whole-fuse-reads, 0205 keep-epoll-edges |
| 0080-copies | 0240 wipe-on-fork, 0241 generations, 0242 openssl-generators, 0243 node-generators, 0270 node-unseen |
| 0090-speed | 0130 cpuid-in-guest-threads, 0131 patch-hot-calls, 0132 quick-handoff, 0143 no-polling-for-short-bursts |
| 0100-linux | 0183 wait-for-own-child, 0204 end-of-a-session, 0215 terminal-keys, 0216 background-reads, 0245 seccomp-after-ptrace, 0246 no-debug-registers, 0248 copy-single-pages, 0249 terminal-modes, 0250 last-trampoline, 0271 aio-write-flags, 0300 vmstat, 0301 core-files |
