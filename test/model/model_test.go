// Package model checks Spin models of the protocol, exhaustively, with every guard and then without each.
package model

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var size = flag.String("size", "LIVES=3 DELIVERIES=2 SAVES=2", "the bounds of the largest check of lease.pml")

// search returns what the verifier prints for a model, with some names defined.
func search(t *testing.T, model, optimize string, defines ...string) string {
	dir := t.TempDir()
	run := func(argv ...string) string {
		cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v (`make test-tools` installs Spin)\n%s", argv, err, out)
		}
		return string(out)
	}
	if err := os.WriteFile(filepath.Join(dir, model), read(t, model), 0o600); err != nil {
		t.Fatal(err)
	}
	spin := []string{"spin"}
	for _, d := range defines {
		spin = append(spin, "-D"+d)
	}
	run(append(spin, "-a", model)...)
	run("gcc", optimize, "-pipe", "-w", "-DSAFETY", "-DNOFAIR", "-DCOLLAPSE", "-o", "pan", "pan.c")
	return run("./pan", "-E", "-n", "-w18") // -E: a process may wait for ever once the bounds are used up
}

func read(t *testing.T, model string) []byte {
	text, err := os.ReadFile(model)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

// mustHold requires that a whole search finds no broken promise.
func mustHold(t *testing.T, model, optimize string, defines ...string) {
	out := search(t, model, optimize, defines...)
	if !strings.Contains(out, "errors: 0") || strings.Contains(out, "not completed") || strings.Contains(out, "too small") {
		t.Fatal(out)
	}
	t.Log(regexp.MustCompile(`\d\S* states, stored`).FindString(out))
}

// mustBreak requires that the first promise to break is one of those that the pattern names.
func mustBreak(t *testing.T, model, promises string, defines ...string) {
	out := search(t, model, "-O0", defines...)
	broken := regexp.MustCompile(fmt.Sprintf(`assertion violated \(+(%s)`, promises)).FindStringSubmatch(out)
	if broken == nil {
		t.Fatalf("want a violation of %s:\n%s", promises, out)
	}
	t.Log("breaks", broken[1])
}

// guardsIn returns the names that take a guard out of a model.
func guardsIn(t *testing.T, model string) []string {
	return regexp.MustCompile(`NO_[A-Z_]+`).FindAllString(string(read(t, model)), -1)
}

func TestThePromisesHold(t *testing.T) {
	for name, c := range map[string]struct{ model, defines string }{
		"lease": {"lease.pml", "LIVES=2"},
		// This allows all that the last does, and more. So leases only decide how soon we recover.
		"lease, with no lease checked": {"lease.pml", "NO_LEASES " + *size},
		"gate":                         {"gate.pml", ""},
		"order":                        {"order.pml", ""},
		"waiting":                      {"waiting.pml", ""},
		"fallbacks":                    {"fallbacks.pml", ""},
		"pins":                         {"pins.pml", ""},
		// A router names a fence only once every lower one has ended, so going back just wastes a trip.
		"order, with fences that fall": {"order.pml", "FALLING_FENCES LIVES=2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mustHold(t, c.model, "-O1", strings.Fields(c.defines)...)
		})
	}
}

// guards has, for each model and each guard, the promises of which one must break first without it.
var guards = map[string]map[string]string{
	"lease.pml": {
		"NO_REVISION":             "newestCheckpoint|oneIncarnation|atMostOnce|noSilentRollback|epochsOnlyRise|headIsWhole",
		"NO_SETTLING":             "refusedIsRefused",
		"NO_CONFIRM":              "oneIncarnation",
		"NO_FENCE_IN_CONFIRM":     "oneIncarnation",
		"NO_NEW_EPOCH":            "epochsOnlyRise",
		"NO_RECORDING_EPOCHS":     "epochsOnlyRise",
		"NO_SPENDING_FIRST":       "atMostOnce",
		"NO_LOADING_ENTRIES":      "atMostOnce",
		"NO_KEEPING_LATER_IDS":    "atMostOnce",
		"NO_COUNTING":             "noSilentRollback",
		"NO_KEEPING_UNSAVED":      "noSilentRollback",
		"NO_RELEASING_ONLY_CLEAN": "noSilentRollback",
		"NO_SYNC":                 "headIsWhole",
		"NO_FENCE_IN_NAMES":       "headIsWhole",
		"NO_ONE_READ":             "headIsWhole",
		"NO_SPARING_THE_HOLDER":   "headIsWhole",
		"NO_SPARING_THE_HEAD":     "headIsWhole",
	},
	"gate.pml": {
		"NO_FORGETTING_A_CONFIRM":      "oneIncarnation",
		"NO_WAITING_FOR_THE_NEXT_READ": "oneIncarnation",
		"NO_TAKING_FIRST":              "oneIncarnation",
		"NO_READING_EACH_RECORD":       "oneIncarnation",
		"NO_READ_INDEX":                "oneIncarnation",
		"NO_IDENTITY":                  "oneIncarnation",
	},
	"waiting.pml": {
		"NO_STOPPING_FIRST":           "oneActorOnAWorker",
		"NO_MARKING_FIRST":            "noSilentRollback",
		"NO_MARKING_BEFORE_THE_LOG":   "noSilentRollback",
		"NO_MARKING_AT_THE_CUT":       "noSilentRollback",
		"NO_KEEPING_BUSY":             "noSilentRollback",
		"NO_AWAITING_THE_RESPONSE":    "wholeRequests",
		"NO_DIRTYING_AT_CONTINUE":     "noSilentRollback|noCallRepeated|loweredIsSaved",
		"NO_SAVING_BEFORE_LOWERING":   "loweredIsSaved",
		"NO_FORGETTING_THE_LOCAL_CUT": "loweredIsSaved",
		"NO_HOLDING_BACK":             "noCallRepeated",
		"NO_AWAITING_THE_CALL":        "noCallRepeated",
	},
	"pins.pml": {
		"NO_REVISION_IN_FORK":    "headIsWhole",
		"NO_NOTING_WHAT_IS_LENT": "headIsWhole",
		"NO_ASKING_THE_OWNER":    "headIsWhole",
		"NO_HEAD_FIRST":          "headIsWhole",
		"NO_ONE_READ_OF_PINS":    "headIsWhole",
		"NO_HOLDERS_IN_UNPIN":    "headIsWhole",
		"NO_UNPINNING_FIRST":     "nothingLeaks",
	},
	"fallbacks.pml": {
		"NO_ASKING_FOR_FALLBACKS":   "headIsWhole|fallbackIsWhole",
		"NO_ASKING_AFTER_THE_LAST":  "headIsWhole",
		"NO_READING_FALLBACKS":      "headIsWhole|fallbackIsWhole",
		"NO_ONE_READ_OF_THE_RECORD": "headIsWhole|fallbackIsWhole",
		"NO_FINDING_THE_FALLBACK":   "headIsWhole|fallbackIsWhole",
		"NO_NOTE_OF_A_RELEASE":      "nothingLeaks",
		"NO_FALLBACKS_IN_DELETION":  "nothingLeaks",
	},
	"order.pml": {
		"NO_NAMED_FENCE": "inOrder",
		"NO_COUNTER":     "inOrder",
		"NO_AFTER":       "inOrder",
		// This guard is of a design that is not built yet: journal/node-log.md.
		"NO_KEEPING_COUNTERS_ASLEEP": "inOrder",
	},
}

func TestEachGuardIsNeeded(t *testing.T) {
	for model, promises := range guards {
		for _, guard := range guardsIn(t, model) {
			if promises[guard] == "" && guard != "NO_LEASES" {
				t.Errorf("%s has %s, which is not tried", model, guard)
			}
		}
		for _, guard := range slices.Sorted(maps.Keys(promises)) {
			t.Run(guard, func(t *testing.T) {
				t.Parallel()
				mustBreak(t, model, promises[guard], guard, "LIVES=2")
			})
		}
	}
}
