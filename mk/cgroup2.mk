# `make test-cgroup2` runs the demo, all the attacks of test/attack and one fault scenario on Debian's kernel,
# under systemd, with only cgroup v2. They take four emulated machines, which `make -j4` runs
# side by side. journal/cgroup2.md says how long they take.
.PHONY: test-cgroup2 cgroup2-demo cgroup2-hogs cgroup2-other-attacks cgroup2-faults vm-attack vm-tools

VM := $(CURDIR)/test/vm/run.sh $(CURDIR)/build/vm
SCENARIO ?= kill

test-cgroup2: cgroup2-demo cgroup2-hogs cgroup2-other-attacks cgroup2-faults

cgroup2-demo: build rootfs vm-tools build/vm/vmlinuz
	$(VM) examples/demo.sh

# The attacks' nodes save each guest every second. An emulated save takes longer, so by the true clock a long attack hardly gets to run.
ATTACK = cd test/attack && SLOW_CLOCK=10 $(VM) $(CURDIR)/build/vm/attack.test -guest $(CURDIR)/build/vm/guest \
	-test.v -test.timeout=100m -test.parallel=1

cgroup2-hogs: vm-attack
	$(ATTACK) -test.run='Hogs'

cgroup2-other-attacks: vm-attack
	$(ATTACK) -test.skip='Hogs'

vm-attack: build vm-tools build/vm/vmlinuz
	go test -c -o build/vm/attack.test ./test/attack
	go build -o build/vm/guest ./test/attack/testdata/guest

# A scenario sends requests at a fixed rate, and holds the cluster to deadlines of a second or so. No emulator is
# fast enough for that, so this machine's clocks are slowed further. The test itself is the one of `make test`.
# It keeps 2.3 real processors busy, and an emulated one does a twentieth of the work of a real one or less.
cgroup2-faults: build vm-tools build/vm/vmlinuz
	go test -c -o build/vm/faults.test ./test/faults
	cd test/faults && PROCESSORS=8 SLOW_CLOCK=20 $(VM) $(CURDIR)/build/vm/faults.test -test.v -test.run='TestScenarios/^$(SCENARIO)$$'

vm-tools:
	@$(call need,qemu-system-x86_64,qemu-system-x86)
	@$(call need,/bin/busybox,busybox-static)
	@$(call need,depmod,kmod)
	@$(call need,faketime,faketime)
	@$(call need,/lib/systemd/systemd,systemd)

build/vm/vmlinuz: test/vm/kernel.sh | vm-tools
	test/vm/kernel.sh $(@D)
