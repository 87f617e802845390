package step

import (
	"cmp"
	"fmt"
	"os/user"
	"strconv"
	"strings"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// Owner is a user and a group, in numbers.
type Owner struct{ UID, GID int }

// identity is an Op's user, as the files so far define it.
type identity struct {
	// owner is for files. It differs from runner for a number with no group. As in Docker, its files get the group of the same
	// number, and its commands get the group of its account, or else root's.
	owner, runner Owner
	groups        []uint32
	home          string
}

func (who identity) String() string { return fmt.Sprintf("%d:%d", who.runner.UID, who.runner.GID) }

// Home may begin a folder or a destination in an Op. It stands for the home of the Op's user, or of one whose name follows it.
const Home = "~"

// expandHome returns a path that may begin with Home as an absolute one. own is the home that Home alone stands for.
func expandHome(name, own string) (string, error) {
	rest, ok := strings.CutPrefix(name, Home)
	if !ok {
		return name, nil
	}
	user, _, _ := strings.Cut(rest, "/")
	if user == "" {
		return own + rest, nil
	}
	who, err := lookUp(user)
	return who.home + rest[len(user):], err
}

func lookUp(nameAndGroup string) (who identity, _ error) {
	name, group, _ := strings.Cut(strings.TrimSuffix(nameAndGroup, protocol.OnlyGroup), ":")
	if name == "" || name == "root" {
		name = "0" // An image need not have /etc/passwd.
	}
	find := user.Lookup
	uid, isNumber := number(name)
	if isNumber {
		find = user.LookupId
	}
	account, err := find(name)
	switch {
	case err == nil:
		who.runner.UID, _ = number(account.Uid)
		who.runner.GID, _ = number(account.Gid)
		who.home = account.HomeDir
		who.groups = groupsOf(account)
	case isNumber:
		who.runner = Owner{uid, 0}
	default:
		return who, fmt.Errorf("/etc/passwd has no user %q", name)
	}
	who.owner = who.runner
	if isNumber {
		who.owner.GID = uid
	}
	who.home = cmp.Or(who.home, "/")
	if group == "" {
		return who, nil
	}
	gid, isNumber := number(group)
	if !isNumber && group != "root" {
		found, err := user.LookupGroup(group)
		if err != nil {
			return who, fmt.Errorf("/etc/group has no group %q", group)
		}
		gid, _ = number(found.Gid)
	}
	who.owner.GID, who.runner.GID = gid, gid
	who.groups = nil // As the OCI specification says, a user that names a group gets no others.
	return who, nil
}

func groupsOf(account *user.User) (gids []uint32) {
	groups, _ := account.GroupIds() // Without /etc/group there are none.
	for _, group := range groups {
		if gid, ok := number(group); ok {
			gids = append(gids, uint32(gid))
		}
	}
	return gids
}

func number(text string) (int, bool) {
	n, err := strconv.ParseUint(text, 10, 32)
	return int(n), err == nil
}
