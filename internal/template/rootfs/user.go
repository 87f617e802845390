package rootfs

import (
	"strconv"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
)

// numericUser turns an image's USER[:GROUP], in names or numbers, into UID:GID.
func numericUser(user, passwd, groups string) (string, error) {
	uid, group, _ := strings.Cut(user, ":")
	gid := "0"
	if row := findRow(passwd, uid); row != nil {
		uid, gid = row[2], row[3]
	}
	if row := findRow(groups, group); row != nil {
		gid = row[2]
	} else if group != "" {
		gid = group
	}
	if !isID(uid) || !isID(gid) {
		return "", actor.Errorf(actor.BadRequest,
			"the image runs as %q, whom its /etc/passwd and /etc/group do not name: build it with a numeric USER", user)
	}
	return uid + ":" + gid, nil
}

// findRow looks in /etc/passwd or /etc/group for a name or a number.
func findRow(table, key string) []string {
	for line := range strings.Lines(table) {
		row := strings.Split(strings.TrimSpace(line), ":")
		if len(row) >= 4 && key != "" && (row[0] == key || row[2] == key) {
			return row
		}
	}
	return nil
}

func isID(s string) bool {
	_, err := strconv.ParseUint(s, 10, 32)
	return err == nil
}
