package store

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
)

// errCannotTell means that an answer may be that of a proxy, or of anything else on the way to a bucket.
var errCannotTell = errors.New("the answer says nothing of the bucket's data")

// maxDocument bounds the XML of an answer. A page of a listing has 1,000 keys, of at most 1 KiB each.
const maxDocument = 8 << 20

// vetting is a transport that turns each answer which lacks the form of S3's own into a failed call.
//
// The S3 library trusts a status: to it any 404 is NoSuchKey, any 200 is a stored object, and a page of HTML is an empty
// listing, or the name of a region. The body of an object is not vetted here, since only Read knows what it should be.
type vetting struct{ http.RoundTripper }

func (v vetting) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := v.RoundTripper.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	isOwn := formOfAnswer(req, resp)
	if isOwn == nil {
		return resp, nil
	}
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxDocument))
	resp.Body.Close()
	if err != nil {
		return nil, err
	}
	if !isOwn(body) {
		return nil, fmt.Errorf("%w: %s, %.80q is not how S3 answers", errCannotTell, resp.Status, body)
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, nil
}

// formOfAnswer returns the test that the body of an answer must pass, or nil if it has none.
func formOfAnswer(req *http.Request, resp *http.Response) func(body []byte) bool {
	query := req.URL.Query()
	switch {
	case resp.StatusCode == http.StatusPreconditionFailed, resp.StatusCode == http.StatusInsufficientStorage:
		return nil // Neither is taken for a fact about data: after the first, the object is read.
	case resp.StatusCode >= http.StatusMultipleChoices:
		return isRefusal
	case req.Method == http.MethodPut:
		return func(body []byte) bool { return len(body) == 0 && resp.Header.Get("ETag") != "" }
	case req.Method == http.MethodDelete:
		return func([]byte) bool { return resp.StatusCode == http.StatusNoContent }
	case query.Has("location"):
		return isLocation
	case query.Has("list-type"):
		return func(body []byte) bool { return isListing(body, query.Get("prefix")) }
	}
	return nil
}

func isRefusal(body []byte) bool {
	var refusal struct {
		XMLName xml.Name `xml:"Error"`
		Code    string
	}
	return xml.Unmarshal(body, &refusal) == nil && refusal.Code != ""
}

// isLocation does not insist on the outer element, since SeaweedFS has its own.
func isLocation(body []byte) bool { return bytes.Contains(body, []byte("<LocationConstraint")) }

// isListing reports whether body is a whole page of the listing of prefix.
func isListing(body []byte, prefix string) bool {
	var page struct {
		XMLName        xml.Name `xml:"ListBucketResult"`
		Prefix         *string
		KeyCount       int
		Contents       []struct{ Key string }
		CommonPrefixes []struct{}
	}
	if xml.Unmarshal(body, &page) != nil || page.KeyCount > len(page.Contents)+len(page.CommonPrefixes) {
		return false
	}
	// Services differ in which names they escape.
	if page.Prefix != nil && *page.Prefix != prefix && unescaped(*page.Prefix) != prefix {
		return false
	}
	for _, object := range page.Contents {
		if !strings.HasPrefix(object.Key, prefix) && !strings.HasPrefix(unescaped(object.Key), prefix) {
			return false
		}
	}
	return true
}

func unescaped(name string) string {
	name, _ = url.QueryUnescape(name)
	return name
}
