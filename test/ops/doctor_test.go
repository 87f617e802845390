package ops

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/admin/doctor"
	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
	"github.com/torpor-dev/torpor/test/rig"
)

// examine runs a script that breaks something, and then runs $DOCTOR, which has the folder $D.
func examine(t *testing.T, script string) []doctor.Finding {
	dir := t.TempDir()
	env := []string{"BIN=" + bin, "D=" + dir, "SELF=" + os.Args[0], "DOCTOR=" + rig.Program + " doctor --json --dir " + dir + "/data"}
	out, err := apart(t, env, script)
	var report struct {
		OK     bool
		Checks []doctor.Finding
	}
	if json.Unmarshal([]byte(out), &report) != nil {
		t.Fatalf("got %q, %v", out, err)
	}
	faulty := slices.ContainsFunc(report.Checks, func(f doctor.Finding) bool { return f.Status == doctor.Fault })
	if report.OK == faulty || (err != nil) != faulty {
		t.Errorf("the verdict (%v) does not follow from %s", err, out)
	}
	return report.Checks
}

func TestDoctorFindsNoFaultWhereTheTestsRun(t *testing.T) {
	for _, f := range examine(t, "$DOCTOR --role node") {
		if f.Status == doctor.Fault && f.Check != "room" { // Other tests may be filling the disk.
			t.Errorf("%+v", f)
		}
	}
}

func TestDoctorSaysHowToMendWhatIsBroken(t *testing.T) {
	const hide = "mount -t tmpfs none "
	// The machine's own settings are not ours to change, so these are only covered up.
	set := func(path, value string) string {
		return fmt.Sprintf("echo %s >$D/value; mount --bind $D/value %s; $DOCTOR", value, path)
	}
	deny := func(call int) string { return fmt.Sprintf("$SELF deny %d $DOCTOR", call) }
	for _, c := range []struct {
		check  string
		status doctor.Status
		mend   string
		script string
	}{
		{"root", doctor.Fault, "sudo", "unshare --user $DOCTOR"},
		{"kernel", doctor.Fault, "5.16", "setarch --uname-2.6 $DOCTOR"},
		{"namespaces", doctor.Fault, "user.max_user_namespaces",
			`unshare --map-root-user sh -ec "echo 0 >/proc/sys/user/max_user_namespaces; $DOCTOR"`},
		{"namespaces", doctor.Fault, "--privileged", "setpriv --bounding-set -sys_admin $DOCTOR"},
		{"seccomp", doctor.Fault, "CONFIG_SECCOMP_FILTER", deny(unix.SYS_SECCOMP)},
		{"userfaultfd", doctor.Warning, "CONFIG_USERFAULTFD", deny(unix.SYS_USERFAULTFD)},
		{"ext4", doctor.Fault, "5.16", deny(unix.SYS_FSOPEN)},
		{"fuse", doctor.Fault, "modprobe fuse", hide + "/dev; $DOCTOR"},
		{"loop", doctor.Fault, "modprobe loop",
			"mount --bind /dev/loop-control /dev/loop-control; mount -o remount,bind,nodev /dev/loop-control; $DOCTOR"},
		{"cgroups", doctor.Fault, "mount cgroup2", "umount --lazy /sys/fs/cgroup; $DOCTOR"},
		{"cgroups", doctor.Fault, "cannot make cgroups",
			"for m in $(findmnt -rno TARGET -t cgroup,cgroup2); do mount -o remount,bind,ro $m; done; $DOCTOR"},
		{"files", doctor.Fault, "LimitNOFILE=65536", "ulimit -n 1024; $DOCTOR"},
		{"mappings", doctor.Fault, "sysctl -w vm.max_map_count=", set("/proc/sys/vm/max_map_count", "1000")},
		{"threads", doctor.Fault, "sysctl -w kernel.pid_max=", set("/proc/sys/kernel/pid_max", "400")},
		{"memory", doctor.Warning, "--node-memory", "$DOCTOR --node-memory 1000TiB"},
		{"sandbox", doctor.Fault, "make build", hide + "$BIN/sandbox; $DOCTOR"},
		{"sandbox", doctor.Fault, "noexec", "mount --bind $BIN/sandbox $BIN/sandbox; mount -o remount,bind,noexec $BIN/sandbox; $DOCTOR"},
		{"weed", doctor.Fault, "make build", "mount --bind /dev/null $BIN/weed; $DOCTOR"},
		{"agent", doctor.Warning, "make", "touch $D/torpor; mount --bind $BIN/torpor $D/torpor; $D/torpor doctor --json"},
		{"mke2fs", doctor.Fault, "e2fsprogs", "mount --bind /dev/null /sbin/mke2fs; $DOCTOR"},
		{"file system", doctor.Fault, "on a disk", hide + "$D; $DOCTOR --role registry"},
		{"file system", doctor.Warning, "on a disk", hide + "$D; $DOCTOR --role node"},
		{"room", doctor.Fault, "another --dir", hide + "$D -o size=10m; $DOCTOR"},
		{"room", doctor.Warning, "--node-cache", hide + "$D -o size=2g,nr_inodes=1m; $DOCTOR"},
		{"sync", doctor.Fault, "can write to", hide + "$D -o ro; $DOCTOR"},
	} {
		t.Run(c.check, func(t *testing.T) { wantFinding(t, examine(t, c.script), c.check, c.status, c.mend) })
	}
}

func TestDoctorReadsTheLimitsOfItsCgroup(t *testing.T) {
	own, err := cgroup.Own()
	rig.Check(t, err)
	rig.Check(t, own.Delegate())
	group := own.Child(fmt.Sprint("torpor-doctor-", os.Getpid()))
	rig.Check(t, group.Make())
	defer group.Remove()
	rig.Check(t, group.LimitThreads(500))
	rig.Check(t, group.LimitMemory(1<<30))
	found := examine(t, "for f in "+strings.Join(group.JoinFiles(), " ")+"; do echo 0 >$f; done; $DOCTOR")
	wantFinding(t, found, "threads", doctor.Fault, "TasksMax=")
	wantFinding(t, found, "memory", doctor.Warning, "1.0 GiB")
}

func wantFinding(t *testing.T, found []doctor.Finding, check string, status doctor.Status, mend string) {
	t.Helper()
	if !slices.ContainsFunc(found, func(f doctor.Finding) bool {
		return f.Check == check && f.Status == status && strings.Contains(f.Detail, mend)
	}) {
		t.Errorf("want a %s of %s that says %q, got %+v", status, check, mend, found)
	}
}
