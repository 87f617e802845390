package tree

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

const tempPrefix = ".copy-"

// tempName returns a name for entries that are not whole yet.
func tempName() string { return fmt.Sprintf("%s%d-%s", tempPrefix, os.Getpid(), rand.Text()) }

// removeStrays removes from a folder what copies have left there that were killed. A failure is no reason to give this copy up.
func removeStrays(root *os.Root, folder string) {
	f, err := root.Open(folder)
	if err != nil {
		return
	}
	defer f.Close()
	for err == nil {
		var names []string
		names, err = f.Readdirnames(1024)
		for _, name := range names {
			if isStray(name) {
				_ = root.Remove(filepath.Join(folder, name))
			}
		}
	}
}

func isStray(name string) bool {
	rest, ok := strings.CutPrefix(name, tempPrefix)
	pid, random, _ := strings.Cut(rest, "-")
	if !ok || strings.Trim(pid, "0123456789") != "" || len(random) != len(rand.Text()) {
		return false
	}
	command, _ := os.ReadFile("/proc/" + pid + "/cmdline") // A process that has gone has none.
	return !bytes.Contains(command, []byte("\x00unpack\x00"))
}
