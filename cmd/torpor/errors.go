package main

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/console"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
)

// These are the exit statuses. docs/cli.md says what each means.
const (
	statusFailed     = 1
	statusUsage      = 2
	statusTryLater   = 3
	statusUnknown    = 4
	statusRolledBack = 5
	statusStopped    = 130

	// The commands exec and shell pass on the status of what they ran. Like Docker, they use these two for their own failures.
	statusOurFault = 125
	statusNotFound = 127
)

// exitError ends the program with a status of its own, and says nothing if err is nil.
// The first line of any error says what is wrong, and the rest what to do.
type exitError struct {
	status int
	err    error
}

func (e exitError) Error() string { return fmt.Sprint(e.err) }
func (e exitError) Unwrap() error { return e.err }

func usageError(format string, args ...any) error {
	return exitError{statusUsage, fmt.Errorf(format, args...)}
}

// advise gives the error of a client command an exit status, and adds a line that says what to do next.
func advise(cmd *cobra.Command, c *client.Client, args []string, err error) error {
	if _, hasStatus := errors.AsType[exitError](err); hasStatus {
		return err
	}
	withAdvice := func(status int, format string, args ...any) error {
		return exitError{status, fmt.Errorf("%w\n%s", err, fmt.Sprintf(format, args...))}
	}
	refusal, _ := errors.AsType[*client.Error](err)
	_, untrusted := errors.AsType[x509.UnknownAuthorityError](err)
	code := client.Code(err)
	cause := context.Cause(cmd.Context())
	next := "Run it again, or look with `torpor status`"
	if cmd.Name() == "call" && refusal != nil {
		next = fmt.Sprintf("To find out, run it again with --id %s. It will not run twice", shellWord(refusal.Key))
	}
	if cmd.Name() == "exec" {
		next = "Look at what the command has done before you run it again"
	}
	switch {
	case errors.Is(cause, errSilent):
		err = &client.Error{Status: 504, Code: client.Unconfirmed, Detail: cause.Error(), Key: cmp.Or(refusal, &client.Error{}).Key}
		return withAdvice(statusUnknown, "Is the node at %s frozen or cut off? %s", c.URL, next)
	case cause != nil && (errors.Is(err, context.Canceled) || errors.Is(err, cause)):
		err = errors.New("stopped")
		if code == client.Unconfirmed && cmd.Name() == "call" {
			return withAdvice(statusStopped, "The request may have run. %s", next)
		}
		return withAdvice(statusStopped, "What the cluster had begun may still take effect")
	case code == client.Unconfirmed:
		return withAdvice(statusUnknown, "%s", next)
	case refusal != nil && (refusal.NeedsReboot || code == client.NotDelivered && blamesStoredData(refusal.Detail)):
		// The error already says what to do, and another try would not help.
		return err
	case code == client.NotDelivered || code == client.Overloaded:
		return withAdvice(statusTryLater, "It is safe to try again, with a longer --wait if need be. `torpor status` shows the free workers")
	case cmd.Name() == "call" && (code == client.StateLost || code == client.RolledBack):
		return withAdvice(statusRolledBack, "%s", describeLoss(cmd.Context(), c, args[0]))
	case cmd.Name() == "call" && code == client.Interrupted:
		return withAdvice(statusUnknown,
			"The request began, and its id is spent. `torpor actor timeline %s` shows whether a crash undid it", args[0])
	case code == client.AlreadyRan:
		return withAdvice(statusUnknown, "The request has taken effect, and only its answer is missing. With another id it would run again")
	case code == client.Unauthenticated:
		refusal.Detail = fmt.Sprintf("%s does not take TORPOR_TOKEN: it is wrong, has ended, or is for another cluster", c.URL)
		return withAdvice(statusFailed, findCluster)
	case code == client.NotFound && strings.HasPrefix(refusal.Detail, "there is no actor"):
		refusal.Detail, _, _ = strings.Cut(refusal.Detail, ": ") // The rest is advice for users of the HTTP API.
		return withAdvice(statusFailed, "`torpor actor list` shows them, and `torpor actor create ID` makes one")
	case code == client.NotFound && strings.HasPrefix(refusal.Detail, "there is no template"):
		refusal.Detail, _, _ = strings.Cut(refusal.Detail, ": ")
		return withAdvice(statusFailed, "`torpor template list` shows them, and `torpor template create` makes one")
	case refusal != nil && code == "":
		return withAdvice(statusFailed, "That is not an answer of Torpor's. Is TORPOR_URL (%s) right, and should it be https?", c.URL)
	case cannotReachRouter(err, c.URL):
		return withAdvice(statusTryLater, "Is Torpor running at %s? Start it with `torpor up`, or set TORPOR_URL", c.URL)
	case untrusted:
		return withAdvice(statusFailed, "Set TORPOR_CA to a PEM file with the certificate of the authority that signed the router's")
	}
	return err
}

// blamesStoredData reports whether a refusal's detail says that the actor's checkpoint cannot be read as it is.
func blamesStoredData(detail string) bool {
	return strings.Contains(detail, actor.ErrDamaged.Error()) || strings.Contains(detail, pack.ErrVersion.Error())
}

// cannotReachRouter reports whether err is a failure to connect, and may concern the router at url.
// A host name that was not found may be that of an image's registry instead.
func cannotReachRouter(err error, url string) bool {
	op, ok := errors.AsType[*net.OpError](err)
	if !ok || op.Op != "dial" {
		return false
	}
	if dns, ok := errors.AsType[*net.DNSError](err); ok && op.Addr == nil {
		return strings.Contains(url, "//"+dns.Name)
	}
	return true
}

// describeLoss says what an actor's latest crash has undone.
func describeLoss(ctx context.Context, c *client.Client, id string) string {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	next := fmt.Sprintf("See `torpor actor timeline %s`", id)
	a, err := c.Actor(ctx, id)
	if err != nil {
		return next
	}
	if n := len(a.Restores); n > 0 && uint64(a.Restores[n-1].NextSeq) == a.Rollbacks+1 { // That was its last rollback.
		return fmt.Sprintf("%s %s. Its rollback count is now %d", id, describeRestore(a.Restores[n-1]), a.Rollbacks)
	}
	if n := len(a.Lost); n > 0 {
		last := a.Lost[n-1]
		next = fmt.Sprintf("The last requests that it lost were %s%s. %s", span(last.First, last.Last), describeInPart(a, last), next)
	}
	return fmt.Sprintf("The rollback count of %s is now %d. %s", id, a.Rollbacks, next)
}

// describeInPart returns a warning if some of the lost requests were undone only in part, and otherwise nothing.
func describeInPart(a client.Actor, lost client.SeqRange) string {
	if !slices.ContainsFunc(a.InPart, func(part client.SeqRange) bool { return part.First <= lost.Last && lost.First <= part.Last }) {
		return ""
	}
	return fmt.Sprintf(", some only in part: see `torpor actor show %s` before you send them again", a.ID)
}

// servers lists the commands for which SIGINT is the usual way to stop. Their status says how that went.
var servers = []string{"up", "node", "router", "front", "cells", "store", "registry"}

// runsCommand reports whether a command passes on the status of one that it runs in an actor.
func runsCommand(cmd *cobra.Command) bool { return cmd.Name() == "exec" || cmd.Name() == "shell" }

// failsByInterrupt reports whether the failure of a command that has had SIGINT is to be put down to that.
func failsByInterrupt(cmd *cobra.Command, err error) bool {
	if exit, ok := errors.AsType[exitError](err); ok && exit.err == nil && runsCommand(cmd) {
		return exit.status == statusStopped // With any other status, the command in the actor has handled the signal.
	}
	return cmd.Parent() != cmd.Root() || !slices.Contains(servers, cmd.Name())
}

// report prints an error, as one line of JSON if args ask for that, and returns the exit status.
func report(w io.Writer, cmd *cobra.Command, args []string, err error) int {
	exit := exitError{statusFailed, err}
	errors.As(err, &exit)
	if exit.err == nil {
		return exit.status
	}
	status := exit.status
	if runsCommand(cmd) && status != statusNotFound {
		status = statusOurFault // Any other status could be mistaken for the command's own.
	}
	if dash := slices.Index(args, "--"); dash >= 0 {
		args = args[:dash]
	}
	// After a usage error the flags may not have been parsed, so look at the arguments too.
	if !wantsJSON(cmd) && !slices.Contains(args, "--json") {
		fmt.Fprintln(w, "torpor:", console.Harmless(err.Error()))
		return status
	}
	codes := map[int]string{statusUsage: "usage", statusTryLater: "unreachable", statusRolledBack: client.RolledBack, statusStopped: "stopped"}
	out := map[string]any{"code": cmp.Or(client.Code(err), codes[exit.status], "failed")}
	out["message"], out["hint"], _ = strings.Cut(err.Error(), "\n")
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		out["status"], out["request_id"] = refusal.Status, refusal.Key
	}
	json.NewEncoder(w).Encode(map[string]any{"error": out})
	return status
}
