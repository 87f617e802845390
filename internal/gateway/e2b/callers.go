package e2b

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/registry"
)

// A program that connects for each job loses work as one client, and comes back as another. Only its API key links the two.
// So a client that connects is told of a rollback, unless every earlier client has been, or one that its key has connected since.

// These bound Workspace.Callers, and the Clients of each. What is forgotten only has somebody told again. They are judgements.
const (
	maxCallers       = 16
	maxCallerClients = 16
)

// callerKey returns the Caller.Key of an API key. One that is newer than the latest rollback has lost no work, but its program may
// get a key for each job. So all such keys of one parent are one caller, or else every job of that program would fail.
func callerKey(ws registry.Workspace, key registry.Token, rollbacks uint64) string {
	lineage := key.Grant.Lineage
	sawItEarlier := func(c registry.Caller) bool { return c.At == rollbacks && c.Since.Before(key.Created) }
	if len(lineage) > 0 && ws.Told == rollbacks && slices.ContainsFunc(ws.Callers, sawItEarlier) {
		return strings.Join(lineage[:len(lineage)-1], " ") + " new"
	}
	return strings.Join(lineage, " ")
}

// connectCaller numbers a client that connects with an API key, while the sandbox has had so many rollbacks.
func (s *Server) connectCaller(ctx context.Context, ws *registry.Workspace, key registry.Token, rollbacks uint64) client {
	caller := registry.Caller{Key: callerKey(*ws, key, rollbacks)}
	others := slices.Clone(ws.Callers)
	if i := slices.IndexFunc(others, func(other registry.Caller) bool { return other.Key == caller.Key }); i >= 0 {
		caller = others[i]
		others = slices.Delete(others, i, i+1)
	} else if len(others) == maxCallers && ws.ToldToAll() < rollbacks {
		caller.Told, _ = s.Registry.Workspaces().KeyTold(ctx, *ws, caller.Key) // If this fails, the key is only told again.
	}
	told := max(caller.Told, ws.ToldToAll())
	c := addClient(ws, told)
	if rollbacks > caller.At {
		caller.At = rollbacks
		caller.Since = time.Now()
		caller.Clients = nil
	}
	if told < rollbacks && rollbacks == caller.At {
		caller.Clients = append(slices.Clone(caller.Clients), uint64(c))
		if len(caller.Clients) > maxCallerClients {
			caller.Clients = slices.Delete(caller.Clients, 1, 2) // The first stays, for connectedAfter.
		}
		ws.Callers = appendKeeping(maxCallers, others, caller)
	}
	return c
}

// appendKeeping returns a copy of list that ends with last, and drops the first elements if there would be more than most.
func appendKeeping[T any](most int, list []T, last T) []T {
	return append(slices.Clone(list[max(0, len(list)-most+1):]), last)
}

// connectedAfter reports whether the client is known to have connected after so many rollbacks. Clients are numbered in order.
func (c client) connectedAfter(ws *registry.Workspace, rollbacks uint64) bool {
	return slices.ContainsFunc(ws.Callers, func(caller registry.Caller) bool {
		return caller.At >= rollbacks && len(caller.Clients) > 0 && client(caller.Clients[0]) <= c
	})
}

// callerIn returns the entry of the client's API key, if that lists the client. Otherwise it returns nil.
func (c client) callerIn(ws *registry.Workspace) *registry.Caller {
	for i, caller := range ws.Callers {
		if slices.Contains(caller.Clients, uint64(c)) {
			return &ws.Callers[i]
		}
	}
	return nil
}
