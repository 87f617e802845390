// Package client calls Torpor's HTTP API. It hides nothing: it never retries or
// follows a redirect, and Call returns the status, headers and body as they came.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
)

// Client talks to one router. It is safe for concurrent use.
type Client struct {
	URL   string
	Token string
	HTTP  *http.Client
}

// New returns a client of the router at url, such as http://127.0.0.1:7420.
func New(url, token string) *Client {
	return &Client{URL: strings.TrimRight(url, "/"), Token: token, HTTP: &http.Client{
		Transport:     &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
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
// answer is a success or is the guest's own, whatever its status.
func (r *Response) Err() error {
	if r.Header.Get("Torpor-Error") == "" {
		return nil
	}
	return r.problem()
}

func (r *Response) problem() *Error {
	var body struct{ Detail string }
	if json.Unmarshal(r.Body, &body) != nil || body.Detail == "" {
		body.Detail = fmt.Sprintf("%.200s", bytes.TrimSpace(r.Body))
	}
	return &Error{Status: r.Status, Code: r.Header.Get("Torpor-Error"), Detail: body.Detail, Header: r.Header}
}

// Error is a refusal by the runtime.
type Error struct {
	Status int
	Code   string // such as "not_delivered"
	Detail string
	Header http.Header
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s (%s)", e.Detail, strings.TrimSpace(fmt.Sprint(e.Status, " ", e.Code)))
}

// Open sends a request to a path of the API, and returns once the answer has
// begun. It suits streams. The caller closes the body. header and body may be nil.
func (c *Client) Open(ctx context.Context, method, path string, header http.Header, body io.Reader) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, c.URL+path, body)
	if err != nil {
		return nil, err
	}
	if header != nil {
		req.Header = header.Clone()
	}
	req.Header.Set("Authorization", "Bearer "+c.Token)
	// On a reused connection that breaks, net/http silently sends a GET, or anything with an
	// Idempotency-Key, again, unless it has a body that cannot be rewound.
	req.GetBody = nil
	if req.Body == nil || req.Body == http.NoBody {
		req.Body = io.NopCloser(strings.NewReader(""))
	}
	if req.ContentLength == 0 && (body == nil || isEmpty(body)) {
		req.TransferEncoding = []string{"identity"}
	}
	return c.HTTP.Do(req)
}

func isEmpty(body io.Reader) bool {
	sized, ok := body.(interface{ Len() int })
	return ok && sized.Len() == 0
}

// Do is Open, and reads the whole answer. If the body breaks off, it returns what came with the error.
func (c *Client) Do(ctx context.Context, method, path string, header http.Header, body io.Reader) (*Response, error) {
	resp, err := c.Open(ctx, method, path, header, body)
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
