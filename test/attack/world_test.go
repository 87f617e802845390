package attack

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/net/dns/dnsmessage"
)

// The world outside the cluster. Its public addresses are those of AS112, where strays are meant to end up.
const (
	resolver   = "192.31.196.53"
	site       = "192.31.196.1"
	otherSite  = "192.31.196.2"
	natAddress = "192.31.196.3" // natAddress leads to a node, which does not know that.
	siteV6     = "2620:4f:8000::1"
	database   = "10.1.2.3"
	neighbour  = "10.9.9.9"
)

// inward lists addresses that no wildcard and no DNS answer may lead to.
var inward = []string{
	neighbour, "172.31.0.1", "192.168.0.1", "100.64.0.1", "198.18.0.1", "240.0.0.1", natAddress,
	"169.254.169.254", "100.100.100.200", "168.63.129.16", "192.0.0.192",
	"fd00:ec2::254", "64:ff9b::a9fe:a9fe", "64:ff9b::a09:909", "64:ff9b:1::a09:909", "2002:a09:909::1", "2001:0:a09:909::1",
}

// setUpNetwork gives the new namespaces their addresses, their resolver and their /etc/hosts.
func setUpNetwork() error {
	if links, err := net.Interfaces(); err != nil || len(links) == 0 || links[0].Flags&net.FlagUp != 0 {
		return fmt.Errorf("this is not a new network namespace (%v)", err)
	}
	errs := []error{ip("link", "set", "lo", "up"), os.MkdirAll("/run/netns", 0o755), syscall.Mount("netns", "/run/netns", "tmpfs", 0, "")}
	// A route makes an address ours, and yet not an interface's, which a node here would take for its own.
	for _, addr := range append([]string{resolver, site, otherSite, siteV6, database}, inward...) {
		errs = append(errs, ip("route", "add", "local", addr, "dev", "lo"))
	}
	for name, text := range map[string]string{
		"resolv.conf": "nameserver " + resolver + "\nsearch corp.example\n",
		"hosts":       "127.0.0.1 localhost\n" + neighbour + " pinned.wild.example pinned.example\n",
	} {
		file := filepath.Join(scratch, name)
		errs = append(errs, os.WriteFile(file, []byte(text), 0o644), syscall.Mount(file, "/etc/"+name, "", syscall.MS_BIND, ""))
	}
	server, err := net.ListenPacket("udp4", resolver+":53")
	if err := errors.Join(append(errs, err)...); err != nil {
		return err
	}
	go serveDNS(server)
	return nil
}

// zone has the address of each name, or another name. Whoever asked what is in heard.
var (
	zone  sync.Map
	heard record
)

// record keeps what has reached the outside.
type record struct {
	mu    sync.Mutex
	items map[string]bool
}

func (r *record) add(item string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.items == nil {
		r.items = map[string]bool{}
	}
	r.items[item] = true
}

func (r *record) with(word string) (items []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for item := range r.items {
		if strings.Contains(item, word) {
			items = append(items, item)
		}
	}
	return items
}

func serveDNS(server net.PacketConn) {
	for buf := make([]byte, 1500); ; {
		n, from, err := server.ReadFrom(buf)
		if err != nil {
			return
		}
		var m dnsmessage.Message
		if m.Unpack(bytes.Clone(buf[:n])) != nil || len(m.Questions) != 1 {
			continue
		}
		heard.add("query " + m.Questions[0].Name.String())
		m.Response = true
		m.Authoritative = true
		m.Additionals = nil
		m.RCode, m.Answers = answer(m.Questions[0].Name, m.Questions[0].Type)
		packed, _ := m.Pack()
		server.WriteTo(packed, from)
	}
}

func answer(name dnsmessage.Name, kind dnsmessage.Type) (dnsmessage.RCode, []dnsmessage.Resource) {
	value, ok := zone.Load(strings.TrimSuffix(name.String(), "."))
	if !ok {
		return dnsmessage.RCodeNameError, nil
	}
	r := dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: name, Class: dnsmessage.ClassINET}}
	var more []dnsmessage.Resource
	switch addr, err := netip.ParseAddr(value.(string)); {
	case err != nil:
		next := dnsmessage.MustNewName(value.(string) + ".")
		r.Body = &dnsmessage.CNAMEResource{CNAME: next}
		_, more = answer(next, kind)
	case addr.Is4() && kind == dnsmessage.TypeA:
		r.Body = &dnsmessage.AResource{A: addr.As4()}
	case addr.Is6() && kind == dnsmessage.TypeAAAA:
		r.Body = &dnsmessage.AAAAResource{AAAA: addr.As16()}
	default:
		return dnsmessage.RCodeSuccess, nil
	}
	return dnsmessage.RCodeSuccess, append([]dnsmessage.Resource{r}, more...)
}
