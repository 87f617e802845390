package main

import (
	"context"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// found is `torpor cluster init`. It waits for the members.
func (f *fleet) found(ctx context.Context) error {
	keys, err := trust.New(secret)
	if err != nil {
		return err
	}
	reg, err := registry.Connect(ctx, memberAddrs(), keys, "", nil)
	if err != nil {
		return err
	}
	defer reg.Close()
	if len(f.servers) > 0 {
		return f.foundOnServers(ctx, reg, keys)
	}
	folder, err := store.NewFolder(f.store)
	if err != nil {
		return err
	}
	defer folder.Close()
	_, err = datakey.LoadOrCreate(ctx, folder, keys, reg, newLog("fleet"))
	return err
}
