// Package dashboard serves the dashboard's web page. The page holds no data and needs no token: it asks the user for one, and
// then calls the API like any other client.
package dashboard

import (
	"embed"
	"io/fs"
	"net/http"
	"strings"
)

// Path is where every router serves the page.
const Path = "/dashboard/"

//go:embed page
var embedded embed.FS

var files = func() http.Handler {
	page, _ := fs.Sub(embedded, "page") // Only an invalid name is an error.
	return http.StripPrefix(Path, http.FileServerFS(page))
}()

// headers go with every file of the page. They are strict, because guests' answers come from the same origin, and some
// of what the page shows is their text.
var headers = map[string]string{
	// Only our own files run, no string can become markup, and nothing can be sent elsewhere.
	"Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'",
	// A page that opens this one gets no handle on it, even from the same origin.
	"Cross-Origin-Opener-Policy": "noopener-allow-popups",
	"X-Content-Type-Options":     "nosniff",
	"Referrer-Policy":            "no-referrer",
	"Cache-Control":              "no-cache",
}

// Handles reports whether r asks for the page, or is a browser's visit to the router's root.
func Handles(r *http.Request) bool {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		return false
	}
	path := r.URL.Path
	if path == "/" {
		return strings.HasPrefix(r.Header.Get("Accept"), "text/html")
	}
	return strings.HasPrefix(path, Path) || path == strings.TrimSuffix(Path, "/")
}

// Serve answers a request that Handles has picked.
func Serve(w http.ResponseWriter, r *http.Request) {
	if !strings.HasPrefix(r.URL.Path, Path) {
		http.Redirect(w, r, Path, http.StatusFound)
		return
	}
	for name, value := range headers {
		w.Header().Set(name, value)
	}
	files.ServeHTTP(w, r)
}
