package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Member is any process of the cluster: a node, a store server or a registry member.
type Member = actor.Member

// Members is the state of the whole cluster. If it is Ready, any one process may be restarted.
type Members struct {
	Ready   bool     `json:"ready"`
	Members []Member `json:"members"`
	// Missing has the nodes that have died, or were stopped without a drain. They do not count for Ready, and MayStop leaves them out.
	Missing []Member `json:"missing,omitempty"`
	// Obstacles is set only by MayStop and Census, and has the reasons against Ready that no member shows.
	Obstacles []string `json:"obstacles,omitempty"`
	// Format is the one that the cluster writes. During an upgrade, some Members have a later one. MayStop leaves it out.
	Format int `json:"format,omitempty"`
	// Unreleased is set in a restored cluster that fires no timers or webhooks yet. It does not count for Ready.
	Unreleased bool `json:"unreleased,omitempty"`
}

func nodePath(name string) string { return "/v1/nodes/" + url.PathEscape(name) }

// Node describes one live node.
func (c *Client) Node(ctx context.Context, name string) (n Node, err error) {
	_, err = c.callAPI(ctx, http.MethodGet, nodePath(name), nil, &n)
	return n, err
}

// Drain has a node hand its actors over and take no more. It does not wait: Node shows the progress.
// Streams that are open may go on for the time given. The last node that serves is drained only with force.
// With force, a node that is dead or stopped is no longer reported as missing, and its State is "dismissed".
func (c *Client) Drain(ctx context.Context, name string, streams time.Duration, force bool) (n Node, err error) {
	query := url.Values{"streams": {streams.String()}, "force": {strconv.FormatBool(force)}}
	_, err = c.callAPI(ctx, http.MethodPost, nodePath(name)+"/drain?"+query.Encode(), nil, &n)
	return n, err
}

// Undrain has a node take actors again.
func (c *Client) Undrain(ctx context.Context, name string) (n Node, err error) {
	_, err = c.callAPI(ctx, http.MethodDelete, nodePath(name)+"/drain", nil, &n)
	return n, err
}

// Members examines every registry member, store server and live node.
func (c *Client) Members(ctx context.Context) (m Members, err error) {
	_, err = c.callAPI(ctx, http.MethodGet, "/v1/members", nil, &m)
	return m, err
}

// Census is like Members, but is Ready only if a count that begins with the call finds every pack with all its copies.
func (c *Client) Census(ctx context.Context) (m Members, err error) {
	_, err = c.callAPI(ctx, http.MethodGet, "/v1/members?census=true", nil, &m)
	return m, err
}

// MayStop is like Members, but Ready says whether every process of one machine, or else of one zone, may stop. Others may be down.
func (c *Client) MayStop(ctx context.Context, machine, zone string) (m Members, err error) {
	_, err = c.callAPI(ctx, http.MethodGet, "/v1/members?"+url.Values{"machine": {machine}, "zone": {zone}}.Encode(), nil, &m)
	return m, err
}

// FinishUpgrade raises the cluster's format to that of its programs, and returns it. The upgrade can then no longer be undone.
// The error has the code Conflict while any process is down, or runs an earlier release.
func (c *Client) FinishUpgrade(ctx context.Context) (format int, err error) {
	var answer struct{ Format int }
	_, err = c.callAPI(ctx, http.MethodPost, "/v1/upgrade/finish", nil, &answer)
	return answer.Format, err
}
