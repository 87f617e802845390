package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"

	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
)

// answerRouters makes s serve the routers that are no node's. See lone_router.go.
func (d *daemon) answerRouters(s *http.Server) {
	peer.SteadyQuestion.Handle(s, func(bool) (bool, error) { return d.serving.Load() && !d.session.Recovering(), nil })
	peer.PrepareQuestion.HandleLong(s, func(ctx context.Context, p peer.Prepare) (bool, error) { return true, d.prepare(ctx, p) })
	routers := new(rollCall)
	peer.RouterNotice.Handle(s, routers.hear)
	peer.RoutersQuestion.Handle(s, routers.list)
	peer.HandleTunnels(s, d.dialOwnAPI)
}

var errNotServing = errors.New("the node is starting or stopping")

// dialOwnAPI connects to this node's port for clients.
func (d *daemon) dialOwnAPI(ctx context.Context) (net.Conn, error) {
	if !d.serving.Load() || d.stopping.Load() {
		return nil, errNotServing
	}
	if d.listener.TLS != nil { // The other end is this process, whose certificate need not name its address.
		return (&tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}}).DialContext(ctx, "tcp", d.ownAPIAddr())
	}
	return new(net.Dialer).DialContext(ctx, "tcp", d.ownAPIAddr())
}

// prepare answers peer.PrepareQuestion.
func (d *daemon) prepare(ctx context.Context, p peer.Prepare) (err error) {
	if !d.serving.Load() || d.stopping.Load() || d.base == nil {
		return errNotServing
	}
	if !p.Copy {
		return d.base.Make(ctx, p.Template)
	}
	var needed registry.CopyNeeded
	if needed.Source, err = d.registry.Templates().Get(ctx, p.Template); err != nil {
		return err
	}
	if p.Tenant != "" {
		account, err := d.registry.Tenants().Get(ctx, p.Tenant)
		if err != nil {
			return err
		}
		needed.Owner = account.Tenant
	}
	return d.copier.copy(ctx, needed)
}
