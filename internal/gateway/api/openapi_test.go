package api

import (
	"regexp"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
)

// test/front checks real answers against the same file.
func TestTheSpecHasEveryCallAndNoOther(t *testing.T) {
	doc, err := openapi3.NewLoader().LoadFromFile("../../../docs/openapi.yaml")
	if err == nil {
		err = doc.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	wildcard := regexp.MustCompile(`\{[^}]*\}`)
	// These calls bypass the mux.
	served := map[string]bool{"GET /healthz": true, "GET /readyz": true, "POST /v1/actors/{}/http/{}": true}
	s, _ := newServer(t)
	for _, pattern := range s.patterns {
		// What lies elsewhere is not our own API, but Go's profiles, pages, or the protocols of others.
		if strings.Contains(pattern, " /v1/") || pattern == "GET /metrics" {
			served[wildcard.ReplaceAllString(pattern, "{}")] = true
		}
	}
	for path, item := range doc.Paths.Map() {
		for method, op := range item.Operations() {
			call := wildcard.ReplaceAllString(method+" "+path, "{}")
			if !served[call] {
				t.Errorf("docs/openapi.yaml has %s %s, which the server does not", method, path)
			}
			delete(served, call)
			if op.Responses.Default() == nil && op.Security == nil {
				t.Errorf(`%s %s needs the response default: {$ref: "#/components/responses/Problem"}`, method, path)
			}
		}
	}
	for call := range served {
		t.Errorf("the server has %s: add it to docs/openapi.yaml", call)
	}
}
