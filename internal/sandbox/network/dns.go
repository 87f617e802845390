package network

import (
	"errors"
	"net"
	"net/netip"

	"golang.org/x/net/dns/dnsmessage"
)

// maxAnswers keeps an answer within 512 bytes.
const maxAnswers = 12

// serveDNS answers for listed names with their made-up addresses. The real lookup happens at connect. Only
// for a guest that may use the whole internet is a query passed on, so DNS cannot carry data out.
func (w *Network) serveDNS() {
	buf := make([]byte, 512) // a header and one question always fit
	for w.life.Err() == nil {
		n, from, err := w.dns.ReadFrom(buf)
		if err != nil {
			return
		}
		var parser dnsmessage.Parser
		head, err := parser.Start(buf[:n])
		if err != nil || head.Response {
			continue
		}
		if question, err := parser.Question(); err == nil {
			w.answer(head, question, from)
		}
	}
}

func (w *Network) answer(head dnsmessage.Header, q dnsmessage.Question, to net.Addr) {
	reply := func(code dnsmessage.RCode, answers ...dnsmessage.Resource) {
		msg := dnsmessage.Message{
			Header: dnsmessage.Header{
				ID: head.ID, Response: true, RCode: code,
				Authoritative: true, RecursionDesired: head.RecursionDesired, RecursionAvailable: true,
			},
			Questions: []dnsmessage.Question{q}, Answers: answers,
		}
		if packed, err := msg.Pack(); err == nil {
			w.dns.WriteTo(packed, to) // if it is lost, the guest asks again
		}
	}
	name := canonical(q.Name.String())
	if !w.policy.Load().knows(name) {
		reply(dnsmessage.RCodeNameError)
		return
	}
	if q.Type != dnsmessage.TypeA {
		reply(dnsmessage.RCodeSuccess) // the name exists, with no such record
		return
	}
	f := w.begin()
	if f == nil {
		reply(dnsmessage.RCodeServerFailure)
		return
	}
	go func() {
		defer w.end(f)
		addrs, err := w.resolve(f, name)
		if e, ok := errors.AsType[*net.DNSError](err); err != nil && !(ok && e.IsNotFound) {
			reply(dnsmessage.RCodeServerFailure)
			return
		}
		code := dnsmessage.RCodeNameError
		answers := []dnsmessage.Resource{}
		for _, addr := range addrs[:min(len(addrs), maxAnswers)] {
			code, answers = dnsmessage.RCodeSuccess, append(answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: q.Name, Class: dnsmessage.ClassINET, TTL: 30},
				Body:   &dnsmessage.AResource{A: addr.As4()},
			})
		}
		reply(code, answers...)
	}()
}

func (w *Network) resolve(f *flow, name string) ([]netip.Addr, error) {
	if addr, ok := w.policy.Load().alias(name); ok {
		return []netip.Addr{addr}, f.pass()
	}
	if err := w.takeTurn(f); err != nil {
		return nil, err
	}
	return w.policy.Load().lookUp(f.ctx, name)
}
