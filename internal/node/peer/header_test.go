package peer

import (
	"net/http"
	"testing"
)

func TestScrubTakesAnUnderscoreForAHyphen(t *testing.T) {
	h := http.Header{}
	for _, name := range []string{"Torpor-Seq", "Torpor_Seq", "torpor_keep-awake", "IDEMPOTENCY_KEY", "Server_Timing", "Own_Header"} {
		h.Set(name, "1")
	}
	Scrub(h)
	if len(h) != 1 || h.Get("Own_Header") != "1" {
		t.Errorf("these headers are left: %v", h)
	}
}

func TestScrubTakesAnyPunctuationForAHyphen(t *testing.T) {
	h := http.Header{}
	for _, name := range []string{"Torpor.Seq", "torpor~timer", "Idempotency.Key", "Server+Timing", "Own.Header"} {
		h.Set(name, "1")
	}
	Scrub(h)
	if len(h) != 1 || h.Get("Own.Header") != "1" {
		t.Errorf("these headers are left: %v", h)
	}
}
