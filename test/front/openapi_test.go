package front

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// spec is docs/openapi.yaml, made strict: a field that it does not name is an error.
// Users get it lax, so that their programs outlive a new field.
var spec = sync.OnceValue(func() *openapi3.T {
	doc, err := openapi3.NewLoader().LoadFromFile("../../docs/openapi.yaml")
	if err != nil {
		panic(err)
	}
	for _, item := range doc.Paths.Map() {
		for _, op := range item.Operations() {
			for _, response := range op.Responses.Map() {
				for _, media := range response.Value.Content {
					forbidOtherFields(media.Schema)
				}
			}
		}
	}
	return doc
})

func forbidOtherFields(ref *openapi3.SchemaRef) {
	if ref == nil || ref.Value.AdditionalProperties.Has != nil {
		return
	}
	s := ref.Value
	if len(s.Properties) > 0 && s.AdditionalProperties.Schema == nil {
		s.AdditionalProperties.Has = new(false)
	}
	forbidOtherFields(s.Items)
	for _, field := range s.Properties {
		forbidOtherFields(field)
	}
}

// operation finds a call in the spec, or returns nil.
func operation(method, path string) *openapi3.Operation {
	if parts := strings.Split(path, "/"); len(parts) > 4 && parts[2] == "actors" && parts[4] == "http" {
		return spec().Paths.Value("/v1/actors/{id}/http/{path}").Post
	}
	for pattern, item := range spec().Paths.Map() {
		want := strings.Split(pattern, "/")
		got := strings.Split(path, "/")
		matches := len(want) == len(got)
		for i := 0; matches && i < len(want); i++ {
			matches = want[i] == got[i] || strings.HasPrefix(want[i], "{") && got[i] != ""
		}
		if op := item.GetOperation(method); matches && op != nil {
			return op
		}
	}
	return nil
}

// problemOnly is how any request may be answered, also one that makes no known call.
func problemOnly() *openapi3.Operation {
	return &openapi3.Operation{Responses: openapi3.NewResponses(openapi3.WithName("default", spec().Components.Responses["Problem"].Value))}
}

// conforms checks an answer against the spec. It leaves the body to be read again.
func conforms(req *http.Request, resp *http.Response) error {
	op := operation(req.Method, req.URL.Path)
	if resp.Header.Get("Torpor-Error") != "" {
		op = problemOnly()
	} else if op == nil {
		return fmt.Errorf("%s %s got %d, and is not in openapi.yaml", req.Method, req.URL.Path, resp.StatusCode)
	}
	answer := &openapi3filter.ResponseValidationInput{Status: resp.StatusCode, Header: resp.Header,
		Options:                &openapi3filter.Options{IncludeResponseStatus: true, ExcludeResponseBody: req.Method == http.MethodHead},
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: req, Route: &routers.Route{Spec: spec(), Operation: op}}}
	answer.SetBodyBytes(nil)
	if strings.Contains(resp.Header.Get("Content-Type"), "json") { // An answer in JSON is not a stream.
		body, err := io.ReadAll(resp.Body)
		if err != nil {
			return err
		}
		answer.SetBodyBytes(body)
		resp.Body.Close()
		resp.Body = io.NopCloser(bytes.NewReader(body))
	}
	if err := openapi3filter.ValidateResponse(context.Background(), answer); err != nil {
		return fmt.Errorf("the answer %d to %s %s is not as in openapi.yaml: %w", resp.StatusCode, req.Method, req.URL.Path, err)
	}
	return nil
}

// checked is a transport that fails unless the answer conforms.
type checked struct {
	http.RoundTripper
	t *testing.T // t may be nil.
}

func (c checked) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Header.Get("Torpor-Wait") == "" {
		req = req.Clone(req.Context())
		req.Header.Set("Torpor-Wait", patience.String())
	}
	resp, err := c.RoundTripper.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	if err := conforms(req, resp); err != nil {
		resp.Body.Close()
		if c.t != nil {
			c.t.Error(err)
		}
		return nil, err
	}
	return resp, nil
}

func TestAnswersAreAsTheSpecSays(t *testing.T) {
	t.Parallel()
	r := pair(t)
	c, id := r.admin(t), rig.NewName("spec")
	at := "/v1/actors/" + id
	token := r.token(t, client.Scope{Read: true}, patience)
	for _, step := range [][]string{ // Each step has an outcome, a call, a body and headers.
		{"201", "PUT " + at, `{"template": "probe"}`},
		{"200", "PUT " + at, `{"template": "probe"}`},
		{"204", "POST /v1/actors", `{"template": "probe", "ids": ["` + id + `"]}`},
		{"200", "POST " + at + "/http/a", "", "Idempotency-Key: a", "Torpor-Durable: true"},
		{"200", "POST " + at + "/http/a", "", "Idempotency-Key: a"},
		{"422 key_reused", "POST " + at + "/http/b", "", "Idempotency-Key: a"},
		{"200", "POST " + at + "/http/b?size=100000", "", "Idempotency-Key: b"},
		{"409 already_ran", "POST " + at + "/http/b?size=100000", "", "Idempotency-Key: b"},
		{"502 interrupted", "POST " + at + "/http/c?crash=exit", ""},
		{"418", "GET " + at + "/http/d?status=418", ""},
		{"410 rolled_back", "POST " + at + "/http/b?size=100000", "", "Idempotency-Key: b"},
		{"412 state_lost", "POST " + at + "/http/e", "", "Torpor-Expect-Rollbacks: 0"},
		{"200", "GET " + at, ""},
		{"200", "GET /v1/actors?limit=1", ""},
		{"200", "POST " + at + "/pause", ""},
		{"202", "POST " + at + "/prefetch", ""},
		{"200", "POST " + at + "/resume", ""},
		{"200", "POST " + at + "/reboot", ""},
		{"200", "PATCH " + at, `{"memory": 536870912, "allow_egress": []}`},
		{"201", "PUT /v1/secrets/" + id, `{"value": "first"}`},
		{"200", "PUT /v1/secrets/" + id, `{"value": "second"}`},
		{"200", "GET /v1/secrets", ""},
		{"200", "PATCH " + at, `{"egress_headers": [{"host": "a.test", "name": "Key", "value": "${secrets.` + id + `}"}]}`},
		{"204", "DELETE /v1/secrets/" + id, ""},
		{"200", "GET /v1/actors?build=old", ""},
		{"204", "POST /v1/builds/" + id + "/retire", ""},
		{"204", "DELETE /v1/builds/" + id + "/retire", ""},
		{"201", "POST " + at + "/fork", `{"id": "` + id + `-fork"}`},
		{"204", "DELETE " + at + "-fork", ""},
		{"201", "POST " + at + "/snapshot", `{"name": "` + id + `"}`},
		{"200", "POST " + at + "/rewind", `{"snapshot": "` + id + `"}`},
		{"200", "POST " + at + "/export", ""},
		{"400 bad_request", "POST " + at + "-copy/import", "nonsense"},
		{"200", "GET /v1/templates", ""},
		{"200", "POST /v1/build-cache", `{"steps": [{"name": "torpor-build-none"}]}`},
		{"204", "DELETE /v1/templates/" + id, ""},
		{"409 conflict", "DELETE /v1/templates/probe", ""},
		{"400 bad_request", "PUT /v1/templates/other", "nonsense"},
		{"413 too_large", "PUT " + at, strings.Repeat(" ", 2<<20)},
		{"200", "GET /v1/nodes", ""},
		{"200", "GET /v1/tokens", ""},
		{"204", "DELETE /v1/tokens/" + token.ID, ""},
		{"200", "GET /metrics", ""},
		{"200", "GET /healthz", ""},
		{"204", "DELETE " + at, ""},
		{"404 not_found", "GET " + at, ""},
	} {
		expect(t, step[0], c, step[1], step[2], step[3:]...)
	}
}

// It goes through the spec, so a call that is added later is checked too.
func TestEveryGetAnswersAsTheSpecSays(t *testing.T) {
	t.Parallel()
	r := pair(t)
	c, id := r.admin(t), r.actor(t, "read")
	expect(t, "200", c, "POST "+client.ActorPath(id, "x"), "")
	idle := r.tenant(t, client.TenantSettings{}) // It has no actor, so its webhook is never called.
	expect(t, "200", idle.Client, "PUT /v1/webhook", `{"url": "https://hooks.test/"}`)
	fill := strings.NewReplacer("{id}", id, "nodes/{name}", "nodes/node-1", "templates/{name}", "templates/probe",
		"{tenant}", idle.name, "webhook", "webhook?tenant="+idle.name)
	for path, item := range spec().Paths.Map() {
		if path = fill.Replace(path); item.Get != nil && !strings.Contains(path, "{") {
			expect(t, "200", c, "GET "+path, "")
		}
	}
}

func TestTheCheckObjectsToAWrongAnswer(t *testing.T) {
	req, _ := http.NewRequest(http.MethodGet, "/v1/nodes", nil)
	for body, good := range map[string]bool{
		`{"nodes": []}`: true, `{}`: false, `{"nodes": [], "more": 1}`: false, `{"nodes": null}`: false,
		`{"nodes": [{"name": "a", "workers": "8", "free_workers": 8}]}`: false,
	} {
		resp := &http.Response{
			StatusCode: http.StatusOK,
			Header:     http.Header{"Content-Type": {"application/json"}},
			Body:       io.NopCloser(strings.NewReader(body)),
		}
		if err := conforms(req, resp); (err == nil) != good {
			t.Errorf("%s: %v", body, err)
		}
	}
}
