package model

import (
	"archive/tar"
	"bytes"
	"crypto/rand"
	_ "embed"
	"io"
)

// These are the two guests. They serve the same requests, and give the same answers.
var (
	//go:embed guest.py
	Python []byte
	//go:embed guest.js
	Node []byte
)

// TarEntry returns a guest's script as the start of a tar stream, which a root file system can continue.
func TarEntry(name string, script []byte) io.Reader { return tarEntry(name, 0o644, script) }

// TarProgram is TarEntry for a file that can be run.
func TarProgram(name string, program []byte) io.Reader { return tarEntry(name, 0o755, program) }

func tarEntry(name string, mode int64, content []byte) io.Reader {
	var b bytes.Buffer // Writes to a buffer cannot fail.
	w := tar.NewWriter(&b)
	w.WriteHeader(&tar.Header{Name: name, Mode: mode, Size: int64(len(content))})
	w.Write(content)
	w.Flush()
	return &b
}

// Shape is how much a guest holds, and how much of it each request uses.
type Shape struct {
	// Memory is the bytes that the guest holds in RAM. Each request reads Read of them, and rewrites Rewrite.
	Memory, Read, Rewrite int64
	// Run is the length of the stretches in which memory is read and rewritten.
	Run int64
	// Objects is set for the Node guest, whose random bytes are three quarters of its heap.
	Objects bool
	// CollectEvery, if not zero, has the Node guest collect its whole heap at the end of its fill, and in one of so many requests.
	// Left to itself, V8 collects at limits that follow from a race in its first second, so that no two runs are alike.
	CollectEvery int
	// Varied spreads the Python guest's memory over several processes. Each request then starts one of Tools,
	// and uses none of the memory that the last one used.
	Varied bool
	// Compressible makes the data compress about as well as a real workspace's. Otherwise it is random.
	Compressible bool

	// The guest has Files files of FileBytes each. Each request reads ReadFiles of them, and rewrites EditFiles.
	Files, ReadFiles, EditFiles int
	FileBytes                   int
}

// Full is an actor of real size.
var Full = Shape{
	Memory: 400 << 20, Read: 20 << 20, Rewrite: 4 << 20, Run: 64 << 10,
	Files: 20_000, ReadFiles: 50, EditFiles: 2, FileBytes: 1<<30/20_000 + 1,
}

// Small is what a packed actor has of its own. It reads a tenth and rewrites a fiftieth.
var Small = Shape{
	Memory: 16 << 20, Read: 26 * 64 << 10, Rewrite: 5 * 64 << 10, Run: 64 << 10,
	Files: 313, ReadFiles: 31, EditFiles: 6, FileBytes: Full.FileBytes,
}

// Scaled multiplies what the guest holds. A request uses as much as before,
// or as much as there is.
func (s Shape) Scaled(by float64) Shape {
	s.Memory = max(int64(float64(s.Memory)*by), s.Read+s.Rewrite)
	s.Files = max(int(float64(s.Files)*by), s.ReadFiles+s.EditFiles)
	return s
}

// collectEvery has a Node guest collect its whole heap now and then, as a long-lived program does.
const collectEvery = 5

// InNode returns the shape for the Node guest.
func (s Shape) InNode() Shape {
	s.Objects = true
	s.CollectEvery = collectEvery
	return s
}

// Size is the bytes that the guest holds.
func (s Shape) Size() int64 { return s.Memory + int64(s.Files*s.FileBytes) }

// Changed is the bytes that one request rewrites.
func (s Shape) Changed() int64 { return s.Rewrite + int64(s.EditFiles*s.FileBytes) }

// Touched is the bytes that one request reads or rewrites.
func (s Shape) Touched() int64 { return s.Changed() + s.Read + int64(s.ReadFiles*s.FileBytes) }

// Layout is the body of POST /fill, which makes a guest's data, and of POST /audit.
type Layout struct {
	Seed      string `json:"seed"`
	Runs      int    `json:"runs"`
	RunBytes  int    `json:"run_bytes"`
	Files     int    `json:"files"`
	FileBytes int    `json:"file_bytes"`
	// Helpers is the number of further processes, each of which holds as many of the runs as the first.
	Helpers int `json:"helpers,omitempty"`
	// Collect ends the fill with a full collection of the heap.
	Collect bool `json:"collect,omitempty"`
	// Compressible selects the contents that the function compressible makes.
	Compressible bool `json:"compressible,omitempty"`
}

// variedHelpers stands for a language server and a dev server, beside an agent's own process.
const variedHelpers = 2

// newLayout returns a layout with a seed of its own, so no two guests and no two runs share any data.
func newLayout(s Shape) Layout {
	l := Layout{Seed: rand.Text(), Runs: int(s.Memory / s.Run), RunBytes: int(s.Run), Files: s.Files, FileBytes: s.FileBytes}
	if s.Objects {
		l.RunBytes = l.RunBytes / 4 * 3
	}
	l.Collect = s.CollectEvery > 0
	l.Compressible = s.Compressible
	if s.Varied {
		l.Helpers = variedHelpers
	}
	return l
}
