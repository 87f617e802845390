package roster

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/torpor-dev/torpor/internal/actor"
)

// DefaultPort is the first port of a store server whose address has none.
const DefaultPort = 7440

// JoinFile is the operator's word on which cluster a machine belongs to, and which store servers that cluster has.
// Every other list of servers is on a disk of the cluster, and so may be put back with it. The file is text:
//
//	# A comment.
//	cluster ID
//	store NAME HOST[:PORT]
type JoinFile struct {
	// Cluster is the id that the cluster got when it was founded. It is empty until then.
	Cluster string
	// Servers have only a name and an address.
	Servers []actor.StoreServer
}

// Names reports whether the file has a store server of that name.
func (f JoinFile) Names(name string) bool { return hasName(f.Servers, name) }

func hasName(servers []actor.StoreServer, name string) bool {
	return slices.ContainsFunc(servers, func(s actor.StoreServer) bool { return s.Name == name })
}

// ReadJoinFile reads the file at path. The error may be fs.ErrNotExist.
func ReadJoinFile(path string) (JoinFile, error) {
	lines, err := readLines(path)
	if err != nil {
		return JoinFile{}, err
	}
	var f JoinFile
	for i, line := range lines {
		if err := f.add(line); err != nil {
			return JoinFile{}, fmt.Errorf("the join file %s, line %d: %w", path, i+1, err)
		}
	}
	return f, nil
}

func readLines(path string) ([]string, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the join file: %w", err)
	}
	if !utf8.Valid(data) {
		return nil, fmt.Errorf("the join file %s is not UTF-8: save it in that encoding", path)
	}
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n", "\u0085", "\n", "\u2028", "\n", "\u2029", "\n").Replace(string(data))
	return slices.Collect(strings.Lines(strings.TrimPrefix(text, "\ufeff"))), nil
}

// add takes in one line. Its errors do not quote the line, because a secret's file may have been given by mistake.
func (f *JoinFile) add(line string) error {
	line, _, _ = strings.Cut(line, "#")
	words := strings.Fields(line)
	switch {
	case len(words) == 0:
	case strings.ContainsFunc(strings.Join(words, ""), func(r rune) bool { return !unicode.IsGraphic(r) }):
		return errors.New("it has a character that cannot be seen: type the line again")
	case len(words) == 2 && words[0] == "cluster":
		if f.Cluster != "" {
			return errors.New("it names a second cluster")
		}
		f.Cluster = words[1]
	case len(words) == 3 && words[0] == "store":
		if f.Names(words[1]) {
			return fmt.Errorf("it names the store server %s a second time", words[1])
		}
		addr, err := serverAddress(words[2])
		if err != nil {
			return err
		}
		f.Servers = append(f.Servers, actor.StoreServer{Name: words[1], Addr: addr})
	default:
		return errors.New(`write "store NAME HOST[:PORT]" or "cluster ID"`)
	}
	return nil
}

// hostName matches a name whose last label is no number, so that it cannot be a mistyped IP address.
var hostName = regexp.MustCompile(`^(\w([\w-]{0,61}\w)?\.)*(\d+-*)*[A-Za-z_]([\w-]{0,61}\w)?\.?$`)

// serverAddress returns HOST:PORT for a word that is HOST[:PORT].
// It takes 0.0.0.0, which leads to this machine: `torpor cluster init` writes that for a server that has it as its --host.
func serverAddress(word string) (string, error) {
	host, port, err := net.SplitHostPort(word)
	if err != nil {
		host, port = word, strconv.Itoa(DefaultPort)
		if strings.HasPrefix(word, "[") && strings.HasSuffix(word, "]") {
			host = word[1 : len(word)-1]
		}
	}
	ip, err := netip.ParseAddr(host)
	switch {
	case strings.Contains(word, "/"):
		return "", errors.New("write its address as HOST[:PORT], with no scheme, path or mask")
	case err != nil && (!hostName.MatchString(host) || len(host) > 254):
		return "", errors.New("its host is neither a name nor an IP address")
	case err == nil && (ip.IsMulticast() || ip.Unmap() == netip.AddrFrom4([4]byte{255, 255, 255, 255})):
		return "", errors.New("its address is not that of one machine")
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return "", errors.New("its port is not a number from 1 to 65535")
	}
	return net.JoinHostPort(host, port), nil
}

// AmendJoinFile puts the id and the servers of change in the file at path, which it makes if need be, and returns once that is synced.
// It replaces the lines of those servers, and keeps all the others.
func AmendJoinFile(path string, change JoinFile) error {
	lines, err := readLines(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var text []byte
	for _, line := range lines {
		var has JoinFile
		_ = has.add(line) // A line that makes no sense is kept, for ReadJoinFile to report.
		replaced := has.Cluster != "" && change.Cluster != "" || len(has.Servers) > 0 && change.Names(has.Servers[0].Name)
		if !replaced {
			text = fmt.Appendln(text, strings.TrimRight(line, "\r\n"))
		}
	}
	for _, s := range change.Servers {
		text = fmt.Appendln(text, "store", s.Name, s.Addr)
	}
	if change.Cluster != "" {
		text = fmt.Appendln(text, "cluster", change.Cluster)
	}
	if err := replace(path, text); err != nil {
		return fmt.Errorf("write the join file: %w", err)
	}
	return nil
}
