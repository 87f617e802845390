package mcpserver

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/torpor-dev/torpor/client"
)

// pageSize is how many sandboxes one list has.
const pageSize = 100

// mostTTL is ten years, in seconds. It keeps a time.Duration from overflowing.
const mostTTL = 10 * 365 * 24 * 3600

func (t tools) addSandboxTools(s *mcp.Server) {
	add(s, "create_sandbox", adds, "Make a sandbox. If one exists as asked already, it is returned as it is.", t.create)
	add(s, "list_sandboxes", reads, "List the sandboxes that you may use, without waking them.", t.list)
	add(s, "delete_sandbox", destroys, "Delete a sandbox, with its files and processes. Its snapshots and forks stay.", t.delete)
	add(s, "fork_sandbox", adds, "Make new sandboxes with this one's files, memory and running processes. It goes on unchanged.", t.fork)
	add(s, "snapshot_sandbox", adds, "Keep a sandbox's files, memory and processes under a name, to rewind to or to use as a template.",
		t.snapshot)
	add(s, "rewind_sandbox", destroys, "Take a sandbox back to one of its snapshots. All that it has done since is given up.", t.rewind)
	add(s, "list_templates", reads, "List the templates and snapshots that a sandbox can be made from.", t.templates)
	add(s, "delete_snapshot", destroys, "Delete a snapshot that no sandbox was made from.", t.deleteSnapshot)
}

type sandboxID struct {
	ID string `json:"id" jsonschema:"The sandbox's id."`
}

type done struct {
	Done bool `json:"done"`
}

type sandbox struct {
	ID       string    `json:"id"`
	Template string    `json:"template"`
	State    string    `json:"state" jsonschema:"running, waiting or asleep. Any tool wakes a sandbox that is asleep."`
	Created  time.Time `json:"created,omitzero"`
	Expires  time.Time `json:"expires,omitzero"`
}

func sandboxOf(a client.Actor) sandbox {
	return sandbox{ID: a.ID, Template: a.Template, State: a.State, Created: a.Created, Expires: a.Expires}
}

type createArgs struct {
	ID       string `json:"id" jsonschema:"Up to 63 lower-case letters, digits and hyphens. A token may allow only ids with its prefix."`
	Template string `json:"template,omitempty" jsonschema:"A template or a snapshot. The default is base: Debian, Python, Node and gcc."`
	TTL      *int64 `json:"ttl_seconds,omitempty" jsonschema:"Delete it after so long. By default it stays."`
}

func (t tools) create(ctx context.Context, in createArgs) (sandbox, error) {
	ttl, err := inRange("ttl_seconds", in.TTL, 0, 1, mostTTL)
	if err != nil {
		return sandbox{}, err
	}
	err = t.api.CreateActorWith(ctx, in.ID, cmp.Or(in.Template, "base"), client.ActorOptions{TTL: time.Duration(ttl) * time.Second})
	if err != nil {
		return sandbox{}, err
	}
	a, err := t.api.Actor(ctx, in.ID)
	return sandboxOf(a), err
}

type listArgs struct {
	Prefix string `json:"prefix,omitempty" jsonschema:"List only the ids that begin so."`
	After  string `json:"after,omitempty" jsonschema:"The last page's next."`
}

type page struct {
	Sandboxes []sandbox `json:"sandboxes"`
	Next      string    `json:"next,omitempty" jsonschema:"It is set if there may be more."`
}

func (t tools) list(ctx context.Context, in listArgs) (page, error) {
	actors, next, err := t.api.ActorsWithPrefix(ctx, in.Prefix, in.After, pageSize)
	out := page{Sandboxes: []sandbox{}, Next: next}
	for _, a := range actors {
		out.Sandboxes = append(out.Sandboxes, sandboxOf(a))
	}
	return out, err
}

func (t tools) delete(ctx context.Context, in sandboxID) (done, error) {
	return done{true}, t.api.DeleteActor(ctx, in.ID)
}

type forkArgs struct {
	sandboxID
	NewIDs []string `json:"new_ids" jsonschema:"The ids of up to 100 new sandboxes. All are made, or none is."`
}

func (t tools) fork(ctx context.Context, in forkArgs) (done, error) {
	_, err := t.api.Fork(ctx, in.ID, in.NewIDs...)
	return done{true}, err
}

type snapshotName struct {
	Snapshot string `json:"snapshot" jsonschema:"The snapshot's name, which follows the rules of a sandbox's id."`
}

type snapshotArgs struct {
	sandboxID
	snapshotName
}

func (t tools) snapshot(ctx context.Context, in snapshotArgs) (done, error) {
	_, err := t.api.Snapshot(ctx, in.ID, in.Snapshot)
	return done{true}, err
}

func (t tools) rewind(ctx context.Context, in snapshotArgs) (done, error) {
	_, err := t.api.Rewind(ctx, in.ID, in.Snapshot)
	return done{true}, err
}

type templateList struct {
	Templates []string `json:"templates"`
	Snapshots []string `json:"snapshots"`
}

func (t tools) templates(ctx context.Context, _ struct{}) (templateList, error) {
	all, err := t.api.Templates(ctx)
	out := templateList{Templates: []string{}, Snapshots: []string{}}
	for _, template := range all {
		if template.Snapshot {
			out.Snapshots = append(out.Snapshots, template.Name)
		} else {
			out.Templates = append(out.Templates, template.Name)
		}
	}
	return out, err
}

func (t tools) deleteSnapshot(ctx context.Context, in snapshotName) (done, error) {
	template, err := t.api.Template(ctx, in.Snapshot)
	switch {
	case client.Code(err) == client.Forbidden: // The cluster lets a token that may list no templates delete only snapshots.
	case err != nil:
		return done{}, err
	case !template.Snapshot:
		return done{}, fmt.Errorf("%s is a template, and no snapshot", in.Snapshot)
	}
	return done{true}, t.api.DeleteTemplate(ctx, in.Snapshot)
}
