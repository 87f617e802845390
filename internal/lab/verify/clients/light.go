package clients

import (
	"context"
	"fmt"
	"strings"

	"github.com/torpor-dev/torpor/internal/lab/checker"
)

// LightTemplate returns the name of the template whose guests have no ballast. Only a scenario of the ladder has it.
func (c *Client) LightTemplate() string { return c.Template + "-light" }

// templateOf returns the template that an actor is made from.
func (c *Client) templateOf(actor checker.Actor) string {
	if strings.HasPrefix(actor.ID, c.LightTemplate()) {
		return c.LightTemplate()
	}
	return c.Template
}

// NewLight makes another canary, which has no ballast. Audit will cover it. NewLight is not safe for concurrent use.
func (c *Canary) NewLight(ctx context.Context) (*Canary, error) {
	actor := checker.Actor{ID: fmt.Sprint(c.LightTemplate(), "-", len(c.load.light))}
	c.load.light = append(c.load.light, &testActor{Actor: actor})
	_, err := c.retryUntilOK(ctx, checker.Op{Kind: checker.Create, Actor: actor}, c.Routers)
	return &Canary{Client: c.Client, load: c.load, actor: actor}, err
}
