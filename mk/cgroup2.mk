# `make test-cgroup2` makes the attacks of test/attack on Debian's kernel, under systemd, with only cgroup v2.
# That machine is emulated, and slow. So by default it makes those that lean on cgroups, with their sleeps
# and wakes, which took 11 minutes on a busy machine. RUN=. makes them all: see journal/hogs.md.
.PHONY: test-cgroup2 vm-tools

test-cgroup2: RUN = TestMemoryHogs/(anonymous|tmpfs|pipes)|TestDiskAndProcessorHogs/(forks|spin)|TestASmallMachine/(forks|anonymous)
test-cgroup2: build vm-tools build/vm/vmlinuz
	go test -c -o build/vm/attack.test ./test/attack
	go build -o build/vm/guest ./test/attack/testdata/guest
	cd test/attack && ../vm/run.sh $(CURDIR)/build/vm $(CURDIR)/build/vm/attack.test -guest $(CURDIR)/build/vm/guest \
		-test.v -test.timeout=100m -test.parallel=1 -test.run='$(RUN)'

vm-tools:
	@$(call need,qemu-system-x86_64,qemu-system-x86)
	@$(call need,/bin/busybox,busybox-static)
	@$(call need,depmod,kmod)
	@$(call need,/lib/systemd/systemd,systemd)

build/vm/vmlinuz: test/vm/kernel.sh | vm-tools
	test/vm/kernel.sh $(@D)
