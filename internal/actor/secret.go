package actor

import (
	"cmp"
	"strings"
	"time"
)

// AdminOwner is the owner of the secrets that admins' tokens set. Any other owner is "prefix:TEXT" or "actor:ID".
const AdminOwner = "admin"

// ActorOwnerPrefix begins the owners that are actors. Each actor of an id has secrets of its own, so such an owner is stored
// as "actor:ID/LIFE". Releases that had no lives stored "actor:ID", which a client knows as FirstLife.
const (
	ActorOwnerPrefix = "actor:"
	FirstLife        = "0"
)

// SplitOwner returns a stored owner as a client sees it. life is empty unless the owner is an actor.
func SplitOwner(stored string) (owner, life string) {
	if !strings.HasPrefix(stored, ActorOwnerPrefix) {
		return stored, ""
	}
	owner, life, _ = strings.Cut(stored, "/")
	return owner, cmp.Or(life, FirstLife)
}

// Secret describes a value, such as an API key, that nodes add to a guest's outbound requests. It does not have the value.
type Secret struct {
	// Owner is the scope of the token that set the secret. Each owner has names of its own.
	Owner string `json:"owner"`
	// Life tells an owner that is an actor from the earlier and later actors of its id. In the registry it is a part of Owner.
	Life string `json:"life,omitempty"`
	Name string `json:"name"`
	// Version counts the values that the secret has had.
	Version  int64             `json:"version"`
	Metadata map[string]string `json:"metadata,omitempty"`
	Created  time.Time         `json:"created"`
	Updated  time.Time         `json:"updated"`
}

// StoredSecret is a secret as the registry keeps it.
type StoredSecret struct {
	Secret
	Encrypted []byte `json:"encrypted"`
}

// Shown returns what a client may know of the secret.
func (s StoredSecret) Shown() Secret {
	s.Owner, s.Life = SplitOwner(s.Owner)
	return s.Secret
}

// EgressHeader is a header that the node sets on each of a guest's HTTPS requests to one host.
type EgressHeader struct {
	// Host is a name, *.DOMAIN or an IPv4 address, and then :PORT if that is not 443.
	Host string `json:"host"`
	Name string `json:"name"`
	// Value is text in which ${secrets.NAME} stands for the value of one of Owner's secrets.
	Value string `json:"value"`
	Owner string `json:"owner,omitempty"`
	// Life is as in Secret. A request that leaves it out means the actor that has the id now, or else the next.
	Life string `json:"life,omitempty"`
	// Encrypted takes the place of a Value that is itself confidential, as those of E2B's API are. No call takes or returns it.
	Encrypted string `json:"encrypted,omitempty"`
}

// Redacted returns a copy of headers that may be shown to a client. It is never nil.
func Redacted(headers []EgressHeader) []EgressHeader {
	shown := make([]EgressHeader, len(headers))
	for i, h := range headers {
		h.Encrypted = ""
		h.Owner, h.Life = SplitOwner(h.Owner)
		shown[i] = h
	}
	return shown
}
