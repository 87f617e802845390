package e2b

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/token"
)

// address is the port of a sandbox that a request is for.
type address struct {
	id   actor.ID
	port int // zero if it makes no sense
	// own says that the request's host is the sandbox's own. secret is the label that follows its id there.
	own    bool
	secret string
}

// hostPattern is what the SDK's getHost makes. It asks for a whole id, so that no router's own name will pass.
var hostPattern = regexp.MustCompile(`^([0-9]{1,5})-((?:[a-z0-9-]+-)?[a-z2-7]{` + strconv.Itoa(idLength) + `})\.([0-9a-f]*)`)

func addressOf(r *http.Request) (to address, ok bool) {
	port := strconv.Itoa(protocol.Port)
	if host := r.Host; len(host) > idLength && host[0] <= '9' {
		if m := hostPattern.FindStringSubmatch(host); m != nil {
			to = address{id: actor.ID(m[2]), own: true, secret: m[3]}
			port = m[1]
			ok = true
		}
	}
	if ids := r.Header[headerID]; !ok && ids != nil {
		to.id = actor.ID(ids[0])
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

// trafficToken opens a sandbox's other ports, for as long as the access token that it comes from is good. It fits in a host name.
func trafficToken(ws registry.Workspace, access string) string {
	mac := hmac.New(sha256.New, []byte(access))
	mac.Write(ws.UID[:])
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// domainOf returns what getHost puts after a port and an id. E2B lets anybody in by default, and programs pass such a host to a
// browser. An id is no secret here, so unless the user has chosen, the host name itself holds the traffic token.
func domainOf(r *http.Request, ws registry.Workspace, access string) string {
	domain := r.Host
	host, port, err := net.SplitHostPort(domain)
	if err != nil {
		host = strings.Trim(domain, "[]")
	}
	if net.ParseIP(host) != nil { // an address has no subdomains, and browsers know all of this one's
		domain = strings.TrimSuffix("localhost:"+port, ":")
	}
	if ws.Public == nil {
		return trafficToken(ws, access) + "." + domain
	}
	return domain
}

// servePort hands a request to a port other than the agent's, as the ordinary API does.
func (s *Server) servePort(w http.ResponseWriter, r *http.Request, to address) error {
	if to.port == 0 {
		return actor.Errorf(actor.BadRequest, "the port must be from 1 to 65535")
	}
	ws, _, err := s.load(r.Context(), to.id)
	if err != nil && actor.CodeOf(err) != actor.NotFound {
		return err
	}
	g, refusal := s.portGrant(r, to, ws)
	if refusal != nil { // before anything that says whether it exists
		return refusal
	}
	if err == nil {
		_, err = s.running(r.Context(), ws)
	}
	if err != nil {
		return err
	}
	for _, name := range []string{headerAPIKey, headerAccess, headerTraffic, headerID, headerPort} {
		r.Header.Del(name)
	}
	if !to.own {
		r.Header.Del("Cookie") // they are the router's
	}
	r.Header.Set(peer.HeaderPort, strconv.Itoa(to.port))
	target := r.RequestURI
	if !strings.HasPrefix(target, "/") {
		target = r.URL.RequestURI()
	}
	return s.as(r, g, func(r *http.Request) error {
		s.Forward(guarded{w, to.own}, r, ws.ID, target)
		return nil
	})
}

// portGrant returns the grant that lets a request through to a port. Authorization is the guest's business, unless it holds a token of ours.
func (s *Server) portGrant(r *http.Request, to address, ws registry.Workspace) (token.Grant, error) {
	const advice = "use the host that getHost returns, or send the sandbox's trafficAccessToken in " + headerTraffic
	texts := []string{r.Header.Get(headerAccess), r.Header.Get(headerAPIKey)}
	if _, text, _ := strings.Cut(r.Header.Get("Authorization"), " "); text != "" {
		if _, err := s.check(r.Context(), text, advice); actor.CodeOf(err) != actor.Unauthenticated {
			texts = append(texts, text)
			r.Header.Del("Authorization")
		}
	}
	if ws.Public != nil && *ws.Public {
		// One share for all of a prefix, or to make sandboxes would be a way to more.
		return token.Grant{Scope: token.ScopeActor, Name: string(ws.ID), Payer: "public " + string(ws.ID[:len(ws.ID)-idLength])}, nil
	}
	for _, g := range ws.Grants {
		access := s.Tokens.Mint(g)
		want := []byte(trafficToken(ws, access))
		if hmac.Equal(want, []byte(r.Header.Get(headerTraffic))) || ws.Public == nil && hmac.Equal(want, []byte(to.secret)) {
			texts = append(texts, access)
		}
	}
	refusal := error(actor.Errorf(actor.Forbidden, "this port needs credentials: %s", advice))
	for _, text := range texts {
		g, err := s.checkInside(r.Context(), text, advice)
		if err == nil && g.Allows(to.id) {
			return g, nil
		} else if actor.CodeOf(err) == actor.NotDelivered {
			refusal = err
		}
	}
	return token.Grant{}, refusal
}

func pausedError(ws registry.Workspace) error {
	return actor.Errorf(paused, "sandbox %s is paused: connect to it first", ws.ID)
}

// running returns a workspace that is not paused, or no longer is.
func (s *Server) running(ctx context.Context, ws registry.Workspace) (registry.Workspace, error) {
	switch {
	case !isPaused(ws):
		return ws, nil
	case !ws.AutoResume:
		return ws, pausedError(ws)
	}
	return s.changeTimeout(ctx, ws, func(ws *registry.Workspace, now registry.Moment) error {
		if isPaused(*ws) {
			resume(ws, now, max(ws.Life, defaultLife))
		}
		return nil
	})
}

// guarded keeps a guest's answer from doing anything, in a browser, to the router's origin or to another sandbox's.
type guarded struct {
	http.ResponseWriter
	own bool // the origin is the sandbox's own
}

func (g guarded) Unwrap() http.ResponseWriter { return g.ResponseWriter }

func (g guarded) WriteHeader(status int) {
	h := g.Header()
	h["Set-Cookie"] = slices.DeleteFunc(h["Set-Cookie"], func(line string) bool {
		_, attributes, _ := strings.Cut(strings.ToLower(line), ";")
		return !g.own || strings.Contains(attributes, "domain")
	})
	h.Del("Clear-Site-Data") // it clears the cookies of the whole site
	if !g.own {
		for _, name := range []string{"Strict-Transport-Security", "Alt-Svc", "Service-Worker-Allowed", "Nel", "Report-To"} {
			h.Del(name)
		}
		h.Add("Content-Security-Policy", "sandbox")
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Cache-Control", "no-store") // or it could stand in for the router's own page at that path
	}
	g.ResponseWriter.WriteHeader(status)
}
