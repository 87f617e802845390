package step

import (
	"cmp"
	"fmt"
	"os"
	"os/user"
	"strconv"
)

// addAccount adds a user who has a home, no password, and the right to sudo, unless there is one of that name.
// It writes the files itself, since images differ in which tools they have for that.
func addAccount(name string) error {
	if _, err := lookUp(name); err == nil {
		return nil
	}
	id := 1000
	for isTaken(strconv.Itoa(id)) {
		id++
	}
	home := "/home/" + name
	lines := map[string]string{
		"/etc/passwd":            fmt.Sprintf("%s:*:%d:%[2]d::%s:/bin/bash", name, id, home),
		"/etc/group":             fmt.Sprintf("%s:x:%d:", name, id),
		"/etc/sudoers.d/" + name: name + " ALL=(ALL:ALL) NOPASSWD: ALL",
	}
	if err := cmp.Or(makeFolders("/etc/sudoers.d", nil), makeFolders(home, nil), os.Chown(home, id, id)); err != nil {
		return err
	}
	for file, line := range lines {
		text, err := os.ReadFile(file)
		if err != nil && !os.IsNotExist(err) {
			return err
		}
		if len(text) > 0 && text[len(text)-1] != '\n' {
			text = append(text, '\n')
		}
		if err := os.WriteFile(file, fmt.Appendln(text, line), 0o644); err != nil {
			return err
		}
	}
	return nil
}

func isTaken(id string) bool {
	_, noUser := user.LookupId(id)
	_, noGroup := user.LookupGroupId(id)
	return noUser == nil || noGroup == nil
}
