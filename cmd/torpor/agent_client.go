package main

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/client/agent"
)

// agentFlags adds the flags of every command that uses the guest agent, and returns the value of --user.
func agentFlags(cmd *cobra.Command) (user *string) {
	waitFlag(cmd, 5*time.Minute)
	cmd.Flags().Uint64("expect-rollbacks", 0, "do nothing unless the actor's rollback count is still `N`")
	return cmd.Flags().StringP("user", "u", "", "the guest's user to act as (default: user, if there is one)")
}

// wakeAgent wakes an actor, and returns a client of its guest agent, whose calls fail after a rollback.
func wakeAgent(cmd *cobra.Command, c *client.Client, id, user string) (*agent.Client, error) {
	progress(cmd).Say("Waking %s", id)
	status, err := c.Actor(cmd.Context(), id)
	if err == nil && status.State == "asleep" {
		if err = c.Resume(cmd.Context(), id, ""); err == nil {
			status, err = c.Actor(cmd.Context(), id) // The wake may have found a crash.
		}
	}
	if err != nil {
		return nil, err
	}
	expected, _ := cmd.Flags().GetUint64("expect-rollbacks")
	hasExpectation := cmd.Flags().Changed("expect-rollbacks")
	if hasExpectation && expected != status.Rollbacks {
		refusal := &client.Error{
			Status: http.StatusPreconditionFailed,
			Code:   client.StateLost,
			Detail: fmt.Sprintf("nothing was done, since the actor's rollback count is not %d", expected),
		}
		return nil, exitError{statusRolledBack, fmt.Errorf("%w\n%s", refusal, describeLoss(cmd.Context(), c, id))}
	}

	// The agent's client retries for --wait by itself. So the API's client only goes round the routers that it cannot reach.
	api := *c
	inOneRound := oneRound(otherRouters(c.URL))
	api.KeepTrying = func(err error, tries int, spent time.Duration) bool {
		return client.Code(err) == "" && inOneRound(err, tries, spent)
	}
	limit, _ := cmd.Flags().GetDuration("wait")
	a := &agent.Client{API: &api, Actor: id, User: user, Wait: max(limit, time.Nanosecond)} // Zero would mean the default.
	var answered atomic.Bool
	a.OnRetry = func(err error) {
		if !answered.Load() { // After that, the terminal is the command's.
			progress(cmd).Say("Still trying: %v", err)
		}
	}
	a.OnAnswer = func(h http.Header) {
		if answered.Swap(true) {
			return
		}
		if cmd.Name() != "cp" {
			progress(cmd).Hide()
		}
		if !hasExpectation {
			warnOfRollback(cmd, c, id, &client.Response{Header: h})
		}
	}
	return a.BoundTo(status), nil
}
