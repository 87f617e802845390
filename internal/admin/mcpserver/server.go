// Package mcpserver offers a cluster to an AI agent, as tools of the Model Context Protocol. docs/mcp.md describes them.
//
// The server is only a client of the HTTP API. So the cluster decides what its token may do, and no tool touches the machine
// that the server runs on. The tools say "sandbox" for an actor, because that is the word which models know.
package mcpserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/google/jsonschema-go/jsonschema"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/client/agent"
)

const instructions = `A sandbox is a Linux machine of your own. It sleeps while it is idle, and wakes with its files, memory and processes.
Make a snapshot before a risky step, and rewind to it if the step goes wrong. Fork a sandbox to try several things at once.
A crash can undo a sandbox's latest work. A tool then fails and says so: check that work before you go on.`

// tools holds what the tools share.
type tools struct {
	api  *client.Client
	wait time.Duration
}

// New returns a server whose tools call a cluster. wait is how long a call of a guest is tried while the cluster cannot take it.
// watch runs beside each call until its context ends, and may give the call up.
//
// Preconditions: api is Retrying, which is what makes a repeat safe and a rollback known.
func New(api *client.Client, version string, wait time.Duration, watch func(context.Context, func(cause error))) *mcp.Server {
	server := mcp.NewServer(&mcp.Implementation{Name: "torpor", Version: version}, &mcp.ServerOptions{Instructions: instructions})
	server.AddReceivingMiddleware(func(next mcp.MethodHandler) mcp.MethodHandler {
		return func(ctx context.Context, method string, req mcp.Request) (mcp.Result, error) {
			ctx, cancel := context.WithCancelCause(ctx)
			defer cancel(nil)
			go watch(ctx, cancel)
			return next(ctx, method, req)
		}
	})
	t := tools{api, wait}
	t.addSandboxTools(server)
	t.addCommandTools(server)
	t.addFileTools(server)
	return server
}

// These say what a tool does to a sandbox. A host uses them to decide which calls need its user's consent.
var (
	reads    = &mcp.ToolAnnotations{ReadOnlyHint: true}
	adds     = &mcp.ToolAnnotations{DestructiveHint: new(false)}
	destroys = &mcp.ToolAnnotations{DestructiveHint: new(true)}
)

const idPattern = "^[a-z0-9][a-z0-9-]{0,62}$"

// add adds a tool, whose schemas are derived from In and Out. The SDK refuses the arguments that do not fit.
func add[In, Out any](s *mcp.Server, name string, effect *mcp.ToolAnnotations, about string, run func(context.Context, In) (Out, error)) {
	handle := func(ctx context.Context, _ *mcp.CallToolRequest, in In) (*mcp.CallToolResult, Out, error) {
		out, err := run(ctx, in)
		if err != nil && ctx.Err() != nil && client.Code(err) != client.StateLost && !errors.Is(err, agent.ErrRolledBack) {
			detail := fmt.Sprint("it is not known whether the call had its effect: ", context.Cause(ctx))
			err = &client.Error{Status: http.StatusGatewayTimeout, Code: client.Unconfirmed, Detail: detail}
		}
		return nil, out, advise(err)
	}
	input, err := jsonschema.For[In](nil)
	if err != nil {
		panic(err) // In is one of this package's types.
	}
	if id := input.Properties["id"]; id != nil {
		id.Pattern = idPattern
	}
	mcp.AddTool(s, &mcp.Tool{Name: name, Description: about, InputSchema: input, Annotations: effect}, handle)
}

// advise adds what a model should do next to the errors after which a plain repeat would be wrong.
func advise(err error) error {
	refusal, _ := errors.AsType[*client.Error](err)
	switch {
	case refusal != nil && refusal.PutBack:
		return fmt.Errorf("%w. Every sandbox may have lost work. No tool works until this server is started again", err)
	case client.Code(err) == client.StateLost:
		return fmt.Errorf("this call did nothing, because the sandbox was rolled back and has lost recent work. "+
			"Check that work, and then call again: %w", err)
	case errors.Is(err, agent.ErrRolledBack):
		return fmt.Errorf("%w. Recent work is undone, and this call's may be undone or half done. Check both before you go on", err)
	case client.Code(err) == client.Unconfirmed:
		return fmt.Errorf("%w. Look at what it has done before you repeat it", err)
	}
	return err
}

// guest returns a client of a sandbox's guest agent. It fails once after each rollback, so that no tool builds on lost work unawares.
func (t tools) guest(ctx context.Context, in sandboxID) (*agent.Client, error) {
	status, err := t.api.ActorToBuildOn(ctx, in.ID)
	guest := agent.Client{API: t.api, Actor: in.ID, Wait: max(t.wait, time.Nanosecond)} // Zero would mean the default.
	return guest.BoundTo(status), err
}

// inRange returns a number that a tool was given, or usual if it was left out.
func inRange(name string, given *int64, usual, least, most int64) (int64, error) {
	if given == nil {
		return usual, nil
	}
	if *given < least || *given > most {
		return 0, fmt.Errorf("%s is %d, and must be from %d to %d", name, *given, least, most)
	}
	return *given, nil
}
