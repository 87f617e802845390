// Package vault keeps the secrets that nodes add to guests' outbound requests, as docs/secrets.md describes them.
//
// A secret is encrypted before it goes to the registry, and so also in the store's catalog. Only Vault.Fill
// decrypts one, for a request that is about to leave. No error of this package quotes a secret's value or a header's.
//
// Each scope of token is an owner, with names of its own. An egress header records whose secrets it uses, and a token
// can write only headers of its own owner. That is what keeps a token from sending another's secret to a host of its choice.
package vault

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"regexp"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
)

const (
	// maxValue is the size of the largest secret. Common servers refuse a longer header.
	maxValue = 8 << 10
	// maxMetadata bounds the bytes of a secret's metadata. It is E2B's limit.
	maxMetadata = 8 << 10
)

var (
	namePattern  = regexp.MustCompile(`^[a-z0-9][a-z0-9_.-]{0,127}$`)
	ownerPattern = regexp.MustCompile(`^(admin|prefix:[a-z0-9][a-z0-9-]{0,62}|actor:[a-z0-9][a-z0-9-]{0,62}(/[a-z0-9]{1,32})?)$`)
)

// Registry is the part of the registry that stores secrets. A secret that does not exist is actor.NotFound.
type Registry interface {
	Get(ctx context.Context, owner, name string) (actor.StoredSecret, error)
	// Change stores what change makes of a secret, whose Version is zero if it is new. change may be called several times.
	Change(ctx context.Context, owner, name string, change func(*actor.StoredSecret) error) (actor.StoredSecret, error)
	Delete(ctx context.Context, owner, name string) error
	List(ctx context.Context, owner, after string, limit int) (_ []actor.StoredSecret, more bool, _ error)
}

// Vault encrypts secrets into the registry, and fills headers with them.
type Vault struct {
	aead     cipher.AEAD
	registry Registry
}

// New returns a Vault. All nodes have the same key.
func New(key [32]byte, registry Registry) *Vault {
	block, _ := aes.NewCipher(key[:]) // These two calls fail only for a key of another size.
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return &Vault{aead: aead, registry: registry}
}

// label is the additional data of an encryption. It keeps a ciphertext from being opened as any other secret or header.
func label(parts ...string) []byte { return []byte(strings.Join(parts, "\x00")) }

// OwnerOf returns the owner of the secrets that g sets. It is empty if g can have none.
func OwnerOf(g token.Grant) string {
	switch g.Scope {
	case token.ScopeAdmin:
		return actor.AdminOwner
	case token.ScopePrefix:
		return "prefix:" + g.Name
	case token.ScopeActor:
		if token.HasOwnSecrets(g.Life) {
			return actor.ActorOwnerPrefix + g.Name + g.Life
		}
		return actor.ActorOwnerPrefix + g.Name
	}
	return ""
}

// ChooseOwner returns whose secrets a call is about. That is g's own, unless an admin asks for another's.
// asked is a result of Resolve, or is empty.
func ChooseOwner(g token.Grant, asked string) (string, error) {
	own := OwnerOf(g)
	switch {
	case own == "":
		return "", actor.Errorf(actor.Forbidden, "this token is %v: secrets need an admin's, or one for a prefix or an actor", g)
	case asked == "" || asked == own:
		return own, nil
	case !g.Admin():
		shown, _ := actor.SplitOwner(own)
		return "", actor.Errorf(actor.Forbidden, "this token is %v, and has only the secrets of the owner %q", g, shown)
	}
	return asked, nil
}

// Lives returns the life of the actor that has an id now, or else of the next.
type Lives func(actor.ID) (string, error)

// Resolve returns the stored form of an owner that a client has named. If it has named none, that is g's own.
func Resolve(g token.Grant, named string, lifeOf Lives) (string, error) {
	own := OwnerOf(g)
	if shown, _ := actor.SplitOwner(own); named == "" || named == shown {
		return own, nil
	}
	if err := checkOwner(named); err != nil {
		return "", err
	}
	id, isActor := strings.CutPrefix(named, actor.ActorOwnerPrefix)
	if !isActor || strings.Contains(id, "/") {
		return strings.TrimSuffix(named, "/"+actor.FirstLife), nil
	}
	life, err := lifeOf(actor.ID(id))
	return OwnerOf(token.Grant{Scope: token.ScopeActor, Name: id, Life: life}), err
}

func checkOwner(owner string) error {
	if !ownerPattern.MatchString(owner) {
		return actor.Errorf(actor.BadRequest, "an owner is admin, prefix:TEXT, actor:ID or actor:ID/LIFE")
	}
	return nil
}

// checkName does not quote the name, which may be a value that was put in the wrong place.
func checkName(name string) error {
	if !namePattern.MatchString(name) {
		return actor.Errorf(actor.BadRequest, "a secret's name has up to 128 lower-case letters, digits, hyphens, dots and underscores, "+
			"and begins with a letter or a digit")
	}
	return nil
}

// A Condition says when a Write may be made.
type Condition int

// These are the conditions.
const (
	Always Condition = iota
	OnlyIfNew
	OnlyIfExists
)

// Write is a new value for a secret.
type Write struct {
	Owner, Name, Value string
	// Metadata replaces the secret's, unless it is nil.
	Metadata map[string]string
	When     Condition
}

func (w Write) check() error {
	if w.Value == "" || len(w.Value) > maxValue || !httpguts.ValidHeaderFieldValue(w.Value) {
		return actor.Errorf(actor.BadRequest, "a secret's value is one line of 1 to %d bytes, with no control characters", maxValue)
	}
	size := 0
	for key, value := range w.Metadata {
		size += len(key) + len(value)
	}
	if size > maxMetadata {
		return actor.Errorf(actor.BadRequest, "a secret's metadata may have %d KiB", maxMetadata>>10)
	}
	return checkName(w.Name)
}

// Set makes a secret, or replaces its value. Each request that a guest begins afterwards has the new value.
func (v *Vault) Set(ctx context.Context, w Write) (actor.Secret, error) {
	if err := w.check(); err != nil {
		return actor.Secret{}, err
	}
	stored, err := v.registry.Change(ctx, w.Owner, w.Name, func(s *actor.StoredSecret) error {
		isNew := s.Version == 0
		if isNew && w.When == OnlyIfExists {
			return actor.Errorf(actor.NotFound, "there is no secret %q", w.Name)
		}
		if !isNew && w.When == OnlyIfNew {
			return actor.Errorf(actor.Conflict, "secret %q exists: update it, or use another name", w.Name)
		}
		s.Version++
		s.Updated = time.Now().UTC().Truncate(time.Millisecond)
		if isNew {
			s.Created = s.Updated
		}
		if w.Metadata != nil {
			s.Metadata = w.Metadata
		}
		s.Encrypted = v.aead.Seal(nil, nil, []byte(w.Value), label("secret", w.Owner, w.Name))
		return nil
	})
	return stored.Shown(), err
}

// Describe returns all that is known of a secret, except its value.
func (v *Vault) Describe(ctx context.Context, owner, name string) (actor.Secret, error) {
	if err := checkName(name); err != nil {
		return actor.Secret{}, err
	}
	stored, err := v.registry.Get(ctx, owner, name)
	return stored.Shown(), err
}

// Delete removes a secret. Each request that needs it afterwards is refused.
func (v *Vault) Delete(ctx context.Context, owner, name string) error {
	if err := checkName(name); err != nil {
		return err
	}
	return v.registry.Delete(ctx, owner, name)
}

// List describes up to limit of an owner's secrets, whose names follow after. next is where to go on, or is empty at the end.
func (v *Vault) List(ctx context.Context, owner, after string, limit int) (secrets []actor.Secret, next string, err error) {
	page, more, err := v.registry.List(ctx, owner, after, limit)
	secrets = []actor.Secret{}
	for _, stored := range page {
		secrets = append(secrets, stored.Shown())
		if more {
			next = stored.Name
		}
	}
	return secrets, next, err
}

// value reads and decrypts a secret.
func (v *Vault) value(ctx context.Context, owner, name string) (string, error) {
	stored, err := v.registry.Get(ctx, owner, name)
	if err != nil {
		return "", err
	}
	value, err := v.aead.Open(nil, nil, stored.Encrypted, label("secret", owner, name))
	return string(value), err
}
