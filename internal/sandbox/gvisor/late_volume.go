package gvisor

import (
	"context"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// restoreBesideMountLocked has the sentry decode its state while the volume is being mounted, since each takes about as long.
// The volume's folders follow on a socket of their own. The other end is patch 0010-node.
//
// Preconditions: s.mu is held, and s.takesLateVolume is set.
func (s *Sandbox) restoreBesideMountLocked(ctx context.Context, o Options, args guestArgs, state *os.File) error {
	if err := s.limitHostLocked(args); err != nil {
		return fmt.Errorf("restore the sandbox: %w", err)
	}
	ours, theirs, err := socketPair(unix.SOCK_STREAM)
	if err != nil {
		return err
	}
	defer closeAll(ours, theirs)
	args.LateVolume = true
	if err := s.sentry.sendRequest("Restore", args, []*os.File{theirs, state}); err != nil {
		return s.classifyRestoreError(s.explainCallError(err))
	}
	if err := s.sendVolumeLocked(o, ours); err != nil {
		return fmt.Errorf("restore the sandbox: %w", err)
	}

	defer s.watchRestore(ctx, o.DiskStalled)()
	defer s.limitSilence()()
	if _, err := s.sentry.receiveReply(nil, 0); err != nil {
		return s.classifyRestoreError(s.explainCallError(err))
	}
	return nil
}

// sendVolumeLocked waits for the volume, and sends its folders, and the template's if there is one.
func (s *Sandbox) sendVolumeLocked(o Options, socket *os.File) error {
	root, unlinked, err := o.Files()
	if err != nil {
		return err
	}
	folders := []*os.File{root, unlinked}
	if template := o.template(); template != nil {
		folders = append(folders, template)
		s.usesTemplate = true
	}
	defer runtime.KeepAlive(folders)
	return unix.Sendmsg(int(socket.Fd()), []byte{0}, rightsOf(folders), nil, 0)
}
