package gvisor

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// The sentry installs its seccomp filter in the course of a restore, just before it decodes the state.
func TestARestoreBeginsBeforeItsVolumeIsMounted(t *testing.T) {
	r := newRig(t)
	saved := r.boot().sleep()
	s, err := r.pool.take(t.Context(), saved.build)
	check(t, err)
	args, err := newGuestArgs(r.spec)
	check(t, err)
	filters := func() string {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", s.sentry.pid))
		check(t, err)
		_, rest, _ := strings.Cut(string(status), "Seccomp_filters:")
		return strings.Fields(rest)[0]
	}
	before := filters()
	check(t, s.start(t.Context(), Options{
		Spec:   r.spec,
		Memory: saved.memory,
		Build:  saved.build,
		Kernel: func() ([]byte, error) { return saved.kernel, nil },
		Files: func() (root, unlinked *os.File, err error) {
			eventually(t, "the restore has begun", func() bool { return filters() != before })
			return volumeFiles(r.dir)()
		},
	}, args))
}
