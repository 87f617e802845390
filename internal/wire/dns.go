package wire

import (
	"net"

	"golang.org/x/net/dns/dnsmessage"
)

// serveDNS answers for allowed names with their made-up addresses. No query is
// passed on, so DNS cannot carry data out. The real lookup happens at connect.
func (w *Wire) serveDNS() {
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

func (w *Wire) answer(head dnsmessage.Header, q dnsmessage.Question, to net.Addr) {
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
	addr := w.policy.lookUp(canonical(q.Name.String()))
	if !addr.IsValid() {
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
		if f.pass() != nil {
			reply(dnsmessage.RCodeServerFailure)
			return
		}
		reply(dnsmessage.RCodeSuccess, dnsmessage.Resource{
			Header: dnsmessage.ResourceHeader{Name: q.Name, Class: dnsmessage.ClassINET, TTL: 3600},
			Body:   &dnsmessage.AResource{A: addr.As4()},
		})
	}()
}
