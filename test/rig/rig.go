// Package rig is what the system tests share. It starts real clusters with bin/torpor, makes templates
// and actors, checks errors, and waits. It needs root, and `make build`.
//
// A guest in a test must send nothing beyond this machine, and the template "base" allows every public address.
// So every test starts its cluster through this package, which forbids those addresses. See Cluster.OpenEgress.
package rig

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
)

var (
	// Root is the top folder of the repository.
	Root = findRoot()
	// Program is the torpor program that `make build` made.
	Program = filepath.Join(Root, "bin", "torpor")
	// Rootfs is the tar, with python3 and node in it, that `make rootfs` made.
	Rootfs = filepath.Join(Root, "build", "rootfs.tar")
	// PythonRootfs is Rootfs without Node, git and Perl. An import of it takes half the processor time and disk.
	PythonRootfs = filepath.Join(Root, "build", "python.tar")
)

// findRoot looks upwards from the test's folder. It also accepts a folder that holds only
// what was built, because a compiled test can be run on a machine that has no source.
func findRoot() string {
	start, err := os.Getwd()
	if err != nil {
		panic(err)
	}
	for dir := start; dir != "/"; dir = filepath.Dir(dir) {
		for _, mark := range []string{"go.mod", "bin/torpor"} {
			if _, err := os.Stat(filepath.Join(dir, mark)); err == nil {
				return dir
			}
		}
	}
	return "/"
}

var scratch string

// Scratch returns a folder that lasts until the package's tests have ended. It is empty in a package that does not use Main.
func Scratch() string { return scratch }

// Isolate moves a package's tests to a network namespace that has no route out. It must come first in TestMain.
// Nothing that the tests send can then leave the machine, and other packages cannot take their ports or change their addresses.
func Isolate() {
	if err := localcluster.Isolate(); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

// Main is the body of a TestMain. It calls Isolate, makes the scratch folder, calls setUp unless that is nil, and runs the tests.
// Then it stops the shared clusters, removes the folder, and exits.
func Main(m *testing.M, setUp func() error) {
	Isolate()
	var err error
	scratch, err = os.MkdirTemp("", "torpor-test-")
	if err == nil && setUp != nil {
		err = setUp()
	}
	passed := err == nil && m.Run() == 0

	for _, c := range sharedClusters() {
		err = errors.Join(err, c.Stop())
		if !passed {
			fmt.Print(c.Logs())
		}
	}
	err = errors.Join(err, os.RemoveAll(scratch))
	if err != nil {
		fmt.Println(err)
	}
	if err != nil || !passed {
		os.Exit(1)
	}
	os.Exit(0)
}

// TempDir is t.TempDir with a short name, because the length of a socket's path is limited.
func TempDir(t testing.TB) string {
	t.Helper()
	prefix := ""
	if scratch == "" {
		prefix = "torpor-test-"
	}
	dir, err := os.MkdirTemp(scratch, prefix)
	Check(t, err)
	t.Cleanup(func() { Check(t, os.RemoveAll(dir)) })
	return dir
}

var names atomic.Int64

// NewName returns a name that no other call returns. The number is padded, so that names sort in the order of their making.
func NewName(prefix string) string { return fmt.Sprintf("%s-%04d", prefix, names.Add(1)) }
