package network

import (
	"errors"
	"net"
	"net/netip"

	"golang.org/x/net/dns/dnsmessage"
)

// maxAnswers keeps an answer within 512 bytes.
const maxAnswers = 12

// serveDNS answers for listed names with their made-up addresses. The real lookup happens at connect. A query is passed
// on only for a guest that may use the whole internet, so DNS cannot carry data out.
func (nw *Network) serveDNS() {
	buf := make([]byte, 512) // A header and one question always fit.
	for nw.ctx.Err() == nil {
		n, from, err := nw.dns.ReadFrom(buf)
		if err != nil {
			return
		}
		var parser dnsmessage.Parser
		head, err := parser.Start(buf[:n])
		if err != nil || head.Response {
			continue
		}
		if question, err := parser.Question(); err == nil {
			nw.answerDNS(head, question, from)
		}
	}
}

// answerDNS replies to one question. A reply that needs the gate, or a real lookup, is sent in the background.
func (nw *Network) answerDNS(head dnsmessage.Header, q dnsmessage.Question, to net.Addr) {
	reply := func(code dnsmessage.RCode, answers ...dnsmessage.Resource) {
		msg := dnsmessage.Message{
			Header: dnsmessage.Header{
				ID:                 head.ID,
				Response:           true,
				RCode:              code,
				Authoritative:      true,
				RecursionDesired:   head.RecursionDesired,
				RecursionAvailable: true,
			},
			Questions: []dnsmessage.Question{q},
			Answers:   answers,
		}
		if packed, err := msg.Pack(); err == nil {
			nw.dns.WriteTo(packed, to) // If it is lost, the guest asks again.
		}
	}
	name := canonical(q.Name.String())
	if !nw.policy.Load().mayLookUp(name) {
		reply(dnsmessage.RCodeNameError)
		return
	}
	if q.Type != dnsmessage.TypeA {
		reply(dnsmessage.RCodeSuccess) // The name exists, with no such record.
		return
	}
	f := nw.beginFlow(lookupFlow, 0)
	if f == nil {
		reply(dnsmessage.RCodeServerFailure)
		return
	}
	go func() {
		defer nw.endFlow(f)
		addrs, err := nw.resolve(f, name)
		dnsErr, isDNSErr := errors.AsType[*net.DNSError](err)
		notFound := isDNSErr && dnsErr.IsNotFound
		if err != nil && !notFound {
			reply(dnsmessage.RCodeServerFailure)
			return
		}
		code := dnsmessage.RCodeNameError
		answers := []dnsmessage.Resource{}
		for _, addr := range addrs[:min(len(addrs), maxAnswers)] {
			code = dnsmessage.RCodeSuccess
			answers = append(answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: q.Name, Class: dnsmessage.ClassINET, TTL: 30},
				Body:   &dnsmessage.AResource{A: addr.As4()},
			})
		}
		reply(code, answers...)
	}()
}

// resolve returns a listed name's made-up address, or the real addresses of any other.
func (nw *Network) resolve(f *flow, name string) ([]netip.Addr, error) {
	if addr, ok := nw.policy.Load().alias(name); ok {
		return []netip.Addr{addr}, f.passGate()
	}
	if err := nw.admit(f); err != nil {
		return nil, err
	}
	return nw.policy.Load().lookUp(f.ctx, name)
}
