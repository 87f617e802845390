package e2b

import (
	"bytes"
	"net/http"
	"regexp"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/auth/token"
)

// This file has what package front must know of this API. A front has no keys, so nothing here checks a token.

// SandboxOf returns the E2B sandbox that a request goes into, if its host name, its headers or its signed URL name one.
func SandboxOf(r *http.Request) actor.ID {
	if _, ok := addressOf(r); !ok && r.URL.Path == filesPath {
		return actorOf(r.URL.Query().Get("sandbox"))
	}
	return Addressee(r)
}

// IsBareSignedURL reports whether a request is for a signed URL that names no sandbox.
func IsBareSignedURL(r *http.Request) bool {
	return r.URL.Path == filesPath && SandboxOf(r) == "" && r.Header.Get(headerAccess) == ""
}

// TokenHeader returns the name of the header from which a router takes a request's token. A request to a port may use others too.
func TokenHeader(r *http.Request) string {
	_, hasAddress := addressOf(r)
	switch {
	case !Handles(r):
		return "Authorization"
	case (hasAddress || r.URL.Path == filesPath) && r.Header.Get(headerAccess) != "":
		return headerAccess
	case r.Header.Get(headerAPIKey) != "":
		return headerAPIKey
	}
	return "Authorization"
}

// ClaimsIn returns the grants that the tokens in a header's value claim to have, in any form that this API takes.
func ClaimsIn(value string) (claims []token.Grant) {
	hasClaim := func(text string) bool {
		_, ok := token.Claim(text)
		return ok
	}
	for word := range wordsIn(value) {
		if g, ok := token.Claim(unwrapToken(word, hasClaim)); ok {
			claims = append(claims, g)
		}
	}
	return claims
}

// DropTokens removes each value that unwanted picks, from the headers that may hold a token.
func DropTokens(h http.Header, unwanted func(value string) bool) {
	for _, name := range tokenHeaders {
		h[name] = slices.DeleteFunc(h[name], unwanted)
		if len(h[name]) == 0 {
			delete(h, name)
		}
	}
}

var linkCallPath = regexp.MustCompile(`^/templates/.+/files/[^/]+$`)

// AsksForLink reports whether a request asks for the link of an upload.
func AsksForLink(r *http.Request) bool {
	return r.Method == http.MethodGet && Addressee(r) == "" && linkCallPath.MatchString(r.URL.Path)
}

// PrefixLink returns the answer to such a request, with text at the start of the link's last segment.
func PrefixLink(answer []byte, text string) []byte {
	return bytes.Replace(answer, []byte(uploadsPath), []byte(uploadsPath+text), 1)
}

// UploadsPath is what the path of an upload's link begins with. The rest is sealed.
const UploadsPath = uploadsPath

// Refuse answers a request that Handles picks with an error, in the form that the SDK expects of that call.
func Refuse(w http.ResponseWriter, r *http.Request, err *actor.Error) {
	var s Server // An error that has a code, and tells of no crash, needs nothing of a server.
	if to, ok := addressOf(r); ok && to.port == protocol.Port || !ok && r.URL.Path == filesPath {
		s.endAgentCall(&clientResponse{w: w}, r, to.id, err)
		return
	}
	s.report(w, r, err)
}
