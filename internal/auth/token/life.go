package token

import (
	"crypto/rand"
	"strings"
)

// NewLife returns a Grant.Life whose secrets are apart from those of every other actor of its id.
func NewLife() string { return "/" + strings.ToLower(rand.Text()[:16]) }

// NewFirstLife returns a Grant.Life of the kind that older releases made. It has the secrets that they stored for its id.
func NewFirstLife() string { return rand.Text() }

// HasOwnSecrets reports whether a life is from NewLife.
func HasOwnSecrets(life string) bool { return strings.HasPrefix(life, "/") }
