package datakey

import (
	"context"
	"encoding/base64"
	"errors"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A change of the secret cannot reach the backups, which may be offline. So the new secret's file carries the opener of each earlier
// secret. An opener gives no token and no certificate, and opens nothing that the change has left in the cluster's store.

// Succession returns the text for the file of a new secret, with which LoadEarlier opens all that the old secret's does.
func Succession(oldKeys, newKeys *trust.Keys) string {
	old := openerOf(oldKeys)
	return newKeys.Text(append(oldKeys.Earlier(), base64.RawURLEncoding.EncodeToString(old[:]))...)
}

// LoadEarlier is Load for a backup, which may be under any of the cluster's earlier secrets.
func LoadEarlier(ctx context.Context, st store.ObjectStore, keys *trust.Keys) (*pack.Key, error) {
	key, err := Load(ctx, st, keys)
	for _, item := range keys.Earlier() {
		decoded, _ := base64.RawURLEncoding.DecodeString(item) // One that is cut short opens nothing.
		if errors.Is(err, ErrWrongSecret) && len(decoded) == len(opener{}) {
			key, err = opener(decoded).wrapper().load(ctx, st)
		}
	}
	return key, err
}
