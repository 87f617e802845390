// Package client calls Torpor's HTTP API. Most programs want a Session, which gives
// each request an id, retries it on any router, and tells of rollbacks:
//
//	c := client.New("http://a:7420", token).Retrying("http://b:7420")
//	s := c.Session("alice")
//	answer, err := s.Call(ctx, "POST", "/run", nil, []byte("make test"))
//	if lost, ok := errors.AsType[*client.RollbackError](err); ok {
//		s.Accept(lost) // and do again what lost.Undid
//	}
//
// A Client from New alone follows no redirect, and Call returns the status, headers and body as they came.
// It sends a request again only if that was refused because a later one had passed it at another router.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// Client talks to one router, unless it is Retrying. It is safe for concurrent use.
type Client struct {
	URL   string       // URL is the router's, with no slash at its end.
	Token string       // Token is sent with every request, as a bearer token.
	HTTP  *http.Client // HTTP sends the requests.

	// KeepTrying, if set, is asked before a Retrying client tries again. spent counts from the start of the call,
	// or from when its effect first came into doubt. Unlike a deadline, it never cuts short an answer that is slow.
	KeepTrying func(err error, tries int, spent time.Duration) bool

	// routers is set only in a client that Retrying returned.
	routers *routers
}

// New returns a client of the router at url, such as http://127.0.0.1:7420.
func New(url, token string) *Client {
	transport := &http.Transport{
		MaxIdleConnsPerHost: 256,
		DisableCompression:  true,
		IdleConnTimeout:     4 * time.Minute,
	}
	neverFollow := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &Client{
		URL:   strings.TrimRight(url, "/"),
		Token: token,
		HTTP:  &http.Client{Transport: transport, CheckRedirect: neverFollow},
	}
}

// Response is a whole answer.
type Response struct {
	Status int
	Header http.Header
	Body   []byte
}

// Number returns a numeric header, such as Torpor-Epoch, or 0 if it is absent.
func (r *Response) Number(header string) uint64 {
	n, _ := strconv.ParseUint(r.Header.Get(header), 10, 64)
	return n
}

// Err returns an *Error if the runtime refused the request, and nil if the
// answer is a success or is the guest's own, whatever its status. The failure of a proxy on the way is Unconfirmed.
func (r *Response) Err() error {
	if errorCode(r.Status, r.Header) == "" {
		return nil
	}
	return r.asError()
}

// errorCode returns the code of a refusal, or "" for any other answer.
//
// A guest's answer always has an epoch, and Torpor's refusal a code. So a server's error that has neither is from a load balancer
// that has lost its router, which may have had the call.
func errorCode(status int, header http.Header) string {
	code := header.Get(headerError)
	if code == "" && status >= http.StatusInternalServerError && header.Get("Torpor-Epoch") == "" {
		return Unconfirmed
	}
	return code
}

// asError reads the answer as an error. If the body is not Torpor's JSON, its beginning becomes the detail.
func (r *Response) asError() *Error {
	var body struct {
		Detail      string
		NeedsReboot bool `json:"needs_reboot"`
		PutBack     bool `json:"put_back"`
		InPart      bool `json:"in_part"`
	}
	if json.Unmarshal(r.Body, &body) != nil || body.Detail == "" {
		body.Detail = fmt.Sprintf("%.200s", bytes.TrimSpace(r.Body))
	}
	return &Error{
		Status:      r.Status,
		Code:        errorCode(r.Status, r.Header),
		Detail:      body.Detail,
		Key:         r.Header.Get(headerKey),
		Header:      r.Header,
		NeedsReboot: body.NeedsReboot,
		PutBack:     body.PutBack,
		InPart:      body.InPart,
	}
}

// Error is a refusal by the runtime.
type Error struct {
	Status int    // Status is the HTTP status.
	Code   string // Code is one of the constants below, such as NotDelivered.
	Detail string // Detail says what went wrong, for people.
	Key    string // Key is the request's id, with which it can safely be sent again.
	Header http.Header
	// NeedsReboot is set if the actor's memory cannot be restored or run. A client that retries gives up at once.
	NeedsReboot bool
	// PutBack is set if the whole cluster has gone back to a time before the client's last answer. See Client.AcceptPutBack.
	PutBack bool
	// InPart is set with RolledBack if the actor may have done some or all of the request. A new id could then do its work twice.
	InPart bool

	cause error
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s (%s)", e.Detail, strings.TrimSpace(fmt.Sprint(e.Status, " ", e.Code)))
}

// Unwrap returns why a client that retries gave up, such as its context's error.
func (e *Error) Unwrap() error { return e.cause }

// These are the values of Error.Code. docs/api.md says what each promises about delivery.
const (
	NotDelivered    = "not_delivered"
	Overloaded      = "overloaded"
	Unconfirmed     = "unconfirmed"
	Interrupted     = "interrupted"
	RolledBack      = "rolled_back"
	AlreadyRan      = "already_ran"
	StateLost       = "state_lost"
	KeyReused       = "key_reused"
	Conflict        = "conflict"
	OverQuota       = "over_quota"
	BadRequest      = "bad_request"
	Unauthenticated = "unauthenticated"
	Forbidden       = "forbidden"
	NotFound        = "not_found"
	TooLarge        = "too_large"
)

const (
	headerError = "Torpor-Error"
	headerKey   = "Idempotency-Key"

	headerSeries    = "Torpor-Series"
	headerEndSeries = "Torpor-End-Series"

	headerFirstRevision = "Torpor-First-Revision"
)

// Code returns the code of the first *Error in err's chain, or "".
func Code(err error) string {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}

// Open sends a request to a path of the API, and returns once the answer has
// begun. It suits streams. The caller closes the body. header and body may be nil.
func (c *Client) Open(ctx context.Context, method, path string, header http.Header, body io.Reader) (*http.Response, error) {
	if c.routers != nil {
		return c.retry(ctx, method, path, header, body, false)
	}
	return c.sendUntilNotPassed(ctx, method, path, header, body)
}

// send sends a request exactly once.
func (c *Client) send(ctx context.Context, method, path string, header http.Header, body io.Reader) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, c.URL+path, body)
	if err != nil {
		return nil, err
	}
	if header != nil {
		req.Header = header.Clone()
	}
	req.Header.Set("Authorization", "Bearer "+c.Token)
	// When a reused connection breaks, net/http silently sends a GET again, and also any request with an Idempotency-Key. It does
	// not if the request has a body that cannot be rewound, so every request gets such a body.
	req.GetBody = nil
	if req.Body == nil || req.Body == http.NoBody {
		req.Body = io.NopCloser(strings.NewReader(""))
	}
	// net/http would otherwise take the length of the empty body to be unknown, and send it in chunks.
	if req.ContentLength == 0 && (body == nil || isEmpty(body)) {
		req.TransferEncoding = []string{"identity"}
		if method == http.MethodPost || method == http.MethodPut || method == http.MethodPatch {
			// Servers count on a length for these. net/http writes none for such a body, and drops the header unless it is spelt so.
			req.Header["content-length"] = []string{"0"}
		}
	}
	return c.HTTP.Do(req)
}

func isEmpty(body io.Reader) bool {
	sized, ok := body.(interface{ Len() int })
	return ok && sized.Len() == 0
}

// Do is Open, and reads the whole answer. If the body breaks off, it returns what came with the error.
func (c *Client) Do(ctx context.Context, method, path string, header http.Header, body io.Reader) (*Response, error) {
	var resp *http.Response
	var err error
	if c.routers != nil {
		resp, err = c.retry(ctx, method, path, header, body, true)
	} else {
		resp, err = c.Open(ctx, method, path, header, body)
	}
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	return &Response{Status: resp.StatusCode, Header: resp.Header, Body: data}, err
}

// ActorPath returns the API's path for the guest's path, which may have a query.
func ActorPath(id, path string) string {
	return actorPath(id) + "/http/" + strings.TrimPrefix(path, "/")
}

// Call hands a request to an actor, waking it if need be. The error is only for
// a failure to get a whole answer: see Response.Err for the runtime's refusals.
func (c *Client) Call(ctx context.Context, id, method, path string, header http.Header, body []byte) (*Response, error) {
	return c.Do(ctx, method, ActorPath(id, path), header, bytes.NewReader(body))
}
