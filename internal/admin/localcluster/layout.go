package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

const (
	registryMembers = 3
	minStores       = 4 // Four servers can take three copies while one is down.
	maxNodes        = 100
	maxRouters      = 20
)

// layout is what a cluster keeps from one run to the next. Registry members know each other by address, so addresses must last.
type layout struct {
	// Served is set once the cluster has served. Until then it has no data, and any flag can be mended.
	Served bool `json:"served"`
	Nodes  int  `json:"nodes"`
	Stores int  `json:"stores"`
	// LoneRouters counts the processes that only route.
	LoneRouters int    `json:"lone_routers,omitempty"`
	Store       string `json:"store,omitempty"`
	// Growing is set while the data of what was a single node may not yet be in the members and the store servers.
	Growing bool `json:"growing,omitempty"`
	// Unproven is set while the cluster grows from a node whose registry was old or lost. Every actor then counts a rollback.
	Unproven bool `json:"unproven,omitempty"`
	// Subnet is set if each process has a network namespace.
	Subnet subnet `json:"subnet,omitzero"`
	// Ports has each process's first internal port, and Routers has the port of each HTTP API.
	Ports   map[string]int    `json:"ports"`
	Routers map[string]int    `json:"routers"`
	Flags   map[string]string `json:"flags"` // Flags is the Config.Flags of the last run that served.
}

// joined reports whether the registry and the store are apart from the first node.
func (l layout) joined() bool { return l.Nodes > 1 || l.LoneRouters > 0 }

func (c Config) joined() bool { return c.Nodes > 1 || c.Routers > 0 }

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

// reshape takes the number of nodes, the store and the kind of network from cfg. It refuses a change that would leave the
// cluster's data behind.
func (l *layout) reshape(cfg Config) error {
	const remedy = "leave the flag out, or choose another --dir"
	switch {
	case !l.Served:
		l.Stores = 0
	case l.Nodes == 1 && l.joined() && !cfg.joined():
		return fmt.Errorf("%s was made with --routers, and one node without any keeps its data in another form: %s", cfg.Dir, remedy)
	case l.joined() && !cfg.joined():
		return fmt.Errorf("%s was made with --nodes %d, and one node keeps its data in another form than several: %s", cfg.Dir, l.Nodes, remedy)
	case l.Store != cfg.Store:
		return fmt.Errorf("%s was made with --store=%q, which holds its checkpoints: %s", cfg.Dir, l.Store, remedy)
	case l.joined() && l.Subnet.IsValid() != cfg.Netns:
		return fmt.Errorf("%s was made with --netns=%t, which decided its members' addresses: %s", cfg.Dir, !cfg.Netns, remedy)
	}
	l.Nodes = cfg.Nodes
	l.LoneRouters = cfg.Routers
	l.Store = cfg.Store
	if l.joined() && l.Store == "" {
		l.Stores = max(l.Stores, minStores, l.Nodes) // The number never falls, because any server may hold packs.
	}
	if !cfg.Netns {
		l.Subnet = subnet{}
	}
	return nil
}

// slot identifies one process of the layout, such as store-2.
type slot struct {
	role string
	n    int // n counts from 1 within the role.
}

func (m slot) name() string { return fmt.Sprintf("%s-%d", m.role, m.n) }

// ports returns how many consecutive internal ports m uses.
func (m slot) ports() int {
	return map[string]int{RoleNode: 1, RoleRegistry: 2, RoleStore: seaweed.Ports}[m.role]
}

// slots lists the layout's processes: the nodes, the registry members, the store servers and the routers, in that order.
func (l layout) slots() (all []slot) {
	add := func(role string, count int) {
		for n := range count {
			all = append(all, slot{role, n + 1})
		}
	}
	add(RoleNode, l.Nodes)
	if l.joined() {
		add(RoleRegistry, registryMembers)
	}
	add(RoleStore, l.Stores)
	add(RoleRouter, l.LoneRouters)
	return all
}

func (l layout) host(m slot) string {
	if l.Subnet.IsValid() {
		return l.Subnet.addr(m).String()
	}
	return loopback
}

func (l layout) addr(m slot, port int) string {
	return net.JoinHostPort(l.host(m), strconv.Itoa(port))
}

// processes describes the cluster's processes, with no pids yet.
func (l layout) processes(cfg Config) (all []Process) {
	for _, m := range l.slots() {
		all = append(all, l.process(cfg, m))
	}
	return all
}

// process describes one process, and builds the command that starts it.
func (l layout) process(cfg Config, m slot) Process {
	port := l.Ports[m.name()]
	p := Process{
		Name: m.name(),
		Role: m.role,
		Dir:  filepath.Join(cfg.Dir, m.name()),
		Addr: l.addr(m, port),
	}
	add := func(args ...string) { p.Argv = append(p.Argv, args...) }
	add(cfg.Program, m.role, "--name", p.Name)
	if m.role != RoleRouter {
		add("--dir", p.Dir)
	}
	add("--secret-file", SecretPath(cfg.Dir), "--cluster-dir", cfg.Dir)
	if l.Subnet.IsValid() {
		p.Netns = l.Subnet.namespace(m)
		add("--netns", p.Netns)
	}

	membersFlag, joinFlag := l.registryFlags()
	if m.role == RoleRegistry {
		add("--members", membersFlag)
		return p
	}
	if m.role != RoleRouter { // The node and the store server with the same number count as being on one machine.
		add("--host", l.host(m), "--port", strconv.Itoa(port), "--machine", fmt.Sprint("machine-", m.n))
	}
	if joinFlag != "" {
		add("--join", joinFlag)
	}
	if m.role == RoleStore {
		if cfg.Zones > 0 {
			add("--zone", fmt.Sprint("zone-", 1+(m.n-1)%cfg.Zones))
		}
		return p
	}

	listen := l.addr(m, l.Routers[p.Name])
	add("--listen", listen)
	if l.Subnet.IsValid() {
		add("--tls-ends-elsewhere") // The namespaces' bridge does not leave this machine.
	}
	if l.Store != "" {
		add("--store", l.Store)
	}
	switch {
	case m.role == RoleRouter:
		p.Addr = listen
		add(cfg.RouterArgs...)
	case l.Nodes > 1:
		add("--local-nodes", strconv.Itoa(l.Nodes))
		fallthrough
	default:
		add(cfg.NodeArgs...)
	}
	p.Router = "http://" + listen
	if p.certificate() != "" {
		p.Router = "https://" + listen
	}
	return p
}

// registryFlags returns the values of --members and --join. They are empty for a single node, which has its own registry.
func (l layout) registryFlags() (membersFlag, joinFlag string) {
	var named, addrs []string
	for _, m := range l.slots() {
		if m.role == RoleRegistry {
			addr := l.addr(m, l.Ports[m.name()])
			named = append(named, m.name()+"="+addr)
			addrs = append(addrs, addr)
		}
	}
	return strings.Join(named, ","), strings.Join(addrs, ",")
}
