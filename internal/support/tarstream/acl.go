package tarstream

import (
	"archive/tar"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
)

// The tags of an ACL's entries, as Linux numbers them.
const (
	aclOwner      = 0x01
	aclUser       = 0x02
	aclOwnerGroup = 0x04
	aclGroup      = 0x08
	aclMask       = 0x10
	aclOther      = 0x20
)

type aclEntry struct {
	tag    uint16
	rights int64
}

// CheckACLs refuses an entry whose ACL, or default ACL, denies anything that its mode allows. A sandbox enforces only the mode.
func CheckACLs(h *tar.Header) error {
	for _, kind := range []string{"access", "default"} {
		if deniesMore(binaryACL(h.PAXRecords[XattrPrefix+"system.posix_acl_"+kind]), h.Mode) ||
			deniesMore(textACL(h.PAXRecords["SCHILY.acl."+kind]), h.Mode) {
			return actor.Errorf(actor.BadRequest, "%.200q has an ACL that denies more than its mode does, and a sandbox enforces only "+
				"the mode: remove the ACL with `setfacl -b`, and protect the file by its owner, group and mode", Clean(h.Name))
		}
	}
	return nil
}

func deniesMore(acl []aclEntry, mode int64) bool {
	owner := mode >> 6 & 7
	group := mode >> 3 & 7
	other := mode & 7
	mask := int64(7)
	if i := slices.IndexFunc(acl, func(e aclEntry) bool { return e.tag == aclMask }); i >= 0 {
		mask = acl[i].rights
	}
	return slices.ContainsFunc(acl, func(e aclEntry) bool {
		switch e.tag {
		case aclOwner:
			return owner&^e.rights != 0
		case aclUser: // The user may be in the file's group, or not.
			return (group|other)&^(e.rights&mask) != 0
		case aclOwnerGroup:
			return group&^(e.rights&mask) != 0
		case aclGroup: // A member who is also in the file's group gets that group's rights too.
			return other&^(e.rights&mask) != 0
		case aclOther:
			return other&^e.rights != 0
		}
		return false
	})
}

// binaryACL reads an attribute: a version of 4 bytes, and then entries of a tag (2), rights (2) and an id (4), little-endian.
func binaryACL(value string) (acl []aclEntry) {
	for entry := range slices.Chunk([]byte(value[min(4, len(value)):]), 8) {
		if len(entry) == 8 {
			acl = append(acl, aclEntry{binary.LittleEndian.Uint16(entry), int64(binary.LittleEndian.Uint16(entry[2:]))})
		}
	}
	return acl
}

// textACL reads what `tar --acls` writes: entries such as user:alice:r--, with commas or line ends between them.
func textACL(text string) (acl []aclEntry) {
	for entry := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' || r == '\n' }) {
		entry, _, _ = strings.Cut(entry, "#")
		fields := strings.Split(strings.TrimSpace(entry), ":")
		if len(fields) < 2 || fields[0] == "" {
			continue
		}
		named := len(fields) > 2 && fields[1] != ""
		e := aclEntry{tag: map[byte]uint16{'u': aclOwner, 'g': aclOwnerGroup, 'm': aclMask, 'o': aclOther}[fields[0][0]]}
		if named {
			e.tag = map[uint16]uint16{aclOwner: aclUser, aclOwnerGroup: aclGroup}[e.tag]
		}
		for bit, letter := range "xwr" {
			if strings.ContainsRune(fields[min(2, len(fields)-1)], letter) {
				e.rights |= 1 << bit
			}
		}
		acl = append(acl, e)
	}
	return acl
}
