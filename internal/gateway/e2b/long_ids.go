package e2b

import (
	"crypto/sha256"
	"encoding/base32"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/registry"
)

// The SDK names a port PORT-SANDBOXID.DOMAIN, and a wildcard certificate covers one label. So over HTTPS the only place for a
// preview's secret is the id that the SDK is told. That is a long id: the actor's id, a hyphen, and the secret.
// journal/e2b-domain.md has the other options.

const (
	// secretLength is what a label leaves beside the longest id of a tenant's. It holds 55 bits, and each guess costs a request.
	secretLength = 11
	// keyPartLength is how much of a secret tells one API key from another.
	keyPartLength = 6
	// longestID is what a label leaves after a port.
	longestID = 63 - len("65535-")
)

var (
	// idPattern has two groups: the actor's id, and any secret. An actor's own id cannot be taken for a long one, since its last
	// word is longer than a secret.
	idPattern = `((?:[a-z0-9-]+-)?[a-z2-7]{` + strconv.Itoa(idLength) + `})(?:-([a-z2-7]{` + strconv.Itoa(secretLength) + `}))?`
	wholeID   = regexp.MustCompile(`^` + idPattern + `$`)
)

// actorOf returns the actor that an id names, whether that is long or not.
func actorOf(id string) actor.ID {
	if hyphen := len(id) - secretLength - 1; hyphen >= idLength && id[hyphen] == '-' { // This spares most calls the pattern.
		if m := wholeID.FindStringSubmatch(id); m != nil {
			return actor.ID(m[1])
		}
	}
	return actor.ID(id)
}

// secretOf returns the secret of the long id that goes with an access token, so that its previews end with its API key.
// The secret ends in a check of its start, by which isSecretOf knows it whatever has become of that key.
func (s *Server) secretOf(id actor.ID, access token.Grant) string {
	secret := digestOf(s.Tokens.Mint(access))
	if len(access.Lineage) == 0 && access.Expires.IsZero() {
		return secret // This is the cluster's own token, which never ends.
	}
	return s.withCheck(id, secret[:keyPartLength])
}

func (s *Server) withCheck(id actor.ID, keyPart string) string {
	return (keyPart + digestOf(keyPart+s.Tokens.Mint(accessGrant(clustersOwn, id))))[:secretLength]
}

// isSecretOf reports whether secretOf could have returned a secret for an id.
func (s *Server) isSecretOf(id actor.ID, secret string) bool {
	admins := s.secretOf(id, accessGrant(clustersOwn, id))
	return equalSecrets(secret, admins) || equalSecrets(secret, s.withCheck(id, secret[:keyPartLength]))
}

var clustersOwn = token.Grant{Scope: token.ScopeAdmin}

func digestOf(text string) string {
	sum := sha256.Sum256([]byte("preview " + text))
	return strings.ToLower(base32.StdEncoding.EncodeToString(sum[:])[:secretLength])
}

// shownID returns the id by which an answer names an E2B sandbox. A grant that may only see the sandbox gets no secret.
func (s *Server) shownID(r *http.Request, g token.Grant, ws registry.Workspace) string {
	overHTTPS := r.TLS != nil || r.Header.Get(headerForwardedProto) == "https" || usesDomain(r)
	if !overHTTPS || ws.Public != nil || !g.Allows(ws.ID) || len(ws.ID)+1+secretLength > longestID {
		return string(ws.ID)
	}
	return string(ws.ID) + "-" + s.secretOf(ws.ID, accessGrant(g, ws.ID))
}

// apiLabel is what the SDK puts before E2B_DOMAIN, for the calls that take an API key.
const apiLabel = "api."

func usesDomain(r *http.Request) bool { return strings.HasPrefix(r.Host, apiLabel) }

// ShortID returns the actor's id in a long id. It leaves any id whose secret is wrong, since that may be the name of another actor.
func (s *Server) ShortID(long string) string {
	if id := actorOf(long); string(id) != long && s.isSecretOf(id, long[len(id)+1:]) {
		return string(id)
	}
	return long
}

// ShortenID lets a call of Torpor's own API name an actor by its long id, in its path or its query.
func (s *Server) ShortenID(r *http.Request) {
	const actors = "/v1/actors/"
	switch rest, isActors := strings.CutPrefix(r.URL.Path, actors); {
	case isActors:
		long, _, _ := strings.Cut(rest, "/")
		id := s.ShortID(long)
		if id == long {
			return
		}
		for _, path := range []*string{&r.URL.Path, &r.URL.RawPath, &r.RequestURI} {
			*path = strings.Replace(*path, actors+long, actors+id, 1)
		}
	case r.URL.Path == "/v1/actors":
		s.shortenParameter(r, "prefix", "")
	case strings.HasPrefix(r.URL.Path, "/v1/secrets"):
		s.shortenParameter(r, "owner", actor.ActorOwnerPrefix)
	}
}

// shortenParameter shortens the id that follows before in a parameter. It leaves a bad query for its call to refuse.
func (s *Server) shortenParameter(r *http.Request, name, before string) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if long, ok := strings.CutPrefix(query.Get(name), before); err == nil && ok && s.ShortID(long) != long {
		query[name][0] = before + s.ShortID(long)
		r.URL.RawQuery = query.Encode()
	}
}
