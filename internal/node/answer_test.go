package node

import (
	"bytes"
	"net/http"
	"reflect"
	"testing"
)

func FuzzAnswer(f *testing.F) {
	f.Add(encodeAnswer(200, http.Header{"Set-Cookie": {"a", "b"}}, []byte("\r\n\r\nbody")))
	f.Add(encodeAnswer(204, nil, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		decodeAnswer(data)
		h := http.Header{"Set-Cookie": {"a", "b"}}
		e, ok := decodeAnswer(encodeAnswer(418, h, data))
		if !ok || e.Status != 418 || !reflect.DeepEqual(e.Header, h) || !bytes.Equal(e.Body, data) {
			t.Errorf("got %+v, %v", e, ok)
		}
	})
}
