package storetest

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// BucketEnv gives a client of a Bucket its credentials, so that it looks for no others.
var BucketEnv = []string{"AWS_ACCESS_KEY_ID=torpor", "AWS_SECRET_ACCESS_KEY=not-a-secret"}

// A Front stands between a bucket's service and its clients, as a proxy does.
type Front func(w http.ResponseWriter, r *http.Request, service http.Handler)

// Bucket is a small S3 service in RAM. A test can put a Front before it.
type Bucket struct {
	// URL names the prefix "team" in the bucket.
	URL string

	front   atomic.Pointer[Front]
	mu      sync.Mutex
	objects map[string][]byte
}

// NewBucket starts an empty bucket.
func NewBucket(t testing.TB) *Bucket {
	b := &Bucket{objects: map[string][]byte{}}
	b.start(t, http.HandlerFunc(b.serve))
	return b
}

// SetBucketEnv puts BucketEnv in this process's environment. It is for a TestMain.
func SetBucketEnv() {
	for _, setting := range BucketEnv {
		name, value, _ := strings.Cut(setting, "=")
		os.Setenv(name, value)
	}
}

// start serves service behind the front, and sets b.URL.
func (b *Bucket) start(t testing.TB, service http.Handler) {
	b.SetFront(nil)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if front := *b.front.Load(); front != nil {
			front(w, r, service)
		} else {
			service.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	b.URL = "s3://packs/team?endpoint=" + server.URL
}

// SetFront replaces the front. With nil, clients reach the service itself.
func (b *Bucket) SetFront(front Front) { b.front.Store(&front) }

// Edit lets fn read and change the objects, by key.
func (b *Bucket) Edit(fn func(objects map[string][]byte)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	fn(b.objects)
}

// Refuse answers with one of S3's errors.
func Refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

// KeyOf returns the key that a request to a Bucket names. It is empty in a call about the whole bucket.
func KeyOf(r *http.Request) string {
	_, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	return key
}

// ServeObject answers a GET as S3 does for an object with this content.
func ServeObject(w http.ResponseWriter, r *http.Request, content []byte) {
	var first int
	if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &first); err == nil && first >= len(content) {
		Refuse(w, http.StatusRequestedRangeNotSatisfiable, "InvalidRange")
		return
	}
	w.Header().Set("ETag", `"1"`)
	http.ServeContent(w, r, "", time.Now(), bytes.NewReader(content))
}

func (b *Bucket) serve(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		Refuse(w, http.StatusBadRequest, "IncompleteBody")
		return
	}
	key := KeyOf(r)
	b.mu.Lock()
	defer b.mu.Unlock()
	content, exists := b.objects[key]
	switch {
	case r.URL.Query().Has("location"):
		io.WriteString(w, "<LocationConstraint/>")
	case key == "":
		b.listLocked(w, r.URL.Query().Get("prefix"))
	case r.Method == http.MethodPut && exists && r.Header.Get("If-None-Match") == "*":
		Refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
	case r.Method == http.MethodPut:
		b.objects[key] = body
		w.Header().Set("ETag", `"1"`)
	case r.Method == http.MethodDelete:
		delete(b.objects, key)
		w.WriteHeader(http.StatusNoContent)
	case exists:
		ServeObject(w, r, content)
	default:
		Refuse(w, http.StatusNotFound, "NoSuchKey")
	}
}

func (b *Bucket) listLocked(w io.Writer, prefix string) {
	type object struct {
		Key  string
		Size int
	}
	page := struct {
		XMLName  xml.Name `xml:"ListBucketResult"`
		Prefix   string
		KeyCount int
		Contents []object
	}{Prefix: prefix}
	for _, key := range slices.SortedFunc(maps.Keys(b.objects), cmp.Compare) {
		if rest, ok := strings.CutPrefix(key, prefix); ok && !strings.Contains(rest, "/") {
			page.Contents = append(page.Contents, object{key, len(b.objects[key])})
		}
	}
	page.KeyCount = len(page.Contents)
	xml.NewEncoder(w).Encode(page)
}
