package peer

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
)

func TestScrubTakesAnUnderscoreForAHyphen(t *testing.T) {
	h := http.Header{}
	for _, name := range []string{"Torpor-Seq", "Torpor_Seq", "torpor_keep-awake", "IDEMPOTENCY_KEY", "Server_Timing", "Own_Header"} {
		h.Set(name, "1")
	}
	new(Request).Scrub(h)
	if len(h) != 1 || h.Get("Own_Header") != "1" {
		t.Errorf("these headers are left: %v", h)
	}
}

func TestScrubTakesAnyPunctuationForAHyphen(t *testing.T) {
	h := http.Header{}
	for _, name := range []string{"Torpor.Seq", "torpor~timer", "Idempotency.Key", "Server+Timing", "Own.Header"} {
		h.Set(name, "1")
	}
	new(Request).Scrub(h)
	if len(h) != 1 || h.Get("Own.Header") != "1" {
		t.Errorf("these headers are left: %v", h)
	}
}

func TestAPreviewsTrailerIsItsOwn(t *testing.T) {
	trailer := http.Header{HeaderTiming: {"db;dur=1"}, HeaderKey: {"theirs"}, HeaderSeq: {"0"}}
	for preview, want := range map[bool]string{true: "Idempotency-Key, Server-Timing", false: ""} {
		req := Request{Preview: preview}
		h := http.Header{}
		req.AnnounceTrailer(h, trailer)
		passed := strings.Join(slices.Sorted(maps.Keys(req.ScrubTrailer(trailer))), ", ")
		if passed != want || h.Get("Trailer") != want {
			t.Errorf("if Preview is %v, %q pass and %q are announced, want %q", preview, passed, h.Get("Trailer"), want)
		}
	}
}
