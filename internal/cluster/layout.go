package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/torpor-dev/torpor/internal/store/seaweed"
)

const (
	registryMembers = 3
	minStores       = 4 // three copies, with one server down
	maxNodes        = 100
)

// layout is what a cluster keeps from one run to the next. Members know each other by address, so addresses must last.
type layout struct {
	// Served is set once the cluster has served. Until then it has no data, and any flag can be mended.
	Served bool   `json:"served"`
	Nodes  int    `json:"nodes"`
	Stores int    `json:"stores"`
	Store  string `json:"store,omitempty"`
	// Subnet is set if each process has a network namespace.
	Subnet subnet `json:"subnet,omitzero"`
	// Ports has each process's first internal port, and Routers each node's front door.
	Ports   map[string]int    `json:"ports"`
	Routers map[string]int    `json:"routers"`
	Flags   map[string]string `json:"flags"`
}

func layoutPath(dir string) string { return filepath.Join(dir, "layout.json") }

// readLayout returns the zero layout for a new cluster.
func readLayout(dir string) (layout, error) {
	l := layout{Ports: map[string]int{}, Routers: map[string]int{}}
	if err := readJSON(layoutPath(dir), &l); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return l, err
	}
	return l, nil
}

// LastFlags returns the Config.Flags of the last run in dir that served.
func LastFlags(dir string) (map[string]string, error) {
	l, err := readLayout(dir)
	return l.Flags, err
}

// Processes describes the processes of the cluster in dir, nodes first, whether or not it is up.
// They have no pids. It returns none if dir has never held a cluster.
func Processes(dir string) ([]Process, error) {
	l, err := readLayout(dir)
	return l.processes(Config{Dir: dir}), err
}

// reshape takes cfg's shape, unless that would leave the cluster's data behind.
func (l *layout) reshape(cfg Config) error {
	const remedy = "leave the flag out, or choose another --dir"
	switch {
	case !l.Served:
		l.Stores = 0
	case (l.Nodes == 1) != (cfg.Nodes == 1):
		return fmt.Errorf("%s was made with --nodes %d, and one node keeps its data in another form than several: %s", cfg.Dir, l.Nodes, remedy)
	case l.Store != cfg.Store:
		return fmt.Errorf("%s was made with --store=%q, which holds its checkpoints: %s", cfg.Dir, l.Store, remedy)
	case l.Nodes > 1 && l.Subnet.IsValid() != cfg.Netns:
		return fmt.Errorf("%s was made with --netns=%t, which decided its members' addresses: %s", cfg.Dir, !cfg.Netns, remedy)
	}
	l.Nodes, l.Store = cfg.Nodes, cfg.Store
	if l.Nodes > 1 && l.Store == "" {
		l.Stores = max(l.Stores, minStores, l.Nodes) // a server may hold packs, so none is dropped
	}
	if !cfg.Netns {
		l.Subnet = subnet{}
	}
	return nil
}

// member is a process's place in the layout.
type member struct {
	role string
	n    int // from 1
}

func (m member) name() string { return fmt.Sprintf("%s-%d", m.role, m.n) }

// ports returns how many consecutive internal ports m uses.
func (m member) ports() int {
	return map[string]int{RoleNode: 1, RoleRegistry: 2, RoleStore: seaweed.Ports}[m.role]
}

func (l layout) members() (all []member) {
	add := func(role string, count int) {
		for n := range count {
			all = append(all, member{role, n + 1})
		}
	}
	add(RoleNode, l.Nodes)
	if l.Nodes > 1 {
		add(RoleRegistry, registryMembers)
	}
	add(RoleStore, l.Stores)
	return all
}

func (l layout) host(m member) string {
	if l.Subnet.IsValid() {
		return l.Subnet.addr(m).String()
	}
	return loopback
}

func (l layout) addr(m member, port int) string {
	return net.JoinHostPort(l.host(m), strconv.Itoa(port))
}

// processes describes the cluster's processes, with no pids yet.
func (l layout) processes(cfg Config) (all []Process) {
	var founders, registry []string
	for _, m := range l.members() {
		if m.role == RoleRegistry {
			addr := l.addr(m, l.Ports[m.name()])
			founders, registry = append(founders, m.name()+"="+addr), append(registry, addr)
		}
	}
	for _, m := range l.members() {
		port := l.Ports[m.name()]
		p := Process{Name: m.name(), Role: m.role, Dir: filepath.Join(cfg.Dir, m.name()), Addr: l.addr(m, port)}
		p.Argv = []string{cfg.Program, m.role, "--name", p.Name, "--dir", p.Dir, "--secret-file", SecretPath(cfg.Dir), "--cluster-dir", cfg.Dir}
		add := func(args ...string) { p.Argv = append(p.Argv, args...) }
		if l.Subnet.IsValid() {
			p.Netns = l.Subnet.namespace(m)
			add("--netns", p.Netns)
		}
		if m.role == RoleRegistry {
			add("--members", strings.Join(founders, ","))
		} else {
			add("--host", l.host(m), "--port", strconv.Itoa(port), "--machine", fmt.Sprint("machine-", m.n))
			if len(registry) > 0 {
				add("--join", strings.Join(registry, ","))
			}
		}
		if m.role == RoleNode {
			listen := l.addr(m, l.Routers[p.Name])
			p.Router = "http://" + listen
			add("--listen", listen)
			if l.Store != "" {
				add("--store", l.Store)
			}
			if add(cfg.NodeArgs...); p.certificate() != "" {
				p.Router = "https://" + listen
			}
		}
		all = append(all, p)
	}
	return all
}
