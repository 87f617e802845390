package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
)

// Limits are an actor's own, in place of its template's. In a request, one that is zero or nil stays as it is.
type Limits struct {
	Memory int64   `json:"memory,omitzero"` // Memory is in bytes.
	Disk   int64   `json:"disk,omitzero"`   // Disk is in bytes.
	CPUs   float64 `json:"cpus,omitzero"`
	// AllowEgress replaces the whole list. One that is empty, but not nil, allows nothing.
	AllowEgress []string `json:"allow_egress,omitzero"`
	// EgressHeaders replaces the whole list. One that is empty, but not nil, adds no header.
	EgressHeaders []EgressHeader `json:"egress_headers,omitzero"`
	// Privileged lets the guest run containers and mount file systems, from its next boot. False takes that away at once.
	// In an answer it is nil unless it is true.
	Privileged *bool `json:"privileged,omitzero"`
}

// CreateActorWithLimits is CreateActor for an actor that has limits of its own. Only an admin may give it more than its template does.
func (c *Client) CreateActorWithLimits(ctx context.Context, id, template string, limits Limits) error {
	return c.CreateActorWith(ctx, id, template, ActorOptions{Limits: limits})
}

// SetLimits changes an actor's limits, with no reboot. Only an admin may raise one.
func (c *Client) SetLimits(ctx context.Context, id string, limits Limits) (a Actor, err error) {
	body, err := json.Marshal(limits)
	if err != nil {
		return a, err
	}
	_, err = c.callAPI(ctx, http.MethodPatch, actorPath(id), bytes.NewReader(body), &a)
	return a, err
}
