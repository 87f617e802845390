package gvisor

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/cpuid"
)

// Most programs ask the processor for its features with the instruction CPUID. If the host can make that fault, the sentry
// answers with the cluster's features. If it cannot, a guest finds all of the host's, and may come to depend on any of them.
// So a cluster also agrees on the features that its first node exposes. Every node must have those, and expose no others.

// optional lists the features, besides the portable ones, that a program may choose to use once it has found them.
// Those that only a kernel uses are left out, since an update of the microcode can change them.
var optional = strings.Fields(`avx512f avx512dq avx512pf avx512er avx512cd avx512bw avx512vl avx512vbmi avx512_vbmi2
	avx512_vnni avx512_bitalg avx512_vpopcntdq avx512_4vnniw avx512_4fmaps avx512_vp2intersect avx512_fp16 amx_tile amx_int8
	amx_bf16 sha_ni gfni vaes vpclmulqdq rdseed rdpid clwb fsgsbase xsavec xgetbv1 sse4a xop fma4 tbm`)

// noFeatures stands for an empty list in what the cluster agrees on.
const noFeatures = "none"

// A Processor is what a guest can find out about a host's processor.
type Processor struct {
	features []string
	hides    bool // hides is set if the host can make CPUID fault.
}

// HostProcessor describes this host.
func HostProcessor() Processor {
	p := Processor{features: slices.DeleteFunc(slices.Concat(portable, optional), hostLacks), hides: canTrapCPUID()}
	if slices.Contains(p.features, "avx512f") {
		// Each maker saves these registers in a layout of its own.
		maker := cpuid.HostFeatureSet().VendorID()
		p.features = append(p.features, "avx512_of_"+strings.TrimSpace(string(maker[:])))
	}
	return p
}

// canTrapCPUID asks the kernel to let CPUID run, as it does already. A host that could not do otherwise refuses.
func canTrapCPUID() bool {
	const archSetCPUID = 0x1012
	_, _, errno := unix.RawSyscall(unix.SYS_ARCH_PRCTL, archSetCPUID, 1, 0)
	return errno == 0
}

// Exposed lists, with commas, the features that a guest would find here although the cluster does not give them to guests.
func (p Processor) Exposed(given []string) string {
	exposed := without(p.features, given)
	if p.hides || len(exposed) == 0 {
		return noFeatures
	}
	return strings.Join(exposed, ",")
}

// CheckExposed checks that guests can move between this host and the cluster's others. agreed is what Exposed
// returned on the cluster's first node.
func (p Processor) CheckExposed(given []string, agreed string) error {
	theirs := without(strings.Split(agreed, ","), []string{noFeatures})
	if lacking := without(theirs, p.features); len(lacking) > 0 {
		return fmt.Errorf("this processor lacks %s, which the cluster's first node could not hide from its guests: "+
			"run this node on the same model", strings.Join(lacking, ", "))
	}
	if extra := without(p.features, slices.Concat(given, theirs)); !p.hides && len(extra) > 0 {
		return fmt.Errorf("this host cannot hide %s from guests, and the cluster's other nodes may lack them: "+
			"run this node where /proc/cpuinfo lists cpuid_fault", strings.Join(extra, ", "))
	}
	return nil
}

func without(features, others []string) []string {
	return slices.DeleteFunc(slices.Clone(features), func(name string) bool { return slices.Contains(others, name) })
}
