package step

import (
	"cmp"
	"os"
	"slices"
	"strings"
)

const (
	resolverFile = "/etc/resolv.conf"
	hostsFile    = "/etc/hosts"
)

// keepResolver returns the function that undoes whatever would keep later steps, and actors, from looking names up.
// Docker covers both files in every container, so Dockerfiles overwrite them freely.
func keepResolver() (restore func() error) {
	resolver := textOf(resolverFile)
	return func() (err error) {
		if textOf(resolverFile) != resolver {
			err = replaceText(resolverFile, resolver)
		}
		if hosts := textOf(hostsFile); !slices.Contains(strings.Fields(hosts), "localhost") {
			err = cmp.Or(err, replaceText(hostsFile, "127.0.0.1\tlocalhost\n"+hosts))
		}
		return err
	}
}

// textOf returns nothing for what is no regular file.
func textOf(name string) string {
	if info, err := os.Stat(name); err != nil || !info.Mode().IsRegular() {
		return ""
	}
	text, _ := os.ReadFile(name)
	return string(text)
}

func replaceText(name, text string) error {
	return cmp.Or(makeFolders("/etc", nil), os.RemoveAll(name), os.WriteFile(name, []byte(text), 0o644))
}
