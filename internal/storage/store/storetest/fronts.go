package storetest

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
)

const page = "<html><head><title>Down for maintenance</title></head><body>Back soon</body></html>"

// Outages are fronts that keep a client from a bucket's data, and whose answers could be taken for facts about it.
var Outages = map[string]Front{
	"a plain 404":          Answers(http.StatusNotFound, "no such route\n"),
	"an empty 404":         Answers(http.StatusNotFound, ""),
	"a 404 in other XML":   Answers(http.StatusNotFound, "<fault><Code>NoSuchKey</Code></fault>"),
	"a page with 403":      Answers(http.StatusForbidden, page),
	"a page with 200":      Answers(http.StatusOK, page),
	"an empty 200":         Answers(http.StatusOK, ""),
	"a plain 412":          Answers(http.StatusPreconditionFailed, ""),
	"a plain 416":          Answers(http.StatusRequestedRangeNotSatisfiable, "bad range\n"),
	"a redirect":           Answers(http.StatusFound, page),
	"no such bucket":       Answers(http.StatusNotFound, "<Error><Code>NoSuchBucket</Code></Error>"),
	"a key that has ended": Answers(http.StatusForbidden, "<Error><Code>AccessDenied</Code></Error>"),
	"a page that is served as a file": func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		io.Copy(io.Discard, r.Body)
		ServeObject(w, r, []byte(page))
	},
}

// Answers returns a front that gives every request one answer.
func Answers(status int, body string) Front {
	return func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		io.Copy(io.Discard, r.Body)
		w.WriteHeader(status)
		io.WriteString(w, body)
	}
}

// Hangs is a front that answers nothing, for as long as the client waits.
func Hangs(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
	io.Copy(io.Discard, r.Body)
	<-r.Context().Done()
}

// Emptied is a front that answers as a service does that has none of the objects, and forgets those that it is given.
func Emptied(w http.ResponseWriter, r *http.Request, _ http.Handler) {
	(&Bucket{objects: map[string][]byte{}}).serve(w, r)
}

// Rewrites returns a front that lets edit change the headers and the body of each answer to a GET.
func Rewrites(edit func(header http.Header, body []byte) []byte) Front {
	return func(w http.ResponseWriter, r *http.Request, service http.Handler) {
		if r.Method != http.MethodGet {
			service.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		service.ServeHTTP(answer, r)
		maps.Copy(w.Header(), answer.Header())
		w.Header().Set("Content-Length", strconv.Itoa(answer.Body.Len()))
		body := edit(w.Header(), bytes.Clone(answer.Body.Bytes()))
		w.WriteHeader(answer.Code)
		w.(http.Flusher).Flush() // An answer whose length has been taken out then comes in chunks.
		w.Write(body)
	}
}

// InChunks is a front that gives no answer a Content-Length.
var InChunks = Rewrites(func(header http.Header, body []byte) []byte {
	header.Del("Content-Length")
	return body
})

// IgnoresHeader returns a front that takes a header out of each request.
func IgnoresHeader(name string) Front {
	return func(w http.ResponseWriter, r *http.Request, service http.Handler) {
		r.Header.Del(name)
		service.ServeHTTP(w, r)
	}
}
