package e2b

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"hash"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// The SDK signs a URL with a hash of the file's path and the access token. E2B learns the sandbox from the host name, but
// under E2B_SANDBOX_URL nothing in the URL names it. So a router tries the tokens of the sandboxes that it has
// served lately, and then those of the newest. Anybody can ask for that, so it is bounded, and done for one at a time.
const (
	// recentSigners and newestSigners are how many E2B sandboxes of each kind are tried. They are judgements.
	recentSigners = 5000
	newestSigners = 2000
	// searchInterval is the least time between two searches of the registry.
	searchInterval = 100 * time.Millisecond
	// newestClients is how many connects of each E2B sandbox are tried at first, besides its creator. It is a judgement.
	newestClients = 63
)

// signers remembers the grants of the E2B sandboxes that may have signed a URL.
type signers struct {
	// turn is a lock that a context can give up on. It is held by the one search in progress.
	turn chan struct{}
	// These are guarded by turn. One search of the registry serves all who were waiting when it began.
	newest   []holders
	searched time.Time
	// oldTurn is such a lock for the search among older clients. That has no bound but its time, so it must hold up no other.
	oldTurn chan struct{}

	mu sync.Mutex
	// young and old hold the E2B sandboxes that were served lately. When young has recentSigners, it replaces old.
	young, old map[actor.ID]holders
	// waiting has the requests that are in a search or wait for one, by their address.
	waiting map[string]*line
}

var errManySearches = actor.Errorf(actor.Overloaded, "too many signed URLs are being looked up: add &sandbox=ID, or try again")

// line is the requests of one address that are in a search or wait for one. Only the one that holds front waits for
// signers.turn, so an address can delay each other by one search. The listener bounds the memory of all who wait.
type line struct {
	front   chan struct{}
	members int // members is guarded by signers.mu.
}

// awaitTurn returns once a request from an address may search. Unless there is an error, it must call done afterwards.
func (s *signers) awaitTurn(ctx context.Context, address string) (done func(), _ error) {
	l, leave := s.join(address)
	select {
	case l.front <- struct{}{}:
	case <-ctx.Done():
		leave()
		return nil, errManySearches
	}
	select {
	case s.turn <- struct{}{}:
	case <-ctx.Done():
		<-l.front
		leave()
		return nil, errManySearches
	}
	return func() {
		<-s.turn
		<-l.front
		leave()
	}, nil
}

// join counts a request among an address's line, until leave is called.
func (s *signers) join(address string) (l *line, leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l = s.waiting[address]
	if l == nil {
		l = &line{front: make(chan struct{}, 1)}
		s.waiting[address] = l
	}
	l.members++
	return l, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		l.members--
		if l.members == 0 {
			delete(s.waiting, address)
		}
	}
}

// holders describes the access tokens of one E2B sandbox. Any of its clients may hold one for any of its grants.
type holders struct {
	grants []token.Grant
	// newest is the place of the latest client. Places leave out the numbers that were skipped.
	newest  client
	skipped []registry.ClientGap
}

func holdersOf(ws registry.Workspace) holders {
	h := holders{ws.Grants, client(ws.Connects), ws.Skipped}
	for _, gap := range ws.Skipped {
		h.newest -= client(gap.Count)
	}
	return h
}

// at returns the client that has a place.
func (h holders) at(place client) client {
	for _, gap := range h.skipped {
		if place > client(gap.After) {
			place += client(gap.Count)
		}
	}
	return place
}

func (s *signers) remember(ws registry.Workspace) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.young == nil || len(s.young) >= recentSigners {
		s.old = s.young
		s.young = map[actor.ID]holders{}
	}
	s.young[ws.ID] = holdersOf(ws)
}

func (s *signers) recent() (all []holders) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range []map[actor.ID]holders{s.young, s.old} {
		all = slices.AppendSeq(all, maps.Values(m))
	}
	return all
}

var errBadSignature = actor.Errorf(actor.Unauthenticated,
	"the URL's signature fits no sandbox that has been used lately: if it is an older one's, add &sandbox=ID")

// signature is the signature of a URL, with the text around the token in what was hashed.
type signature struct {
	sum []byte
	// before has been fed the text that precedes the token.
	before hash.Cloner
	after  string
}

func signatureOf(r *http.Request) (signature, error) {
	q := r.URL.Query()
	operation := "write"
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		operation = "read"
	}
	// With a colon in the user's name, the signature for one file could pass for another's.
	sum, err := base64.RawStdEncoding.DecodeString(strings.TrimPrefix(q.Get("signature"), "v1_"))
	if err != nil || len(sum) != sha256.Size || strings.Contains(q.Get("username"), ":") {
		return signature{}, actor.Errorf(actor.Unauthenticated, "use the URL that downloadUrl or uploadUrl returns, or send %s", headerAccess)
	}
	sig := signature{sum: sum, before: sha256.New().(hash.Cloner)}
	_, _ = io.WriteString(sig.before, q.Get("path")+":"+operation+":"+q.Get("username")+":")
	if text := q.Get("signature_expiration"); text != "" {
		if end, err := strconv.ParseInt(text, 10, 64); err != nil || end < time.Now().Unix() || len(text) > 20 {
			return sig, actor.Errorf(actor.Unauthenticated, "signature is already expired")
		}
		sig.after = ":" + text
	}
	return sig, nil
}

// signer returns the access token that made sig, or "". It tries only creators and the newest clients.
func (s *Server) signer(sig signature, sandboxes ...holders) string {
	for _, sandbox := range sandboxes {
		for _, g := range sandbox.grants {
			text := s.Tokens.Mint(g)
			first := sandbox.newest - newestClients + 1
			found := sig.madeWith(text, sandbox, first, sandbox.newest)
			if found == "" && first > creator {
				found = sig.madeWith(text, sandbox, creator, creator)
			}
			if found != "" {
				return found
			}
		}
	}
	return ""
}

// oldSigner is signer for all the other clients. The sandboxes take turns, so that one with very many keeps out no other's.
func (s *Server) oldSigner(ctx context.Context, sig signature, sandboxes []holders) (string, error) {
	const step = 1024
	skipped := client(newestClients)
	isDone := func(h holders) bool { return h.newest <= skipped }
	if sandboxes = slices.DeleteFunc(sandboxes, isDone); len(sandboxes) == 0 {
		return "", nil
	}
	ctx, cancel := withStepTimeout(ctx)
	defer cancel()
	select {
	case s.signers.oldTurn <- struct{}{}:
		defer func() { <-s.signers.oldTurn }()
	case <-ctx.Done():
		return "", errManySearches
	}
	for ; len(sandboxes) > 0; sandboxes = slices.DeleteFunc(sandboxes, isDone) {
		for _, sandbox := range sandboxes {
			for _, g := range sandbox.grants {
				if text := sig.madeWith(s.Tokens.Mint(g), sandbox, sandbox.newest-skipped-step+1, sandbox.newest-skipped); text != "" {
					return text, nil
				}
			}
			if ctx.Err() != nil {
				return "", errManySearches
			}
		}
		skipped += step
	}
	return "", nil
}

// madeWith returns the form of an access token with which a client at the places from first to last made the signature, or "".
func (sig signature) madeWith(text string, sandbox holders, first, last client) string {
	shared, _ := sig.before.Clone() // SHA-256 can always be cloned.
	_, _ = io.WriteString(shared, text)
	for c := max(first, creator); c <= last; c++ {
		h, _ := shared.Clone()
		_, _ = io.WriteString(h, sandbox.at(c).suffix()+sig.after)
		if subtle.ConstantTimeCompare(h.Sum(nil), sig.sum) == 1 {
			return text + sandbox.at(c).suffix()
		}
	}
	return ""
}

// signedBy returns the access token that has signed a request for a file. id may be empty.
func (s *Server) signedBy(r *http.Request, id actor.ID) (string, error) {
	sig, err := signatureOf(r)
	if err != nil {
		return "", err
	}
	if id == "" {
		id = actorOf(r.URL.Query().Get("sandbox"))
	}
	text := ""
	var tried []holders
	if id != "" {
		var ws registry.Workspace
		if ws, _, err = s.load(r.Context(), id); actor.CodeOf(err) == actor.NotFound {
			err = nil
		}
		tried = []holders{holdersOf(ws)}
		text = s.signer(sig, tried...)
	} else {
		err = callRegistry(r.Context(), actor.NotDelivered, func(ctx context.Context) (err error) {
			address, _, _ := net.SplitHostPort(r.RemoteAddr)
			text, tried, err = s.search(ctx, sig, address)
			return err
		})
	}
	if err == nil && text == "" {
		text, err = s.oldSigner(r.Context(), sig, tried)
	}
	if err == nil && text == "" {
		err = errBadSignature
	}
	return text, err
}

// search returns the access token that made sig, when nothing names the E2B sandbox.
// If it finds none, it returns those of the sandboxes that have older clients.
func (s *Server) search(ctx context.Context, sig signature, address string) (_ string, older []holders, _ error) {
	arrived := time.Now()
	known := &s.signers
	done, err := known.awaitTurn(ctx, address)
	if err != nil {
		return "", nil, err
	}
	defer done()
	recent := known.recent()
	if text := s.signer(sig, recent...); text != "" {
		return text, nil, nil
	}
	if known.searched.Before(arrived) {
		_ = wait.Sleep(ctx, searchInterval-time.Since(known.searched)) // If ctx ends, the read below fails too.
		began := time.Now()
		newest, err := s.newestHolders(ctx)
		if err != nil {
			return "", nil, err
		}
		known.newest = newest
		known.searched = began
	}
	for _, sandbox := range slices.Concat(recent, known.newest) {
		if sandbox.newest > newestClients {
			older = append(older, sandbox)
		}
	}
	return s.signer(sig, known.newest...), older, nil
}

// newestHolders reads the newest E2B sandboxes. Large metadata makes a page short, so it may take many.
func (s *Server) newestHolders(ctx context.Context) (newest []holders, _ error) {
	var q registry.WorkspaceQuery
	for {
		page, next, err := s.Registry.Workspaces().List(ctx, q, newestSigners-len(newest))
		if err != nil {
			return nil, err
		}
		for _, ws := range page {
			newest = append(newest, holdersOf(ws))
		}
		if next == "" || len(newest) == newestSigners {
			return newest, nil
		}
		q.After = next
	}
}
