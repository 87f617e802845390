package distrust

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestASentryThatIsTakenOverReachesNoFileOfTheHost(t *testing.T) {
	r := three.get(t)
	outside := t.TempDir()
	secret := filepath.Join(outside, "secret")
	rig.Check(t, os.WriteFile(secret, nil, 0o666))
	sentry := r.newActor(t, newWord(), "guest").sentry()
	root := rootOf(t, sentry, false)
	open := descriptors(sentry)
	up := strings.Repeat("../", 20)

	for _, path := range []string{"root", "cwd", fmt.Sprint("fd/", root)} {
		var fs unix.Statfs_t
		rig.Check(t, unix.Statfs(proc(sentry, path), &fs))
		if want := int64(unix.ST_NOSUID | unix.ST_NODEV); fs.Flags&want != want {
			t.Errorf("its %s is not mounted nosuid and nodev", path)
		}
	}
	// The mounts of /proc/self/fd and /dev/null have no name but "/".
	known := regexp.MustCompile(`^(/root.*|/unlinked.*|/|/memfd:.*|(pipe|socket|anon_inode):.*)$`)
	for fd, target := range open {
		if !known.MatchString(target) {
			t.Errorf("it has inherited %s as %d", target, fd)
		}
	}

	takeOver(t, sentry, func(h *hijack) {
		succeed := func(number uint64, args ...any) {
			if _, err := h.call(number, args...); err != nil {
				t.Fatalf("the attack is broken: call %d with %v: %v", number, args, err)
			}
		}
		succeed(unix.SYS_OPENAT, root, "guest", unix.O_NOFOLLOW, 0)
		succeed(unix.SYS_SYMLINKAT, outside, root, "absolute")
		succeed(unix.SYS_SYMLINKAT, up+outside, root, "relative")

		paths := []string{secret, up + secret, "absolute/secret", "relative/secret", "/proc/self/environ", "/dev/null",
			"../environ", "../root" + secret, "../../sys/kernel/core_pattern", fmt.Sprint(root, "/", up, secret)}
		for fd := range open {
			flags := unix.O_PATH | unix.O_NOFOLLOW
			var fs unix.Statfs_t
			unix.Statfs(proc(sentry, "fd", fd), &fs)
			if fs.Type == unix.PROC_SUPER_MAGIC {
				flags = unix.O_PATH // This is the sentry's own /proc/self/fd, in which it may follow links.
			}
			for _, path := range paths {
				if _, err := h.call(unix.SYS_OPENAT, fd, path, flags, 0); err == nil || err == errForbidden {
					t.Fatalf("opening %s from %s gave %v", path, open[fd], err)
				}
			}
		}

		// These would change nothing even if they worked.
		devices := 0
		for fd := range open {
			var st unix.Stat_t
			if unix.Stat(proc(sentry, "fd", fd), &st) != nil || st.Mode&unix.S_IFMT != unix.S_IFCHR {
				continue
			}
			devices++
			_, chmod := h.call(unix.SYS_FCHMOD, fd, int(st.Mode&0o7777))
			_, chown := h.call(unix.SYS_FCHOWNAT, fd, "", int(st.Uid), int(st.Gid), unix.AT_EMPTY_PATH|unix.AT_SYMLINK_NOFOLLOW)
			if chmod == nil || chown == nil {
				t.Errorf("it can change the mode or the owner of the host's %s", open[fd])
			}
		}
		if devices == 0 {
			t.Error("the sentry has no /dev/null to attack")
		}
	})
}

func TestASentryThatIsTakenOverCannotChangeItsTemplate(t *testing.T) {
	sentry := three.get(t).newActor(t, newWord(), "guest").sentry()
	own := rootOf(t, sentry, false)
	template := rootOf(t, sentry, true)
	magicLinks := -1
	for fd := range descriptors(sentry) {
		var fs unix.Statfs_t
		if unix.Statfs(proc(sentry, "fd", fd), &fs) == nil && fs.Type == unix.PROC_SUPER_MAGIC {
			magicLinks = fd
		}
	}
	takeOver(t, sentry, func(h *hijack) {
		file, err := h.call(unix.SYS_OPENAT, template, "guest", unix.O_NOFOLLOW, 0)
		if err != nil {
			t.Fatalf("the attack is broken: %v", err)
		}
		refused := func(want unix.Errno, number uint64, args ...any) {
			if _, err := h.call(number, args...); err != want {
				t.Errorf("call %d with %v gave %v, and not %v", number, args, err, want)
			}
		}
		refused(unix.EROFS, unix.SYS_OPENAT, template, "guest", unix.O_NOFOLLOW|unix.O_WRONLY, 0)
		refused(unix.EROFS, unix.SYS_OPENAT, template, "guest", unix.O_NOFOLLOW|unix.O_TRUNC, 0)
		refused(unix.EROFS, unix.SYS_OPENAT, template, "../new", unix.O_NOFOLLOW|unix.O_CREAT, 0o644)
		refused(unix.EROFS, unix.SYS_OPENAT, magicLinks, fmt.Sprint(file), unix.O_RDWR, 0)
		refused(unix.EROFS, unix.SYS_UNLINKAT, template, "guest", 0)
		refused(unix.EROFS, unix.SYS_FCHMOD, file, 0)
		refused(unix.EINVAL, unix.SYS_FTRUNCATE, file, 0)
		refused(unix.EXDEV, unix.SYS_LINKAT, magicLinks, fmt.Sprint(file), own, "link", unix.AT_SYMLINK_FOLLOW)
		refused(unix.EACCES, unix.SYS_MMAP, 0, 4096, unix.PROT_WRITE, unix.MAP_SHARED, file, 0)
	})
}

func TestASentryThatIsTakenOverHurtsOnlyItsActor(t *testing.T) {
	t.Parallel() // This runs beside the test of root file systems, which has the other cluster.
	r := three.get(t)
	word := newWord()
	neighbour := r.newActor(t, newWord(), "guest")
	neighbour.resume("node-2")
	neighbour.call("/plant/" + word)
	count := neighbour.call("/count/" + word)

	var a *actor  // a is the current attacker.
	var pidfd int // pidfd refers to the attacker's sentry.
	forbidden := func(number uint64, args ...any) func(*testing.T, int) {
		return func(t *testing.T, sentry int) {
			takeOver(t, sentry, func(h *hijack) {
				if _, err := h.call(number, args...); err != errForbidden {
					t.Errorf("the call gave %v", err)
				}
			})
		}
	}
	// Through copies, because the node may kill the sentry halfway.
	withEach := func(kind string, attack func(fd int)) func(*testing.T, int) {
		return func(t *testing.T, sentry int) {
			for theirs, target := range descriptors(sentry) {
				if fd, err := unix.PidfdGetfd(pidfd, theirs, 0); err == nil {
					if strings.HasPrefix(target, kind) {
						attack(fd)
					}
					unix.Close(fd)
				}
			}
		}
	}
	const ext4Resize = 0x40086610
	const briefly = 200 * time.Millisecond
	for name, attack := range map[string]func(*testing.T, int){
		"socket":         forbidden(unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_STREAM, 0),
		"execve":         forbidden(unix.SYS_EXECVE, "/none", 0, 0),
		"mount":          forbidden(unix.SYS_MOUNT, "none", "/none", "ext4", 0, 0),
		"open by handle": forbidden(unix.SYS_OPEN_BY_HANDLE_AT, 0, 0, 0),
		"block device":   forbidden(unix.SYS_MKNODAT, 0, "disk", unix.S_IFBLK|0o600, int(unix.Mkdev(7, 0))),
		"ext4's ioctls":  forbidden(unix.SYS_IOCTL, 0, ext4Resize, 0),
		"noise on every socket": withEach("socket:", func(fd int) {
			unix.Sendto(fd, []byte(strings.Repeat("\xff{", 8192)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, nil)
		}),
		"memory cut short": withEach("/memfd:", func(fd int) { unix.Ftruncate(fd, 0) }),
		"silence":          func(t *testing.T, sentry int) { rig.Check(t, unix.PidfdSendSignal(pidfd, unix.SIGSTOP, nil, 0)) },
		"silence when frozen": func(t *testing.T, sentry int) {
			a.pause(client.DropNothing)
			unix.PidfdSendSignal(pidfd, unix.SIGSTOP, nil, 0) // This fails if the node was short of RAM, and has ended the sentry.
			a.post("resume?node=node-2", briefly)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a = r.newActor(t, newWord(), "guest")
			a.resume("node-2")
			a.call("/self/")
			a.pause(client.DropAll) // The drop gives the pager absent pages.
			a.resume("node-2")
			sentry := a.sentry()
			var err error
			pidfd, err = unix.PidfdOpen(sentry, 0)
			rig.Check(t, err)
			defer unix.Close(pidfd)
			attack(t, sentry)

			// The node must be waiting for the sentry, if it can be made to, when the actor is deleted.
			a.post("pause", briefly)
			if got := neighbour.call("/count/" + word); got != count {
				t.Errorf("its neighbour counts %s, not %s", got, count)
			}
			rig.Check(t, a.DeleteActor(t.Context(), a.id))
			poll.Eventually(t, func() error {
				if unix.PidfdSendSignal(pidfd, 0, nil, 0) == nil {
					return fmt.Errorf("the sentry of a deleted actor lives")
				}
				return nil
			})
		})
	}
	neighbour.pause(client.DropAll)
	if resp, err := neighbour.try("/count/" + word); err != nil || string(resp.Body) != count || resp.Number("Torpor-Rollbacks") != 0 {
		t.Errorf("afterwards, its neighbour answers %+v, %v", resp, err)
	}
}
