package client

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Labelling is an actor's labels and its expiry.
type Labelling = actor.Labelling

// Never is the TTL that takes an actor's expiry away.
const Never time.Duration = math.MaxInt64

// ActorOptions are what a new actor may have besides its template.
type ActorOptions struct {
	Limits
	Labels map[string]string `json:"labels,omitempty"`
	// TTL, unless it is zero, is how long the actor lasts before it is deleted.
	TTL time.Duration `json:"-"`
}

// creation is the body of a call that creates actors.
type creation struct {
	Template string   `json:"template"`
	IDs      []string `json:"ids,omitempty"`
	TTL      string   `json:"ttl,omitempty"`
	ActorOptions
}

func ttlText(ttl time.Duration) string {
	switch ttl {
	case 0:
		return ""
	case Never:
		return "never"
	}
	return ttl.String()
}

// CreateActorWith is CreateActor for an actor that has limits, labels or an expiry.
func (c *Client) CreateActorWith(ctx context.Context, id, template string, o ActorOptions) error {
	_, _, err := c.EnsureActor(ctx, id, template, o)
	return err
}

// EnsureActor is CreateActorWith, and also reports whether the actor is new. If it is not, its TTL has been running, so see its Expires.
// An actor that an attempt with a lost answer has made does not count as new.
func (c *Client) EnsureActor(ctx context.Context, id, template string, o ActorOptions) (a Actor, isNew bool, _ error) {
	body, err := json.Marshal(creation{Template: template, TTL: ttlText(o.TTL), ActorOptions: o})
	if err != nil {
		return a, false, err
	}
	resp, err := c.callAPI(ctx, http.MethodPut, actorPath(id), bytes.NewReader(body), &a)
	if err != nil {
		return a, false, err
	}
	a.UID = resp.Header.Get(headerUID)
	return a, resp.Status == http.StatusCreated, nil
}

// CreateActorsWith is CreateActors for actors that have labels or an expiry. They can have no limits of their own.
func (c *Client) CreateActorsWith(ctx context.Context, ids []string, template string, o ActorOptions) error {
	for batch := range slices.Chunk(ids, 1000) {
		if err := c.sendJSON(ctx, http.MethodPost, "/v1/actors", creation{template, batch, ttlText(o.TTL), o}, nil); err != nil {
			return err
		}
	}
	return nil
}

// SetLabels gives an actor some labels, and takes others off. It leaves the rest, and does not wake the actor.
func (c *Client) SetLabels(ctx context.Context, id string, set map[string]string, remove ...string) (a Actor, err error) {
	labels := map[string]*string{}
	for _, key := range remove {
		labels[key] = nil
	}
	for key, value := range set {
		labels[key] = &value
	}
	err = c.sendJSON(ctx, http.MethodPatch, actorPath(id), map[string]any{"labels": labels}, &a)
	return a, err
}

// SetTTL has an actor deleted after ttl from now, in place of any earlier expiry. ttl may be Never.
func (c *Client) SetTTL(ctx context.Context, id string, ttl time.Duration) (a Actor, err error) {
	err = c.sendJSON(ctx, http.MethodPatch, actorPath(id), map[string]string{"ttl": ttlText(ttl)}, &a)
	return a, err
}

// Filter selects actors. A field that is zero leaves none out.
type Filter struct {
	Prefix, Template, State string
	// Labels are KEY=VALUE pairs. The first is looked up in an index, so make that the rarest.
	Labels []string
	// UnusedFor keeps the actors that have had no work for so long.
	UnusedFor time.Duration
}

// FindActors is Actors for those that a filter selects. It reads as many pages as it takes to find limit of them.
func (c *Client) FindActors(ctx context.Context, f Filter, after string, limit int) (actors []Actor, next string, err error) {
	query := url.Values{"prefix": {f.Prefix}, "template": {f.Template}, "state": {f.State}, "labels": {strings.Join(f.Labels, ",")}}
	query.Set("unused_for", ttlText(f.UnusedFor))
	maps.DeleteFunc(query, func(_ string, values []string) bool { return values[0] == "" })
	query.Set("limit", strconv.Itoa(limit))
	actors = []Actor{}
	for {
		var page struct {
			Actors []Actor
			Next   string
		}
		query.Set("after", after)
		if _, err := c.callAPI(ctx, http.MethodGet, "/v1/actors?"+query.Encode(), nil, &page); err != nil {
			return nil, "", err
		}
		actors = append(actors, page.Actors...)
		if len(actors) > limit {
			return actors[:limit], actors[limit-1].ID, nil
		}
		if page.Next == "" || len(actors) == limit {
			return actors, page.Next, nil
		}
		after = page.Next
		query.Set("limit", "1000")
	}
}
