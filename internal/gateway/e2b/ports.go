package e2b

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
)

// address is the port of an E2B sandbox that a request is for.
type address struct {
	id actor.ID
	// port is zero if the request names one that is not valid.
	port int
	// own says that the request's host name is the E2B sandbox's own.
	own bool
	// secret is that of a long id in that host name. nextLabel follows the id there, and may be a traffic token.
	secret, nextLabel string
}

// hostPattern matches what the SDK's getHost makes: PORT-ID.LABEL. It asks for a whole id, so that no router's own name
// will match.
var hostPattern = regexp.MustCompile(`^([0-9]{1,5})-` + idPattern + `\.([0-9a-f]*)`)

// addressOf finds the address in a request's host name, or else in its headers. The default port is the guest agent's.
func addressOf(r *http.Request) (to address, ok bool) {
	port := strconv.Itoa(protocol.Port)
	if host := r.Host; len(host) > idLength && host[0] <= '9' {
		if m := hostPattern.FindStringSubmatch(strings.ToLower(host)); m != nil {
			to = address{id: actor.ID(m[2]), own: true, secret: m[3], nextLabel: m[4]}
			port = m[1]
			ok = true
		}
	}
	if ids := r.Header[headerID]; !ok && ids != nil {
		to.id = actorOf(ids[0])
		ok = true
		if text := r.Header.Get(headerPort); text != "" {
			port = text
		}
	}
	if n, err := strconv.ParseUint(port, 10, 16); ok && err == nil {
		to.port = int(n)
	}
	return to, ok
}

// trafficToken returns the token that opens an E2B sandbox's other ports, for as long as the access token that it comes
// from is good. It fits in a host name.
func trafficToken(ws registry.Workspace, access string) string {
	mac := hmac.New(sha256.New, []byte(access))
	mac.Write(ws.UID[:])
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// domainOf returns what getHost puts after a port and an id. E2B lets anybody in by default, and programs pass such a
// host to a browser. An id is no secret here, so unless the user has chosen public or private, the host name itself
// holds a secret. That is the traffic token, unless the client knows the sandbox by a long id.
func domainOf(r *http.Request, ws registry.Workspace, knownID, access string) string {
	if usesDomain(r) {
		return strings.TrimPrefix(r.Host, apiLabel) // Commands go to such names too, so they must fit the certificate.
	}
	domain := r.Host
	host, port, err := net.SplitHostPort(domain)
	if err != nil {
		host = strings.Trim(domain, "[]")
	}
	if net.ParseIP(host) != nil {
		// An IP address has no subdomains, and browsers resolve all those of localhost.
		domain = strings.TrimSuffix("localhost:"+port, ":")
	}
	if ws.Public == nil && knownID == string(ws.ID) {
		return trafficToken(ws, access) + "." + domain
	}
	return domain
}

// servePort hands a request to a port other than the agent's, as the ordinary API does.
func (s *Server) servePort(w http.ResponseWriter, r *http.Request, to address) error {
	if to.port == 0 {
		return actor.Errorf(actor.BadRequest, "the port must be from 1 to 65535")
	}
	ws, rec, err := s.load(r.Context(), to.id)
	interprets := false
	if err == nil && to.port == interpreterPort {
		interprets, err = s.hasInterpreter(r.Context(), rec)
	}
	if err != nil && actor.CodeOf(err) != actor.NotFound {
		return err
	}
	if interprets {
		return s.serveInterpreter(w, r, to, ws)
	}
	switch {
	case err == nil:
		err = s.forward(w, r, to, ws)
	case !to.own:
		// By headers, a caller without a token cannot learn whether the E2B sandbox exists.
		if _, refusal := s.portGrant(r, to, ws); refusal != nil {
			return refusal
		}
	}
	if actor.CodeOf(err) != actor.NotFound {
		return err
	}
	httpx.CloseIfBodyUnread(w, r)
	replyGone(w, to.id)
	return nil
}

// forward is servePort for an E2B sandbox that exists.
func (s *Server) forward(w http.ResponseWriter, r *http.Request, to address, ws registry.Workspace) error {
	asSent := r.Clone(r.Context())
	g, err := s.portGrant(r, to, ws)
	if err == nil {
		_, err = s.ensureRunning(r.Context(), ws)
	}
	if err != nil {
		return err
	}
	for _, name := range tokenHeaders {
		if len(r.Header[name]) == len(asSent.Header[name]) {
			delete(asSent.Header, name) // This header held no token of Torpor's.
		}
	}
	way := Way{Entry: OwnHost, BeforeWake: s.wakeCheck(ws.ID, true)}
	if !to.own {
		way.Entry = SharedHost
		way.Visitor = s.visitorIn(r)
		r.Header.Del(headerID)
		r.Header.Del(headerPort)
		r.Header.Del("Cookie") // On the router's own host name, the cookies are not the guest's.
	}
	way.Filter = s.FilterFor(asSent, to.id, way.Entry)
	r.Header.Del(headerTraffic)
	r.Header.Set(peer.HeaderPort, strconv.Itoa(to.port))
	way.Added = s.describeVisit(r, ws, to.port)
	target := r.RequestURI
	if !strings.HasPrefix(target, "/") {
		target = r.URL.RequestURI()
	}
	return s.serveWithGrant(r, g, func(r *http.Request) error { return s.Forward(w, r, ws.ID, target, way) })
}

// portGrant returns the grant that lets a request through to a port. It takes Torpor's tokens out of the request.
func (s *Server) portGrant(r *http.Request, to address, ws registry.Workspace) (token.Grant, error) {
	const advice = "use the host that getHost returns for the whole sandboxId, or send the sandbox's trafficAccessToken in " + headerTraffic
	texts := s.takeTokens(r.Header)
	if ws.Public != nil && *ws.Public {
		// All the public E2B sandboxes of one prefix have one share of the router's memory. Otherwise a caller could get more
		// by making more of them.
		prefix := string(ws.ID[:len(ws.ID)-idLength])
		return token.Grant{Scope: token.ScopeActor, Name: string(ws.ID), Payer: "public " + prefix}, nil
	}
	for _, g := range ws.Grants {
		access := s.Tokens.Mint(g)
		want := trafficToken(ws, access)
		inHeader := equalSecrets(want, r.Header.Get(headerTraffic))
		hasLongID := to.secret != "" && equalSecrets(to.secret, s.secretOf(to.id, g))
		inHostName := ws.Public == nil && (hasLongID || equalSecrets(want, to.nextLabel))
		if inHeader || inHostName {
			texts = append(texts, access)
		}
	}
	refusal := error(actor.Errorf(actor.Forbidden, "this port needs credentials: %s", advice))
	for _, text := range texts {
		g, err := s.checkAccessToken(r.Context(), text, advice)
		if err == nil && g.Allows(to.id) {
			return g, nil
		}
		if actor.CodeOf(err) == actor.NotDelivered {
			refusal = err
		}
	}
	return token.Grant{}, refusal
}

func equalSecrets(a, b string) bool { return hmac.Equal([]byte(a), []byte(b)) }

// wasNotFound has the words by which the SDK tells a sandbox that is not running from one that it cannot reach.
const wasNotFound = "was not found"

func pausedError(ws registry.Workspace) error {
	return actor.Errorf(paused, "sandbox %s is paused, so it %s among those that run: connect to it first", ws.ID, wasNotFound)
}

// IsNotRunning reports whether err refuses a request because its E2B sandbox is paused or gone.
func IsNotRunning(err error) bool {
	return actor.CodeOf(err) == paused || actor.CodeOf(err) == actor.NotFound
}

// wakeCheck returns the router.Request.BeforeWake that keeps a request from waking an E2B sandbox which has been paused since the request
// was admitted, perhaps while its body was arriving. If mayResume is set, the request may end the pause as ensureRunning does.
func (s *Server) wakeCheck(id actor.ID, mayResume bool) func(context.Context) error {
	return func(ctx context.Context) error {
		ws, _, err := s.load(ctx, id)
		if err != nil {
			return err
		}
		if ws.IsPaused() && !mayResume {
			return pausedError(ws)
		}
		_, err = s.ensureRunning(ctx, ws)
		return err
	}
}

// ensureRunning returns a workspace that is not paused. It resumes one that has AutoResume, and refuses any other that
// is.
func (s *Server) ensureRunning(ctx context.Context, ws registry.Workspace) (registry.Workspace, error) {
	switch {
	case !ws.IsPaused():
		return ws, nil
	case !ws.AutoResume:
		return ws, pausedError(ws)
	}
	if err := s.checkResume(ws); err != nil {
		return ws, err
	}
	return s.changeToRunning(ctx, ws, func(ws *registry.Workspace, now registry.Moment) error {
		if ws.IsPaused() {
			resume(ws, now, max(ws.Life, defaultTimeout))
		}
		return nil
	})
}

// Entry says how a request has come to a guest.
type Entry int

// These are the entries.
const (
	OtherAPI   Entry = iota // OtherAPI is Torpor's own API.
	Agent                   // Agent is a call of the SDK's, or a signed URL.
	SharedHost              // SharedHost is a request to a port, under the router's own host name.
	OwnHost                 // OwnHost is a request to a port, under the E2B sandbox's own host name.
)

// Way says how a request is handed to a guest. BeforeWake is as in router.Request, and may be nil.
type Way struct {
	Entry      Entry
	Filter     Filter
	BeforeWake func(context.Context) error
	// Added has headers of Torpor's for the guest. They are apart from the request's, any of which its Connection header can remove.
	Added http.Header
	// Visitor, if it is set, returns peer.Request.Visitor, once the request's trailer has come.
	Visitor func(trailer http.Header) string
}

// Filter takes out of the head of a guest's answer what could harm its caller.
type Filter func(status int, h http.Header)

// Apply returns a filtered copy of h, which the node may still hold for a replay.
func (f Filter) Apply(status int, h http.Header) http.Header {
	filtered := http.Header{}
	maps.Copy(filtered, h.Clone())
	f(status, filtered)
	return filtered
}

// SandboxAt returns the E2B sandbox whose host name host is, or "".
func SandboxAt(host string) actor.ID {
	to, _ := addressOf(&http.Request{Host: host})
	return to.id
}

// HasToken reports whether a request has one of the headers in which E2B's API takes a token.
func HasToken(r *http.Request) bool {
	return r.Header[headerAPIKey] != nil || r.Header[headerAccess] != nil
}
