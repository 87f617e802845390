package main

import (
	"regexp"
	"slices"
	"strings"
)

// This file holds what cannot be measured. A test is named by its package's folder, a space, and its name.

// systemPackages run real sandboxes, mounts or clusters, where the race detector would see little and cost much.
var systemPackages = regexp.MustCompile(
	`^(test|cmd|internal/sandbox/(gvisor|pager|cgroup|volume)|internal/lab/(verify|bench))(/|$)|^internal/daemon$`)

// countingTests count bytes over thousands of cycles, and would take ten times as long under the race detector.
var countingTests = []string{
	"internal/storage/checkpoint TestAnOldActorCostsWhatAYoungOneDoes",
	"internal/storage/checkpoint TestCostFollowsUseNotSize",
	"internal/registry/server TestManyActors",
	"internal/registry/server TestTheRegistryDoesNotGrowWithUse",
}

// splitTests have long subtests that do not depend on one another. Each subtest that the table knows is a job of its own.
var splitTests = []string{
	"test/faults TestScenarios",
	"test/faults TestStarvedScenarios",
	"test/faults TestUnaidedScenarios",
}

// wedgingTests can leave processes that nothing can kill, or stall the machine's disk. They run after all others.
var wedgingTests = []string{
	"test TestANodeThatReachesAHardLimitDoesNotDeadlock",
	"test TestWritingFilesDoesNotDeadlockANodeUnderAHardLimit",
}

// keepsDeadlines reports whether a test holds a cluster under a fixed load to deadlines by the wall clock.
func keepsDeadlines(dir, test string) bool {
	return dir == "test/faults" && strings.Contains(test, "Scenarios") || dir == "test/upgrade" && strings.HasSuffix(test, "UnderLoad")
}

// failsOnOneCore reports whether a test has a limit that one core may not meet, so that it claims as many as a scenario.
// A start of four nodes has 15 s. The replacement of three store servers has 2 minutes, beside a fixed load.
func failsOnOneCore(dir, test string) bool {
	return dir == "test/scripts" && strings.HasPrefix(test, "TestFourNodes") ||
		dir == "internal/storage/store/repair" && test == "TestReplaceEveryServerUnderLoad"
}

// coresPerScenario is what such a test is given when it wants them. Each is 11 servers and 8 sandboxes.
const coresPerScenario = 4

// hasLargeGuests reports whether a scenario's guests have ballast. It then takes all the cores that it can get.
func hasLargeGuests(dir, test string) bool {
	return keepsDeadlines(dir, test) && (strings.HasSuffix(test, "/ladder") || strings.HasSuffix(test, "/crash-in-move"))
}

// mostLarge is how many such scenarios run at once. Lighter ones take the other places. See journal/bugs/CHC-6.md.
const mostLarge = 4

// plantedPackage checks that each planted bug still applies. Like the lint it only reads the source, and any change can fail it.
const plantedPackage = "test/planted"

// programs are the packages that are built into bin/, and so reach every system test.
var programs = regexp.MustCompile(`^(cmd/|internal/lab/verify/guest$)`)

// smokeTests stand for the system tests in `make test-affected`. They save, move, fork and wake actors, on one node and on four.
var smokeTests = []string{
	"test TestAwkwardGuest",
	"test TestStorage",
}

// packagesOfOtherFiles has, for paths that begin outside our packages, the packages that count as changed with them.
var packagesOfOtherFiles = map[string][]string{
	"Makefile":                   {"cmd/torpor"},
	"mk/":                        {"cmd/torpor"},
	"clients/":                   {"test/clients"},
	"deploy/":                    {"test/ops", "test/release"},
	"deploy/base/":               {"test/agent"},
	"deploy/prometheus/":         {"test/monitor"},
	"examples/":                  {"test/examples"},
	"internal/nodelog/keeper/":   {"internal/storage/store/storetest"}, // It is built into bin/weed, which that package starts.
	"internal/nodelog/wire/":     {"internal/storage/store/storetest"},
	"internal/support/writeout/": {"internal/storage/store/storetest"},
	"third_party/etcd/":          {"internal/registry/server"},
	"third_party/go/":            {"internal/sandbox/gvisor", "internal/storage/store/storetest"},
	"third_party/govulncheck/":   {"test/vulncheck"},
	"third_party/gvisor/":        {"internal/sandbox/gvisor"},
	"third_party/protobuf/":      {"internal/node/peer"},
	"third_party/seaweedfs/":     {"internal/storage/store/seaweed", "internal/storage/store/storetest"},
}

func usesRaceDetector(dir, test string) bool {
	return !systemPackages.MatchString(dir) && !slices.Contains(countingTests, dir+" "+test)
}

// targetsOf returns the make targets that a test needs.
func targetsOf(p testPackage, test string) []string {
	var targets []string
	switch {
	case p.dir == plantedPackage:
	case systemPackages.MatchString(p.dir):
		targets = []string{"build", "base", "rootfs", "test-tools"}
	case slices.Contains(p.deps, module+"/internal/storage/store/storetest"):
		targets = []string{"build"} // That package starts bin/weed.
	}
	if p.dir == "test" && strings.Contains(test, "Workspace") {
		targets = append(targets, "workspace-rootfs")
	}
	if p.dir == "test/upgrade" || p.dir == "test/knownissues" && strings.Contains(test, "OldBuild") {
		targets = append(targets, "old-builds")
	}
	if strings.Contains(test, "NextFormat") {
		targets = append(slices.DeleteFunc(targets, func(t string) bool { return t == "old-builds" }), "next-build")
	}
	return targets
}

// targetsBefore lists the targets that must have been made before a job or a package's tests begin, since they write
// files that those use. It adds none to a run.
var targetsBefore = map[string][]string{
	"make next-build": {"build"},
	"make base":       {"build"},
	"make lint":       {"build", "test-tools"}, // It walks through their folders.
	"internal/lint":   {"build", "test-tools"},
	"make vulncheck":  {"build", "test-tools"},
}

// These are the needs of what the table does not know. A new system test is taken for a cluster of four nodes at work.
var (
	unknownSystemTest = needs{seconds: 60, cores: 2, mib: 4096}
	unknownTest       = needs{seconds: 5, cores: 1, mib: 1024}
	unknownTarget     = needs{seconds: 60, cores: 2, mib: 2048}
)

// A build takes far longer with empty caches than with full ones, so a measured run says little about these.
var (
	targetNeeds = map[string]needs{
		"build":      {seconds: 100, cores: 8, mib: 8192},
		"base":       {seconds: 1, cores: 1, mib: 1024},
		"next-build": {seconds: 30, cores: 4, mib: 4096},
		"old-builds": {seconds: 100, cores: 4, mib: 8192},
		"lint":       {seconds: 100, cores: 4, mib: 8192},
	}
	compileNeeds = needs{seconds: 60, cores: 6, mib: 4096}
	linkNeeds    = needs{seconds: 3, cores: 1, mib: 1024}
)
