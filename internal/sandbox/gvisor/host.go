package gvisor

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/cpuid"

	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
)

// portable lists the features that have moved both ways between Intel and AMD.
// It leaves out AVX-512, whose registers gVisor silently corrupts on that trip.
var portable = strings.Fields(`fpu tsc cx8 cmov clflush mmx fxsr sse sse2 syscall nx rdtscp lm pni pclmulqdq ssse3 fma cx16
	sse4_1 sse4_2 movbe popcnt aes xsave osxsave avx f16c rdrand lahf_lm abm bmi1 avx2 bmi2 adx xsaveopt`)

// PortableCPUFeatures returns the features of this host that survive a move between processor models.
func PortableCPUFeatures() []string { return slices.DeleteFunc(slices.Clone(portable), hostLacks) }

// LackingCPUFeatures returns the features that would survive such a move, but that this host does not have.
func LackingCPUFeatures() []string { return lackingOf(portable) }

// lackingOf returns those of some features that this host does not have.
func lackingOf(features []string) []string {
	return slices.DeleteFunc(slices.Clone(features), func(name string) bool { return !hostLacks(name) })
}

func hostLacks(name string) bool {
	cpuid.Initialize()
	feature, ok := cpuid.FeatureFromString(name)
	return !ok || !cpuid.HostFeatureSet().HasFeature(feature)
}

// Check says what this host lacks for sandboxes, and how to mend it. builds is the folder bin/sandbox.
func Check(builds string) error {
	_, noGroups := cgroup.Own()
	return cmp.Or(CheckProcessor(), CheckRoot(), CheckBuild(builds), CheckNamespaces(), noGroups)
}

// CheckProcessor checks that the processor is one that our gVisor runs on.
func CheckProcessor() error {
	if runtime.GOARCH != "amd64" {
		return errors.New("sandboxes need an x86-64 processor")
	}
	return nil
}

// CheckRoot checks that this process runs as root.
func CheckRoot() error {
	if os.Geteuid() != 0 {
		return errors.New("sandboxes need root, for their namespaces and cgroups: run this with sudo")
	}
	return nil
}

// CheckBuild checks that the current sandbox build is installed, and may be run.
func CheckBuild(builds string) error {
	build, err := currentBuild(builds)
	if err != nil {
		return err
	}
	for _, name := range []string{"launch", "sentry"} {
		path := filepath.Join(builds, build, name)
		if err := unix.Access(path, unix.X_OK); err != nil {
			return fmt.Errorf("cannot run %s (%w): copy all of bin/ with its modes, to a file system that is not noexec", path, err)
		}
	}
	return nil
}

// CheckNamespaces checks that this process may make the namespaces that a sandbox needs.
func CheckNamespaces() error {
	if limit, _ := os.ReadFile("/proc/sys/user/max_user_namespaces"); len(limit) == 0 || limit[0] == '0' {
		return errors.New("sandboxes need user namespaces: raise the sysctl user.max_user_namespaces")
	}
	netns, err := newNetns()
	if err != nil {
		return err
	}
	return netns.Close()
}

func currentBuild(builds string) (string, error) {
	text, err := os.ReadFile(filepath.Join(builds, "current"))
	if err != nil {
		return "", fmt.Errorf("no sandbox is built (%w): run `make build`, and keep bin/sandbox next to torpor", err)
	}
	build := strings.TrimSpace(string(text))
	_, err = launcher(builds, build)
	return build, err
}

// launcher returns the program that starts a sandbox of a build.
func launcher(builds, build string) (string, error) {
	path := filepath.Join(builds, build, "launch")
	if _, err := os.Stat(path); err != nil || filepath.Base(build) != build || !filepath.IsLocal(build) {
		return "", fmt.Errorf("%w: copy the folder %q into %s, from a node that has it", ErrNoBuild, build, builds)
	}
	return path, nil
}

// newNetns returns an empty network namespace, which lasts as long as the file and its users.
func newNetns() (netns *os.File, err error) {
	done := make(chan struct{})
	var enter func()
	enter = func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() {
			// The main thread cannot be thrown away. Hold it, so that another is used.
			defer runtime.UnlockOSThread()
			go enter()
			<-done
			return
		}
		defer close(done) // The thread is never unlocked, so it ends with this goroutine.
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			netns, err = os.Open("/proc/thread-self/ns/net")
		}
	}
	go enter()
	<-done
	if err != nil {
		return nil, fmt.Errorf("cannot make a namespace (%w): run as root, and in a container use --privileged", err)
	}
	return netns, nil
}

// groupFile, in a pool's folder, names its cgroup. The next run may begin in another one.
const groupFile = "cgroup.json"

// groupName begins the name of a pool's cgroup. It is the same for all paths to dir, and differs for a copy of it.
func groupName(dir string) (string, error) {
	var st unix.Stat_t
	if err := unix.Stat(dir, &st); err != nil {
		return "", fmt.Errorf("stat %s: %w", dir, err)
	}
	return fmt.Sprintf("torpor-%.8x", sha256.Sum256(fmt.Append(nil, st.Dev, st.Ino))), nil
}

// makeGroup makes the cgroup that holds all of a pool's sandboxes, and returns it with its usual weight.
func makeGroup(dir string) (g cgroup.Group, weight int, err error) {
	own, err := cgroup.Own()
	if err != nil {
		return cgroup.Group{}, 0, err
	}
	name, err := groupName(dir)
	if err != nil {
		return cgroup.Group{}, 0, err
	}
	g, weight = own.Child(name+pathSuffix(dir)), weightBeside(own)
	record, _ := json.Marshal(g) // Strings always marshal.
	steps := []func() error{
		own.Delegate,
		g.Remove, // An earlier run may have left it.
		func() error { return os.WriteFile(filepath.Join(dir, groupFile), record, 0o600) },
		g.Make,
		g.Delegate,
		func() error { return g.SetWeight(weight) },
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return cgroup.Group{}, 0, err
		}
	}
	return g, weight, nil
}

// weightBeside makes all the sandboxes together count for as much as one other busy program, when processors are scarce.
// The node itself counts for far more: see cgroup.Prioritize, and cgroup.Group.KeepShare.
func weightBeside(own cgroup.Group) (threads int) {
	if own.UsesAutogroup() {
		return 1
	}
	return runtime.NumCPU()
}

// Clean removes the processes and cgroups that a killed pool left for dir. A pool makes no mounts.
func Clean(dir string) error {
	if err := removeAbandoned(dir); err != nil {
		return err
	}
	path := filepath.Join(dir, groupFile)
	record, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	name, err := groupName(dir)
	if err != nil {
		return err
	}
	// A torn record names nothing that was made, and a copied one names another pool's group.
	var g cgroup.Group
	whole := json.Unmarshal(record, &g) == nil
	isOurs := func(folder string) bool { return strings.HasPrefix(filepath.Base(folder), name) }
	ours := isOurs(g.Memory) && isOurs(g.CPU) && isOurs(g.Pids) && (g.Meter == "" || isOurs(g.Meter))
	if whole && ours {
		if err := g.Remove(); err != nil {
			return err
		}
	}
	return os.Remove(path)
}
