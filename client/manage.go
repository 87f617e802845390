package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

type (
	// Spec describes a template. Limits that are zero get their defaults.
	Spec = actor.Spec
	// Template is a named Spec.
	Template = actor.Template
	// SeqRange is a run of requests, both ends included.
	SeqRange = actor.SeqRange
)

// Actor is an actor's status.
type Actor struct {
	ID         string     `json:"id"`
	Template   string     `json:"template"`
	State      string     `json:"state"` // "running" or "asleep"
	Node       string     `json:"node"`
	Epoch      uint64     `json:"epoch"`
	Checkpoint uint64     `json:"checkpoint"`
	Rollbacks  uint64     `json:"rollbacks"`
	Lost       []SeqRange `json:"lost"`
	Group      []string   `json:"group"`                // the nodes on whose machines its packs belong
	CrashLoop  *CrashLoop `json:"crash_loop,omitempty"` // nil unless it crashes at each wake
	Build      string     `json:"build,omitempty"`      // the sandbox build that its memory needs, if it has any
	Limits                // in force: its own, or else its template's
}

// CrashLoop describes an actor whose guest was about to exit when its checkpoint was cut.
type CrashLoop struct {
	Crashes  uint64    `json:"crashes"` // since that checkpoint
	Cause    string    `json:"cause"`
	NextWake time.Time `json:"next_wake"` // the earliest
}

// Node is a live node.
type Node struct {
	Name        string `json:"name"`
	Workers     int    `json:"workers"`
	FreeWorkers int    `json:"free_workers"`
	State       string `json:"state"`                 // "serving", "draining", "drained" or "unreachable"
	ActorsLeft  int    `json:"actors_left,omitempty"` // while it is draining
}

// Paused is the outcome of a pause.
type Paused struct {
	Checkpoint uint64 `json:"checkpoint"`
	Rollbacks  uint64 `json:"rollbacks"`
}

// Drop says which cached copies of an actor a pause drops.
type Drop string

// After a pause with each of these, the actor wakes from memory, disk or the store.
const (
	DropNothing Drop = ""
	DropMemory  Drop = "memory"
	DropAll     Drop = "true"
)

func actorPath(id string) string      { return "/v1/actors/" + url.PathEscape(id) }
func templatePath(name string) string { return "/v1/templates/" + url.PathEscape(name) }

// manage makes a call whose failure is an *Error, and decodes its answer into out, if that is not nil.
func (c *Client) manage(ctx context.Context, method, path string, body io.Reader, out any) (*Response, error) {
	resp, err := c.Do(ctx, method, path, nil, body)
	if err != nil {
		return nil, err
	}
	if resp.Status/100 != 2 {
		return nil, resp.problem()
	}
	if out != nil {
		if err := json.Unmarshal(resp.Body, out); err != nil {
			return nil, fmt.Errorf("decode the answer to %s %s: %w", method, path, err)
		}
	}
	return resp, nil
}

// CreateActor registers an actor. It succeeds too if the actor exists with that template.
func (c *Client) CreateActor(ctx context.Context, id, template string) error {
	body, _ := json.Marshal(map[string]string{"template": template})
	_, err := c.manage(ctx, http.MethodPut, actorPath(id), bytes.NewReader(body), nil)
	return err
}

// CreateActors registers any number of actors, much faster than CreateActor. After an error, some may have been.
func (c *Client) CreateActors(ctx context.Context, ids []string, template string) error {
	for some := range slices.Chunk(ids, 1000) {
		body, _ := json.Marshal(map[string]any{"template": template, "ids": some})
		if _, err := c.manage(ctx, http.MethodPost, "/v1/actors", bytes.NewReader(body), nil); err != nil {
			return err
		}
	}
	return nil
}

// Actor returns an actor's status, without waking it.
func (c *Client) Actor(ctx context.Context, id string) (a Actor, err error) {
	_, err = c.manage(ctx, http.MethodGet, actorPath(id), nil, &a)
	return a, err
}

// Actors returns up to limit actors whose ids follow after. next is empty on the last page.
func (c *Client) Actors(ctx context.Context, after string, limit int) (actors []Actor, next string, err error) {
	var page struct {
		Actors []Actor
		Next   string
	}
	query := url.Values{"after": {after}, "limit": {strconv.Itoa(limit)}}
	_, err = c.manage(ctx, http.MethodGet, "/v1/actors?"+query.Encode(), nil, &page)
	return page.Actors, page.Next, err
}

// ActorsWithPrefix is Actors for the ids that begin with prefix. It costs the same however many others there are.
func (c *Client) ActorsWithPrefix(ctx context.Context, prefix, after string, limit int) (actors []Actor, next string, err error) {
	if n := len(prefix); n > 0 { // no id has a ~, so none lies between this and the prefix
		after = max(after, prefix[:n-1]+string(rune(prefix[n-1]-1))+"~")
	}
	actors, next, err = c.Actors(ctx, after, limit)
	if !strings.HasPrefix(next, prefix) {
		next = ""
	}
	return slices.DeleteFunc(actors, func(a Actor) bool { return !strings.HasPrefix(a.ID, prefix) }), next, err
}

// DeleteActor ends an actor and frees its storage.
func (c *Client) DeleteActor(ctx context.Context, id string) error {
	_, err := c.manage(ctx, http.MethodDelete, actorPath(id), nil, nil)
	return err
}

// Pause returns once the actor is in a complete checkpoint and its worker is free.
func (c *Client) Pause(ctx context.Context, id string, drop Drop) (p Paused, err error) {
	resp, err := c.manage(ctx, http.MethodPost, actorPath(id)+"/pause"+optional("drop", string(drop)), nil, &p)
	if err != nil {
		return Paused{}, err
	}
	p.Rollbacks = resp.Number("Torpor-Rollbacks")
	return p, nil
}

// Resume wakes an actor ahead of need, on node if that is not empty.
func (c *Client) Resume(ctx context.Context, id, node string) error {
	_, err := c.manage(ctx, http.MethodPost, actorPath(id)+"/resume"+optional("node", node), nil, nil)
	return err
}

// Prefetch hints that a request for an actor is coming. The cluster brings the actor into RAM, with no worker.
// Prefetch does not wait for that. Call it when a model begins to answer.
func (c *Client) Prefetch(ctx context.Context, id string) error {
	_, err := c.manage(ctx, http.MethodPost, actorPath(id)+"/prefetch", nil, nil)
	return err
}

func optional(key, value string) string {
	if value == "" {
		return ""
	}
	return "?" + key + "=" + url.QueryEscape(value)
}

// CreateTemplate uploads a root file system as one flat tar stream, and returns once its command has booted.
func (c *Client) CreateTemplate(ctx context.Context, name string, spec Spec, tar io.Reader) (t Template, err error) {
	line, err := json.Marshal(spec)
	if err != nil {
		return t, err
	}
	body := io.MultiReader(bytes.NewReader(append(line, '\n')), tar)
	_, err = c.manage(ctx, http.MethodPut, templatePath(name), body, &t)
	return t, err
}

// Templates lists the templates.
func (c *Client) Templates(ctx context.Context) ([]Template, error) {
	var list struct{ Templates []Template }
	_, err := c.manage(ctx, http.MethodGet, "/v1/templates", nil, &list)
	return list.Templates, err
}

// Template returns one template. If there is none, the error's code is NotFound.
func (c *Client) Template(ctx context.Context, name string) (Template, error) {
	all, err := c.Templates(ctx)
	if err != nil {
		return Template{}, err
	} else if i := slices.IndexFunc(all, func(t Template) bool { return t.Name == name }); i >= 0 {
		return all[i], nil
	}
	return Template{}, &Error{Status: http.StatusNotFound, Code: NotFound, Detail: fmt.Sprintf("there is no template %q", name)}
}

// DeleteTemplate deletes a template that no actor uses.
func (c *Client) DeleteTemplate(ctx context.Context, name string) error {
	_, err := c.manage(ctx, http.MethodDelete, templatePath(name), nil, nil)
	return err
}

// Nodes lists the live nodes.
func (c *Client) Nodes(ctx context.Context) ([]Node, error) {
	var list struct{ Nodes []Node }
	_, err := c.manage(ctx, http.MethodGet, "/v1/nodes", nil, &list)
	return list.Nodes, err
}

// Healthy returns nil if the router serves.
func (c *Client) Healthy(ctx context.Context) error {
	_, err := c.manage(ctx, http.MethodGet, "/healthz", nil, nil)
	return err
}
