// Package knownbug marks the tests of bugs that are still open. A marked test runs, and is expected to fail.
// Its failure is logged and does not fail the suite. Nor does a pass, since some of these bugs depend on timing.
//
// With KNOWN_BUGS=fail in the environment, a marked test fails like any other. A fix takes the mark off.
// docs/known-issues.md lists every marked bug, and a test in internal/lint checks that.
package knownbug

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/skip"
)

// runLimit ends a marked test that hangs. The slowest of them takes about three minutes.
const runLimit = 6 * time.Minute

func failuresCount() bool { return os.Getenv("KNOWN_BUGS") == "fail" }

// Open marks a whole test, and so hides any other fault in it. It is only for a bug that can wedge the test's cleanup.
// Use Expect for any other. Open must be the test's first statement:
//
//	if knownbug.Open(t, "REG-16") {
//		return
//	}
//
// Go cannot take a failure back. So Open runs the test in a process of its own,
// in parallel with other tests, and then returns true. In that process it returns false.
func Open(t *testing.T, id string) bool {
	t.Helper()
	if failuresCount() {
		return false
	}
	t.Parallel()
	program, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command(program, "-test.run", patternFor(t.Name()), "-test.timeout", runLimit.String())
	cmd.Env = append(os.Environ(), "KNOWN_BUGS=fail")
	cmd.WaitDelay = 10 * time.Second // A process that the test has left behind may keep its output open.
	output, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		t.Fatal("start the marked test:", err)
	}
	if cmd.ProcessState.Success() {
		Expect(t, id, nil)
	} else {
		Expect(t, id, fmt.Errorf("%w\n%s", err, output))
	}
	return true
}

// Expect marks one case of a test, whose result is err.
func Expect(t testing.TB, id string, err error) {
	t.Helper()
	switch {
	case err == nil:
		t.Logf("known bug %s did not show in %s", id, t.Name())
	case failuresCount():
		t.Errorf("known bug %s showed in %s: %v", id, t.Name(), err)
	default:
		t.Logf("known bug %s showed in %s, as expected: %v", id, t.Name(), err)
	}
}

// CannotTell ends a test that did not get as far as its bug, as happens on a swamped machine.
// The test is skipped, unless KNOWN_BUGS=fail is set: it must not then pass for the proof of a fix.
func CannotTell(t testing.TB, id, reason string) {
	t.Helper()
	message := fmt.Sprintf("known bug %s was not tried: %s", id, reason)
	if failuresCount() {
		t.Fatal(message)
	}
	skip.Loudly(t, message)
}

// patternFor returns the value of -test.run that selects only the named test.
func patternFor(name string) string {
	levels := strings.Split(name, "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	return strings.Join(levels, "/")
}
