package rootfs

import (
	"slices"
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

// NamesGroup reports whether a USER has the form USER:GROUP.
func NamesGroup(user string) bool {
	_, group, _ := strings.Cut(user, ":")
	return group != ""
}

// otherGroups returns the groups that list an image's USER as a member. As the OCI specification says, a USER that
// names a group gets no others.
func otherGroups(user, passwd, groups string) (ids []uint32) {
	name, group, _ := strings.Cut(user, ":")
	account := findRow(passwd, name)
	if group != "" || account == nil {
		return nil
	}
	for line := range strings.Lines(groups) {
		row := strings.Split(strings.TrimSpace(line), ":")
		if len(row) < 4 || !slices.Contains(strings.Split(row[3], ","), account[0]) {
			continue
		}
		if id, err := strconv.ParseUint(row[2], 10, 32); err == nil {
			ids = append(ids, uint32(id))
		}
	}
	return ids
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
