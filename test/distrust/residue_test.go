package distrust

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// withinReach shows look all the bytes that a sentry could get at if it were taken over, and more:
// its own memory, its files in RAM, and every block of its disk, free ones too.
func withinReach(t *testing.T, sentry int, look func(place string, data []byte)) {
	for fd, target := range descriptors(sentry) {
		if strings.HasPrefix(target, "/memfd:") {
			eachExtent(proc(sentry, "fd", fd), func(data []byte) { look("RAM", data) })
		}
	}

	memory, err := os.Open(proc(sentry, "mem"))
	rig.Check(t, err)
	defer memory.Close()
	maps, err := os.ReadFile(proc(sentry, "maps"))
	rig.Check(t, err)
	buf := make([]byte, diskSize)
	for line := range strings.Lines(string(maps)) {
		var from, to int64
		if f := strings.Fields(line); f[1] == "rw-p" {
			fmt.Sscanf(f[0], "%x-%x", &from, &to)
			n, _ := memory.ReadAt(buf[:min(to-from, diskSize)], from) // The range may have been unmapped since.
			look("heap", buf[:n])
		}
	}

	root, err := os.Open(proc(sentry, "fd", rootOf(t, sentry, false))) // While this is open, no other actor gets the device.
	rig.Check(t, err)
	defer root.Close()
	var st unix.Stat_t
	rig.Check(t, unix.Fstat(int(root.Fd()), &st))
	rig.Check(t, unix.Syncfs(int(root.Fd())))
	device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(st.Dev), unix.Minor(st.Dev)))
	rig.Check(t, err)
	// Past the device's cache, which does not see what is written to files.
	disk, err := os.OpenFile("/dev/"+filepath.Base(device), os.O_RDONLY|unix.O_DIRECT, 0)
	rig.Check(t, err)
	defer disk.Close()
	_, err = disk.ReadAt(buf, 0)
	rig.Check(t, err)
	look("disk", buf)
}

// eachExtent reads a file without its holes.
func eachExtent(path string, look func([]byte)) {
	f, err := os.Open(path)
	if err != nil {
		return // It is gone.
	}
	defer f.Close()
	for end := int64(0); ; {
		start, err := f.Seek(end, unix.SEEK_DATA)
		if err != nil {
			return
		}
		if end, err = f.Seek(start, unix.SEEK_HOLE); err != nil {
			return
		}
		part := make([]byte, end-start)
		n, _ := f.ReadAt(part, start)
		look(part[:n])
	}
}

// placesOf returns where the actor has a word within reach.
func (a *actor) placesOf(word string) (places []string) {
	withinReach(a.t, a.sentry(), func(place string, data []byte) {
		if !slices.Contains(places, place) && bytes.Contains(data, []byte(word)) {
			places = append(places, place)
		}
	})
	return places
}

func TestNothingIsLeftForTheNextActor(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		word := newWord()
		first := r.newActor(t, "first", "guest")
		first.resume("node-1")
		first.call("/plant/" + word)
		if places := first.placesOf(word); !slices.Contains(places, "RAM") || !slices.Contains(places, "disk") {
			t.Fatalf("the search is blind: the word's owner has it only in %q", places)
		}
		// A wake from the store puts the word through every cache and buffer on the way in, too.
		first.pause(client.DropAll)
		first.resume("node-1")
		if first.call("/count/"+word) == "0" {
			t.Fatal("the word did not survive a sleep")
		}
		first.pause(client.DropMemory)

		search := func(a *actor) {
			a.resume("node-1")
			a.call("/take/")
			if places := a.placesOf(word); places != nil {
				t.Errorf("%s has another actor's bytes in %q", a.id, places)
			}
			for _, drop := range []client.Drop{client.DropMemory, client.DropAll} {
				a.pause(drop)
				if places := a.placesOf(word); places != nil {
					t.Errorf("after a sleep with drop=%s, %s has another actor's bytes in %q", drop, a.id, places)
				}
			}
			rig.Check(t, a.DeleteActor(t.Context(), a.id))
		}
		search(r.newActor(t, "next", "guest"))

		// A parked actor keeps its sandbox and its loop device. This gives them up.
		first.pause(client.DropAll)
		search(r.newActor(t, "later", "guest"))

		// This leaves the deleted actor both frozen in RAM, and in the disk cache.
		first.resume("node-1")
		first.pause(client.DropNothing)
		rig.Check(t, first.DeleteActor(t.Context(), first.id))
		search(r.newActor(t, first.id, "guest"))
	})
}
