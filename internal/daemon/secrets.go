package daemon

import (
	"context"
	"fmt"

	"github.com/torpor-dev/torpor/internal/auth/vault"
	"github.com/torpor-dev/torpor/internal/sandbox/headerproxy"
)

// startSecrets makes the vault, and the proxy that adds its secrets to guests' requests. The keys of both follow from the
// data key, so they outlast a restart, a rebuild of the registry and a change of the join secret.
func (d *daemon) startSecrets(context.Context) (err error) {
	d.vault = vault.New(d.packKey.Derive("secrets"), d.registry.Secrets())
	d.proxy = &headerproxy.Proxy{
		Fill:  d.vault.Fill,
		Count: func(outcome string) { d.metrics.EgressRequests.WithLabelValues(outcome).Inc() },
	}
	if d.proxy.Roots, err = headerproxy.LoadRoots(d.EgressRoots); err != nil {
		return fmt.Errorf("read --egress-roots: %w", err)
	}
	d.proxy.Authority, err = headerproxy.NewAuthority(d.packKey.Derive("egress authority"))
	return err
}
