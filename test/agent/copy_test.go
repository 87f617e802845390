package agent

import (
	"net"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

func TestACopyKeepsFIFOsHardLinksAndExactTimes(t *testing.T) {
	t.Parallel()
	b, dir := newBox(t), t.TempDir()
	local(t, dir, `umask 022; mkdir -p tree/sub back; cd tree; echo a >one; ln one sub/two; mkfifo -m 640 pipe; ln pipe sub/pipe
		ln -s one link; echo b >$'caf\xe9'; touch -h -d '2020-02-02 02:02:02.123456789' * sub/*`)
	const listing = `find . -printf '%p %y %m %n %T@\n' | LC_ALL=C sort | cat -v; [ one -ef sub/two ] && [ pipe -ef sub/pipe ]`
	want := local(t, dir+"/tree", listing)
	succeeds(t, "actor", "cp", dir+"/tree", b.Actor+":")
	rig.Equal(t, "the copy in the actor", b.sh("cd tree; "+listing), want)
	succeeds(t, "actor", "cp", b.Actor+":tree", dir+"/back")
	rig.Equal(t, "the copy back", local(t, dir+"/back/tree", listing), want)

	succeeds(t, "actor", "cp", dir+"/tree", b.Actor+":")
	rig.Equal(t, "the links after a second copy", b.sh(`cd tree; stat -c %h one pipe; ls -A sub`), "2\n2\npipe\ntwo")
}

func TestACopyNamesWhatItLeavesOut(t *testing.T) {
	t.Parallel()
	b, dir := newBox(t), t.TempDir()
	local(t, dir, `mkdir tree; echo kept >tree/z`)
	socket, err := net.Listen("unix", dir+"/tree/socket")
	rig.Check(t, err)
	defer socket.Close()
	if out, status := outcome(t, torpor(t, "actor", "cp", dir+"/tree", b.Actor+":")); status != 1 || !strings.Contains(out, "tree/socket") {
		t.Errorf("a copy into the actor gave the status %d, and said %q", status, out)
	}
	b.sh(`cd tree; python3 -c 'import socket; socket.socket(socket.AF_UNIX).bind("theirs")'; touch private; chmod 0 private`)
	out, status := outcome(t, torpor(t, "actor", "cp", b.Actor+":tree", dir+"/back"))
	if status != 1 || !strings.Contains(out, "tree/theirs") || !strings.Contains(out, `tree/private": permission denied`) {
		t.Errorf("a copy out of the actor gave the status %d, and said %q", status, out)
	}
	rig.Equal(t, "the rest", local(t, dir, `ls back; cat back/z`), "z\nkept")
}

func TestAnUploadThatIsRenamedIntoPlaceStillLooksLikeAWrite(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	b.sh(`mkdir w; echo old | tee w/file /dev/shm/file; sudo chown 5:6 w/file; sudo chmod 4750 w/file`)
	w, err := b.Watch(b.ctx, "w", false)
	rig.Check(t, err)
	defer w.Close()
	for _, path := range []string{"w/file", "/dev/shm/file", "/etc/hosts"} {
		rig.Check(t, b.WriteFile(b.ctx, path, strings.NewReader("127.0.0.1 new")))
		rig.Equal(t, path, b.sh(`sudo cat `+path+` 2>/dev/null`), "127.0.0.1 new")
	}
	rig.Equal(t, "its owner and mode", b.sh(`stat -c '%u:%g %a' w/file; touch w/last`), "5:6 4750")
	var seen []string
	for len(seen) == 0 || !strings.HasSuffix(seen[len(seen)-1], "last") {
		change, err := w.Next()
		rig.Check(t, err)
		seen = append(seen, strings.TrimPrefix(change.Type, "EVENT_TYPE_")+" "+change.Name)
	}
	rig.Equal(t, "the changes", strings.Join(seen, ", "), "WRITE file, CREATE last")
}

func TestASymlinkIsMarkedAndADownloadHasItsType(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	b.sh(`ln -s . loop; echo '<svg/>' | tee plot.svg plain`)
	e, err := b.Stat(b.ctx, "loop")
	rig.Check(t, err)
	if !e.IsSymlink || e.SymlinkTargetType != "FILE_TYPE_DIRECTORY" {
		t.Errorf("the link is %+v", e)
	}
	for name, want := range map[string]string{"plot.svg": "image/svg+xml", "plain": "application/octet-stream"} {
		h := b.raw("GET", "files?path="+name, "").Header
		rig.Equal(t, "the type of "+name, h.Get("Content-Type"), want)
		rig.Equal(t, "a browser only saves it", strings.HasPrefix(h.Get("Content-Disposition"), "attachment"), true)
	}
}
