package agent

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// account is the user that a call is for.
type account struct {
	user     *user.User
	uid, gid int
	// workdir is where relative paths start.
	workdir string
	// isTemplates is set for the user whom the template's own command runs as.
	isTemplates bool
	// onlyGroup keeps the user's other groups from its commands.
	onlyGroup bool
}

// accountOf returns the user that a call is for. If neither the call nor /init names one, that is the template's user,
// or else the one called "user", or else root. It reads /etc/passwd each time, since commands add users.
func (a *Agent) accountOf(c *call) (account, error) {
	defaults := a.currentDefaults()
	basic, _, _ := c.r.BasicAuth()
	name := cmp.Or(c.r.Header.Get(protocol.HeaderUser), basic, c.r.URL.Query().Get("username"), defaults.User)
	u, err := user.Lookup(cmp.Or(name, "user"))
	switch {
	case name == "" && a.templateUser != "":
		u = userOf(a.templateUser)
	case err != nil && (name == "" || name == "root"):
		u = userOf("0:0")
	case err != nil:
		return account{}, protocol.Errorf(protocol.Unauthenticated, "the guest has no user %.60q", name)
	}
	acc := newAccount(u)
	acc.isTemplates = strings.HasPrefix(cmp.Or(a.templateUser, "0:0"), u.Uid+":")
	acc.onlyGroup = name == "" && strings.HasSuffix(a.templateUser, protocol.OnlyGroup)
	if workdir := cmp.Or(defaults.Workdir, a.templateWorkdir); workdir != "" {
		acc.workdir = acc.resolve(workdir)
	}
	return acc, nil
}

// userOf returns the user for a UID:GID, which /etc/passwd need not know.
func userOf(ids string) *user.User {
	uid, gid, _ := strings.Cut(strings.TrimSuffix(ids, protocol.OnlyGroup), ":")
	u, err := user.LookupId(uid)
	if err != nil {
		return &user.User{Uid: uid, Gid: gid, Username: uid, HomeDir: "/"}
	}
	own := *u // It is copied, because package user may share what it returns.
	own.Gid = gid
	return &own
}

func newAccount(u *user.User) account {
	acc := account{user: u, workdir: u.HomeDir}
	acc.uid, _ = strconv.Atoi(u.Uid)
	acc.gid, _ = strconv.Atoi(u.Gid)
	if _, err := os.Stat(acc.workdir); err != nil {
		acc.workdir = "/"
	}
	return acc
}

func (acc account) credential() *syscall.Credential {
	cred := &syscall.Credential{Uid: uint32(acc.uid), Gid: uint32(acc.gid), NoSetGroups: os.Getuid() != 0}
	if acc.onlyGroup {
		return cred
	}
	groups, _ := acc.user.GroupIds() // Without /etc/group there are none.
	for _, group := range groups {
		if gid, err := strconv.ParseUint(group, 10, 32); err == nil {
			cred.Groups = append(cred.Groups, uint32(gid))
		}
	}
	return cred
}

// resolve makes a path absolute, and expands a leading ~.
func (acc account) resolve(path string) string {
	switch {
	case path == "~" || strings.HasPrefix(path, "~/"):
		path = acc.user.HomeDir + path[1:]
	case !filepath.IsAbs(path):
		path = acc.workdir + "/" + path
	}
	// After a symlink, .. means the parent of where that leads.
	resolved := "/"
	for name := range strings.SplitSeq(path, "/") {
		if name == ".." {
			resolved = followIfLink(resolved)
		}
		resolved = filepath.Join(resolved, name)
	}
	return resolved
}

// followIfLink returns where path leads, if it is a symlink that leads somewhere. Otherwise it returns path.
func followIfLink(path string) string {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSymlink {
		if target, err := filepath.EvalSymlinks(path); err == nil {
			return target
		}
	}
	return path
}

// locate returns who a call is for, and what path means to them.
func (a *Agent) locate(c *call, path string) (account, string, error) {
	acc, err := a.accountOf(c)
	if err != nil {
		return acc, "", err
	}
	return acc, acc.resolve(path), nil
}

// makeFolders is os.MkdirAll, and gives the account those that it makes.
func (acc account) makeFolders(path string) error {
	info, err := os.Stat(path)
	if err == nil && !info.IsDir() {
		return protocol.Errorf(protocol.InvalidArgument, "%s is not a folder", path)
	}
	if err == nil || path == "/" {
		return err
	}
	if err := acc.makeFolders(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o755); errors.Is(err, fs.ErrExist) {
		_, err = os.Stat(path) // Another call has just made it, or it is a link to nothing.
		return err
	} else if err != nil {
		return err
	}
	return os.Chown(path, acc.uid, acc.gid)
}
