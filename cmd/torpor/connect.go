package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/support/textfile"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// findCluster is the advice for a user whose shell does not point at a cluster.
const findCluster = `For a cluster on this machine: eval "$(torpor env --dir DIR)", with the --dir of ` + "`torpor up`"

// shellWord quotes text, if need be, so that a shell reads it as one word.
func shellWord(text string) string {
	if regexp.MustCompile(`^[\w./:,-]+$`).MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// newClient returns a plain client of the router that TORPOR_URL, TORPOR_TOKEN and TORPOR_CA describe.
func newClient() (*client.Client, error) {
	token, err := textfile.Decode([]byte(os.Getenv("TORPOR_TOKEN"))) // It is often set from a file.
	if err != nil {
		return nil, fmt.Errorf("TORPOR_TOKEN: %w", err)
	}
	c := client.New(cmp.Or(os.Getenv("TORPOR_URL"), "http://127.0.0.1:7420"), strings.TrimSpace(string(token)))
	if c.Token == "" {
		return nil, errors.New("TORPOR_TOKEN is not set\n" + findCluster +
			".\nFor another, set TORPOR_URL, and TORPOR_TOKEN from `torpor token create` or `torpor secret token`")
	}
	first, _, _ := strings.Cut(c.URL, ",") // For a benchmark, TORPOR_URL may be a list.
	u, err := url.Parse(first)
	if err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
		return nil, fmt.Errorf("TORPOR_URL is %q\nWrite it as http://HOST:7420 or https://HOST:7420", c.URL)
	}
	if file := os.Getenv("TORPOR_CA"); file != "" {
		return c, c.TrustFile(file)
	}
	return c, nil
}

// otherRouters returns the routers in TORPOR_ROUTERS other than url. It ignores a list that lacks url, because such a list is left
// over from another cluster, which must not get this one's token.
func otherRouters(url string) []string {
	var all []string
	for router := range strings.SplitSeq(os.Getenv("TORPOR_ROUTERS"), ",") {
		all = append(all, strings.TrimRight(strings.TrimSpace(router), "/"))
	}
	if !slices.Contains(all, url) {
		return nil
	}
	return slices.DeleteFunc(all, func(router string) bool { return router == url || router == "" })
}

// oneRound returns a value for Client.KeepTrying that gives each router one try.
func oneRound(others []string) func(error, int, time.Duration) bool {
	return func(_ error, tries int, _ time.Duration) bool { return tries <= len(others) }
}

func waitFlag(cmd *cobra.Command, wait time.Duration) {
	cmd.Flags().Duration("wait", wait, "how long to keep trying while the cluster is full or out of reach")
}

// errSilent is the cause with which a command's context ends when every router has stopped answering.
var errSilent = errors.New("no router answers")

// retryingClient returns a client that retries for as long as --wait says. It calls giveUp if every router is frozen for that long.
func retryingClient(cmd *cobra.Command, giveUp context.CancelCauseFunc) (*client.Client, error) {
	plain, err := newClient()
	if err != nil {
		return nil, err
	}
	c := withRetries(cmd, plain, func(err error) { progress(cmd).Say("Still trying: %v", err) })
	go watchForSilence(cmd.Context(), cmd, plain, giveUp)
	return c, nil
}

// withRetries returns a client that goes round the routers for as long as --wait says. onFailure is told of each try that fails.
func withRetries(cmd *cobra.Command, plain *client.Client, onFailure func(error)) *client.Client {
	var reached atomic.Bool
	plain.HTTP.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := (&net.Dialer{Timeout: 10 * time.Second}).DialContext(ctx, network, addr)
		if err == nil {
			reached.Store(true)
		}
		return conn, err
	}
	others := otherRouters(plain.URL)
	c := plain.Retrying(others...)
	c.KeepTrying = func(err error, tries int, spent time.Duration) bool {
		limit, _ := cmd.Flags().GetDuration("wait")
		onFailure(err)
		if client.Code(err) == "" && tries <= len(others) {
			return true // Some router has not been tried yet.
		}
		// If no router ever took a connection, the address is most likely a mistake, so the error is reported at once.
		return spent < limit && (reached.Load() || cmd.Flags().Changed("wait"))
	}
	return c
}

// watchForSilence calls giveUp if a health check gets no answer within --wait. A guest may take an hour
// to answer a request, so only a separate check can tell that the router is frozen.
func watchForSilence(ctx context.Context, cmd *cobra.Command, plain *client.Client, giveUp context.CancelCauseFunc) {
	// A router that refuses connections does not count as silent: it may be stopping, and still answer the requests that it has.
	others := otherRouters(plain.URL)
	probe := plain.Retrying(others...)
	probe.KeepTrying = oneRound(others)
	limit, _ := cmd.Flags().GetDuration("wait")
	limit = max(limit, 10*time.Second)
	for wait.Sleep(ctx, 2*time.Second) == nil {
		asking, cancel := context.WithTimeout(ctx, limit)
		if probe.Healthy(asking) != nil && asking.Err() != nil {
			giveUp(fmt.Errorf("%w, for %v now", errSilent, limit))
		}
		cancel()
	}
}
