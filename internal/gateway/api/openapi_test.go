package api

import (
	"regexp"
	"slices"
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
	takes := map[string][]input{}
	for pattern, inputs := range s.inputs {
		takes[wildcard.ReplaceAllString(pattern, "{}")] = inputs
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
			documented, taken := inputsOf(item, op), slices.Sorted(slices.Values(takes[call]))
			if !strings.Contains(path, "/http/") && !slices.Equal(documented, taken) {
				t.Errorf("%s takes %q, but docs/openapi.yaml says %q", call, taken, documented)
			}
			if op.OperationID == "" { // Validate has checked that no id is used twice.
				t.Errorf("%s %s needs an operationId, which names it in generated clients", method, path)
			}
			if op.Responses.Default() == nil && op.Security == nil {
				t.Errorf(`%s %s needs the response default: {$ref: "#/components/responses/Problem"}`, method, path)
			}
		}
	}
	for call := range served {
		t.Errorf("the server has %s: add it to docs/openapi.yaml", call)
	}
}

// inputsOf returns the inputs that the spec gives a call, sorted.
func inputsOf(item *openapi3.PathItem, op *openapi3.Operation) (inputs []input) {
	if op.RequestBody != nil {
		inputs = append(inputs, aBody)
	}
	for _, parameter := range slices.Concat(item.Parameters, op.Parameters) {
		if parameter.Value.In == openapi3.ParameterInQuery {
			inputs = append(inputs, input(parameter.Value.Name))
		}
	}
	slices.Sort(inputs)
	return inputs
}
