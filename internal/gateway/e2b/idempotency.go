package e2b

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A call that makes sandboxes or a snapshot runs once for each idempotencyKey. Its answer is not stored: the ids follow from
// the attempt's seed, so a repeat finds what the first call made. See journal/e2b-idempotency.md.

// These error codes are E2B's.
const (
	keyMismatch   actor.Code = "idempotency_request_mismatch"
	keyInProgress actor.Code = "idempotency_in_progress"
	keyUnknown    actor.Code = "idempotency_outcome_unknown"
)

const (
	// maxIdempotencyKey is E2B's limit.
	maxIdempotencyKey = 255
	// An attempt is taken to have died with its router after longestAttempt. A repeat looks once in attemptPoll. Both are judgements.
	longestAttempt = 10 * time.Minute
	attemptPoll    = 200 * time.Millisecond
)

type attemptKey struct{}

// isRepeat reports whether an earlier call with the same key has succeeded. The handler must then only describe what that made.
func isRepeat(ctx context.Context) bool {
	a, _ := ctx.Value(attemptKey{}).(registry.Attempt)
	return a.Succeeded
}

// randomPart returns the end of the id of the nth thing that a call makes.
func randomPart(ctx context.Context, n int) string {
	text := rand.Text()
	if a, hasKey := ctx.Value(attemptKey{}).(registry.Attempt); hasKey {
		sum := sha256.Sum256(fmt.Append(nil, a.Seed, " ", n))
		text = base32.StdEncoding.EncodeToString(sum[:])
	}
	return strings.ToLower(text[:idLength])
}

// handleOnce adds a call that takes an idempotencyKey.
func (s *Server) handleOnce(pattern string, h func(http.ResponseWriter, *http.Request, token.Grant) error) {
	s.handle(pattern, func(w http.ResponseWriter, r *http.Request, g token.Grant) error {
		if r.Header.Get(peer.HeaderKey) == "" {
			return h(w, r, g)
		}
		a, err := s.beginAttempt(r, g)
		if err != nil {
			return err
		}
		// The work goes on if the client leaves, since that is when it will repeat the call.
		ctx := context.WithValue(context.WithoutCancel(r.Context()), attemptKey{}, a)
		err = h(w, r.WithContext(ctx), g)
		if a.Succeeded {
			return err
		}
		a.Succeeded = err == nil
		a.Unknown = err != nil && (actor.CodeOf(err) == actor.Unconfirmed || actor.CodeOf(err) == "")
		ending, cancel := withStepTimeout(ctx)
		defer cancel()
		_ = s.Registry.Workspaces().EndAttempt(ending, a) // If this fails, a repeat is refused, as after the death of this router.
		return err
	})
}

// beginAttempt returns the call's own attempt, or an earlier one that has succeeded. It waits for one that is in progress.
func (s *Server) beginAttempt(r *http.Request, g token.Grant) (a registry.Attempt, _ error) {
	key := r.Header.Get(peer.HeaderKey)
	if len(key) > maxIdempotencyKey {
		return a, actor.Errorf(actor.BadRequest, "idempotencyKey has %d bytes: use at most %d", len(key), maxIdempotencyKey)
	}
	body, err := readBody(r, httpx.MaxJSON)
	if err == nil {
		err = httpx.ChargeJSON(r, body)
	}
	if err != nil {
		return a, err
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	mac := hmac.New(sha256.New, []byte(s.Tokens.Mint(g))) // The body may hold secrets.
	fmt.Fprintf(mac, "%s %s", r.URL.EscapedPath(), body)
	ours := registry.Attempt{Digest: mac.Sum(nil)[:16], Seed: rand.Text(), Began: time.Now().UTC()}

	for ctx := r.Context(); ; {
		// A client that left in the middle of this step would leave an attempt that nobody ends.
		err := callRegistry(context.WithoutCancel(ctx), actor.NotDelivered, func(ctx context.Context) (err error) {
			a, err = s.Registry.Workspaces().BeginAttempt(ctx, cmp.Or(g.TenantID, g.Name), key, !g.Admin(), ours)
			return err
		})
		switch {
		case err != nil || a.Seed == ours.Seed:
			return a, err
		case !hmac.Equal(a.Digest, ours.Digest):
			return a, actor.Errorf(keyMismatch, "this idempotencyKey was used for another request, or with another API key: give each its own")
		case a.Succeeded:
			return a, nil
		case a.Unknown || time.Since(a.Began) > longestAttempt:
			return a, actor.Errorf(keyUnknown, "it is not known what the first call with this idempotencyKey made: look for that in the list")
		case time.Since(ours.Began) > waitFrom(ctx) || wait.Sleep(ctx, attemptPoll) != nil:
			return a, actor.Errorf(keyInProgress, "the first call with this idempotencyKey has not ended: try again")
		}
	}
}

// accessAgain returns the answer about a sandbox that an earlier call has made.
func (s *Server) accessAgain(r *http.Request, g token.Grant, id actor.ID) (map[string]any, error) {
	ws, _, err := s.load(r.Context(), id)
	if actor.CodeOf(err) == actor.NotFound {
		err = actor.Errorf(actor.Conflict, "sandbox %s of the first call with this idempotencyKey is gone: use a new key for another", id)
	}
	if err != nil {
		return nil, err
	}
	return s.access(r, g, ws, creator), nil
}
