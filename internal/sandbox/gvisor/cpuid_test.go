package gvisor

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"gvisor.dev/gvisor/pkg/cpuid"
)

func TestANodeStaysOutIfItsGuestsCouldNotMove(t *testing.T) {
	const (
		old   = "sse2"
		intel = "sse2 avx512f avx512_of_GenuineIntel"
		amd   = "sse2 avx512f avx512_of_AuthenticAMD"
	)
	hiding := func(features string) Processor { return Processor{features: strings.Fields(features), hides: true} }
	showing := func(features string) Processor { return Processor{features: strings.Fields(features)} }
	for name, c := range map[string]struct {
		first, later Processor
		refusal      string
	}{
		"both hide":                         {hiding(intel), hiding(amd), ""},
		"the same model, and neither hides": {showing(amd), showing(amd), ""},
		"the later has nothing to hide":     {hiding(intel), showing(old), ""},
		"the later hides more":              {showing(amd), hiding(amd + " gfni"), ""},
		"the later cannot hide":             {hiding(old), showing(intel), "cannot hide avx512f"},
		"the later shows more":              {showing(amd), showing(amd + " gfni"), "cannot hide gfni"},
		"the later lacks what was shown":    {showing(intel), hiding(old), "lacks avx512f"},
		"another maker's registers":         {showing(intel), hiding(amd), "lacks avx512_of_GenuineIntel"},
	} {
		given := []string{old}
		agreed := c.first.Exposed(given)
		check(t, c.first.CheckExposed(given, agreed))
		err := c.later.CheckExposed(given, agreed)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: got %v, want %q", name, err, c.refusal)
		}
	}
}

func TestTheHostsProcessorIsDescribed(t *testing.T) {
	for _, name := range optional {
		if _, known := cpuid.FeatureFromString(name); !known {
			t.Errorf("gVisor has no feature %s", name)
		}
	}
	info, err := os.ReadFile("/proc/cpuinfo")
	check(t, err)
	if got, want := HostProcessor().hides, bytes.Contains(info, []byte(" cpuid_fault")); got != want {
		t.Errorf("the host is taken to hide features: %v, but /proc/cpuinfo says %v", got, want)
	}
}
