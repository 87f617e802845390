package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
)

// Build is a sandbox build. Memory can be restored only by the build that saved it.
type Build struct {
	ID string `json:"id"`
	// NewestOn names the live nodes that boot guests on this build. If there are none, the build is old.
	NewestOn []string `json:"newest_on"`
	// Retired is set if nodes refuse to wake an actor on this build.
	Retired bool `json:"retired"`
	// Templates names the warm templates and snapshots whose memory this build saved.
	Templates []string `json:"templates"`
}

// OldBuilds stands, in ActorsOnBuild, for every build that is no live node's newest.
const OldBuilds = "old"

// Builds lists the sandbox builds that nodes boot on, that templates need, or that are retired.
func (c *Client) Builds(ctx context.Context) ([]Build, error) {
	var list struct{ Builds []Build }
	_, err := c.callAPI(ctx, http.MethodGet, "/v1/builds", nil, &list)
	return list.Builds, err
}

// ActorsOnBuild yields the actors whose memory needs a build, and ends after an error. It has the router look at every actor.
func (c *Client) ActorsOnBuild(ctx context.Context, build string) iter.Seq2[Actor, error] {
	return func(yield func(Actor, error) bool) {
		query := url.Values{"build": {build}, "limit": {"1000"}}
		for {
			var page struct {
				Actors []Actor
				Next   string
			}
			if _, err := c.callAPI(ctx, http.MethodGet, "/v1/actors?"+query.Encode(), nil, &page); err != nil {
				yield(Actor{}, err)
				return
			}
			for _, a := range page.Actors {
				if !yield(a, nil) {
					return
				}
			}
			if page.Next == "" {
				return
			}
			query.Set("after", page.Next)
		}
	}
}

// RetireBuild has every node refuse to wake an actor on a build. Such an actor keeps its memory until it is rebooted.
func (c *Client) RetireBuild(ctx context.Context, build string) error {
	_, err := c.callAPI(ctx, http.MethodPost, retirePath(build), nil, nil)
	return err
}

// UnretireBuild undoes RetireBuild.
func (c *Client) UnretireBuild(ctx context.Context, build string) error {
	_, err := c.callAPI(ctx, http.MethodDelete, retirePath(build), nil, nil)
	return err
}

func retirePath(build string) string { return "/v1/builds/" + url.PathEscape(build) + "/retire" }
