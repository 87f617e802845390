package vault

import (
	"context"
	"encoding/base64"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
)

// An actor's own headers are in its record, which every request rewrites. So they are bounded in number and in bytes.
const (
	maxHeaders     = 32
	maxHeaderBytes = 16 << 10
	// maxReferences bounds the secrets in one header, each of which is a read of the registry for each request.
	maxReferences = 4
)

var (
	// reference matches ${secrets.NAME}, and E2B's spelling of it.
	reference = regexp.MustCompile(`\$\{(?:e2b\.)?secrets\.([^{}]*)\}`)
	// hostPattern matches a DNS name, or *.DOMAIN. Its last label starts with a letter, so that it is never an address.
	hostPattern = regexp.MustCompile(`^(\*\.)?([a-z0-9_][a-z0-9_-]{0,62}\.)*[a-z][a-z0-9_-]{0,62}$`)
	// reserved lists the headers that say where a request goes, where it ends, or what its method is.
	reserved = []string{
		"Connection", "Content-Length", "Expect", "Host", "Keep-Alive", "Proxy-Connection", "Te", "Trailer", "Transfer-Encoding", "Upgrade",
		"Forwarded", "X-Forwarded-Host", "X-Http-Method", "X-Http-Method-Override", "X-Method-Override",
	}
)

// Accept checks the headers that a client has sent to Torpor's own API, and returns them as they are to be stored.
// A header with no owner becomes g's. actor.LimitChange decides whether g may have one of another owner's.
func Accept(g token.Grant, headers []actor.EgressHeader, lifeOf Lives) ([]actor.EgressHeader, error) {
	accepted := make([]actor.EgressHeader, len(headers))
	for i, h := range headers {
		h, err := normalize(h)
		if err != nil {
			return nil, err
		}
		if !reference.MatchString(h.Value) {
			return nil, actor.Errorf(actor.BadRequest, "the value of an egress header is stored in the clear, so it must name a secret, "+
				"as in Bearer ${secrets.NAME}: store the key itself with torpor secret set")
		}
		if h.Life != "" {
			h.Owner += "/" + h.Life
			h.Life = ""
		}
		if h.Owner, err = Resolve(g, h.Owner, lifeOf); err != nil {
			return nil, err
		}
		accepted[i] = h
	}
	return accepted, CheckSize(accepted)
}

// Encrypt returns a header of g's whose value is confidential. The value may also name g's secrets.
func (v *Vault) Encrypt(g token.Grant, host, name, value string) (actor.EgressHeader, error) {
	h, err := normalize(actor.EgressHeader{Host: host, Name: name, Value: value, Owner: OwnerOf(g)})
	if err != nil {
		return actor.EgressHeader{}, err
	}
	h.Encrypted = base64.StdEncoding.EncodeToString(v.aead.Seal(nil, nil, []byte(h.Value), headerLabel(h)))
	h.Value = ""
	return h, nil
}

func headerLabel(h actor.EgressHeader) []byte { return label("header", h.Owner, h.Host, h.Name) }

// CheckTemplate refuses g an actor of a template whose egress headers have another owner's secrets, since that could spend them.
// A snapshot goes by its name instead. It has the headers of an actor that were given to whoever may use that name.
// A rebase may have been made to take them away, so its snapshot gives them only to those who may rewind to it.
func CheckTemplate(g token.Grant, t actor.Template) error {
	if t.IsPrivate() {
		if err := g.CheckSnapshot(t); err != nil {
			return err
		}
	}
	if g.Admin() || t.Snapshot && (g.Manages() || !t.IsWayBack()) {
		return nil
	}
	for _, h := range t.EgressHeaders {
		if h.Owner != OwnerOf(g) {
			return actor.Errorf(actor.Forbidden,
				"this token is %v, and template %q has the secrets of the owner %q: have an admin create the actor", g, t.Name, h.Owner)
		}
	}
	return nil
}

// CheckSize refuses a list of headers that is too large.
func CheckSize(headers []actor.EgressHeader) error {
	size := 0
	for _, h := range headers {
		size += len(h.Host) + len(h.Name) + len(h.Value) + len(h.Encrypted)
	}
	if len(headers) > maxHeaders || size > maxHeaderBytes {
		return actor.Errorf(actor.BadRequest, "there may be %d egress headers, of %d KiB in all: put long values in secrets",
			maxHeaders, maxHeaderBytes>>10)
	}
	return nil
}

// normalize checks a header that a client has sent, and gives its host and its name their usual spelling.
func normalize(h actor.EgressHeader) (actor.EgressHeader, error) {
	host, ok := normalizeHost(h.Host)
	if !ok {
		return h, actor.Errorf(actor.BadRequest, "the host of an egress header is a name, *.DOMAIN or an IPv4 address, "+
			"and perhaps a port, such as api.example.com:8443, with no scheme or path")
	}
	h.Host = host
	h.Name = http.CanonicalHeaderKey(h.Name)
	withHyphens := http.CanonicalHeaderKey(strings.ReplaceAll(h.Name, "_", "-")) // Some servers read the name so.
	if !httpguts.ValidHeaderFieldName(h.Name) || slices.Contains(reserved, withHyphens) {
		return h, actor.Errorf(actor.BadRequest, "an egress header for %s needs a valid name, and none of %q", h.Host, reserved)
	}
	references := reference.FindAllStringSubmatch(h.Value, -1)
	if !httpguts.ValidHeaderFieldValue(h.Value) || h.Encrypted != "" || len(references) > maxReferences {
		return h, actor.Errorf(actor.BadRequest, "the value of an egress header for %s must be one line of text, which names at most %d secrets",
			h.Host, maxReferences)
	}
	for _, match := range references {
		if err := checkName(strings.ToLower(match[1])); err != nil {
			return h, err
		}
	}
	return h, nil
}

// normalizeHost returns HOST[:PORT] in lower case, and without the port if that is 443.
func normalizeHost(text string) (_ string, ok bool) {
	host, portText, hasPort := strings.Cut(strings.ToLower(text), ":")
	host = strings.TrimSuffix(host, ".")
	_, err := netip.ParseAddr(host)
	if err != nil && (len(host) > 253 || !hostPattern.MatchString(host)) {
		return "", false
	}
	if !hasPort {
		return host, true
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return "", false
	}
	if port == 443 {
		return host, true
	}
	return host + ":" + strconv.FormatUint(port, 10), true
}

// Fill returns a header's value, with the secrets that it names as they are now. If one does not exist, the error is actor.NotFound.
// secrets has the texts by which an answer could give the value away.
func (v *Vault) Fill(ctx context.Context, h actor.EgressHeader) (_ string, secrets []string, _ error) {
	text, err := v.textOf(h)
	if err != nil {
		return "", nil, err
	}
	filled := reference.ReplaceAllStringFunc(text, func(match string) (value string) {
		if err == nil {
			value, err = v.value(ctx, h.Owner, strings.ToLower(reference.FindStringSubmatch(match)[1]))
			secrets = append(secrets, value)
		}
		return value
	})
	if err != nil {
		return "", nil, err
	}
	// Base64 has no colon, so this is a user and a password that have yet to be encoded.
	if pair, ok := strings.CutPrefix(filled, "Basic "); ok && h.Name == "Authorization" && strings.Contains(pair, ":") {
		filled = "Basic " + base64.StdEncoding.EncodeToString([]byte(pair))
	}
	return filled, append(secrets, otherFormsOf(h.Name, text, filled)...), nil
}

// descriptive matches the names of headers that describe a request, and whose values answers often repeat.
var descriptive = regexp.MustCompile(
	`^(Accept.*|Content-.*|Cache-Control|Origin|User-Agent|(.*-)?(Referer|Version|Beta|Organization|Project|Id))$`)

var (
	// credentialName matches the names of headers that may hold a key, whatever that looks like.
	credentialName = regexp.MustCompile(`(?i)auth|key|token|secret|pass|cred|cookie|sign`)
	// plainWords matches a value such as "production" or "My App", which an answer may have by chance.
	plainWords = regexp.MustCompile(`^[A-Za-z][a-z]{0,11}([ _-][A-Za-z][a-z]{0,11}){0,3}$`)
)

// mayBeKey reports whether a value that names no secret may be one itself. E2B's API takes a key in place of a reference.
func mayBeKey(name, value string) bool {
	return credentialName.MatchString(name) || !descriptive.MatchString(name) && !plainWords.MatchString(value)
}

// otherFormsOf returns what gives a header away, besides the secrets that its text names. value is that text, filled in.
func otherFormsOf(name, text, value string) []string {
	isLiteral := !reference.MatchString(text)
	if isLiteral && !mayBeKey(name, value) {
		return nil
	}
	secrets := []string{value}
	if encoded, ok := strings.CutPrefix(value, "Basic "); ok {
		secrets = append(secrets, strings.TrimRight(encoded, "="))
		pair, err := base64.StdEncoding.DecodeString(encoded)
		if err == nil && (isLiteral || !strings.Contains(text, ":")) {
			// The key may be either, and is the longer.
			user, password, _ := strings.Cut(string(pair), ":")
			secrets = append(secrets, slices.MaxFunc([]string{password, user}, func(a, b string) int { return len(a) - len(b) }))
		}
	}
	if isLiteral {
		_, afterScheme, _ := strings.Cut(value, " ")
		secrets = append(secrets, afterScheme)
	}
	return secrets
}

// textOf returns a header's value, in which the secrets are still only named.
func (v *Vault) textOf(h actor.EgressHeader) (string, error) {
	if h.Encrypted == "" {
		return h.Value, nil
	}
	encrypted, err := base64.StdEncoding.DecodeString(h.Encrypted)
	if err != nil {
		return "", err
	}
	text, err := v.aead.Open(nil, nil, encrypted, headerLabel(h))
	return string(text), err
}
