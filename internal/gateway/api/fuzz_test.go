package api

import (
	"bufio"
	"net/http"
	"strings"
	"testing"
)

// Whatever the path, a call goes only to the actor that a proxy or a log would read in it.
func FuzzSplitCall(f *testing.F) {
	for _, seed := range []string{
		"/v1/actors/a/http/x?y",
		"/v1/actors/a/http",
		"/v1/actors/a/http?x",
		"/v1/actors/a/httpx",
		"/v1/actors/a?/http/",
		"/v1/actors/a/../b/http/",
		"http://h/v1/actors/a/http//b",
		"/v1/actors/a%2fb/http/",
		"*",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, uri string) {
		r, err := http.ReadRequest(bufio.NewReader(strings.NewReader("GET " + uri + " HTTP/1.1\r\n\r\n")))
		if err != nil {
			return
		}
		id, target, ok := splitCall(r)
		if _, err := checkID(id); !ok || err != nil {
			return
		}
		if !strings.HasPrefix(r.URL.Path+"/", "/v1/actors/"+id+"/http/") || target[0] != '/' || strings.ContainsAny(target, " \r\n\x00") {
			t.Errorf("%q goes to %q as %q", uri, id, target)
		}
	})
}
