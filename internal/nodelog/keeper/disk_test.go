package keeper

import (
	"bytes"
	"maps"
	"os"
	"testing"

	"github.com/torpor-dev/torpor/internal/nodelog/wire"
)

var name = wire.Name{Node: "node", ID: "id"}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func adding(text string) []record { return []record{{name: name, data: []byte(text)}} }

// written returns a disk whose log has "abcd". One file has an older generation. The other has the blocks "ab", "c" and "d".
func written(t *testing.T) *disk {
	d := &disk{dir: t.TempDir()}
	t.Cleanup(d.close)
	must(t, d.replace(adding("a")))
	must(t, d.replace(adding("ab")))
	must(t, d.append(adding("c")))
	must(t, d.append(adding("d")))
	return d
}

func spoil(d *disk, offset int64) error {
	_, err := d.files[d.current].WriteAt([]byte{0xff}, offset)
	return err
}

func TestATornWriteIsDroppedAndDamageForgetsAll(t *testing.T) {
	t.Parallel()
	for fault, c := range map[string]struct {
		strike func(*disk) error
		want   string // want is empty if the keeper must not know the log.
	}{
		"none":               {func(*disk) error { return nil }, "abcd"},
		"a torn block":       {func(d *disk) error { return spoil(d, d.offset-1) }, "abc"},
		"a damaged block":    {func(d *disk) error { return spoil(d, d.offset-blockSize(adding("d"))-1) }, ""},
		"a damaged length":   {func(d *disk) error { return spoil(d, blockSize(adding("ab"))+headerSize-1) }, ""},
		"a damaged snapshot": {func(d *disk) error { return spoil(d, 0) }, ""},
		"a lost file":        {func(d *disk) error { return os.Remove(d.path(d.current)) }, ""},
		"a short file":       {func(d *disk) error { return d.files[d.current].Truncate(blockSize(adding("ab"))) }, ""},
		"a torn snapshot": {func(d *disk) error {
			if err := d.replace(adding("abcde")); err != nil {
				return err
			}
			return spoil(d, d.offset-1)
		}, "abcd"},
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			d := written(t)
			must(t, c.strike(d))
			d = &disk{dir: d.dir}
			defer d.close()
			logs, err := d.load()
			if got, known := logs[name]; string(got) != c.want || known != (c.want != "") || known != (err == nil) {
				t.Fatalf("found %q: %v", logs, err)
			}
			// What the fault has left in the files does no harm later.
			must(t, d.replace(adding("xy")))
			if logs, err := (&disk{dir: d.dir}).load(); string(logs[name]) != "xy" {
				t.Errorf("after the next start, found %q: %v", logs, err)
			}
		})
	}
}

func TestFilesGrowWithTheLogsAndShrinkOnceThoseAreFreed(t *testing.T) {
	t.Parallel()
	d := written(t)
	for _, size := range []int{minFileSize, 1} {
		want := map[wire.Name][]byte{name: bytes.Repeat([]byte{1}, size)}
		must(t, d.replace([]record{{name: name, data: want[name]}, {name: wire.Name{ID: "freed"}}}))
		must(t, d.append([]record{{name: wire.Name{ID: "freed"}, freed: true}}))
		again := &disk{dir: d.dir}
		logs, err := again.load()
		must(t, err)
		if !maps.EqualFunc(logs, want, bytes.Equal) || again.size < int64(slack*size) || again.size > int64(slack*size+minFileSize) {
			t.Errorf("with a log of %d bytes, files of %d have %d logs", size, again.size, len(logs))
		}
	}
}
