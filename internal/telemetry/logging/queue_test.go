package logging

import (
	"bufio"
	"encoding/json"
	"os"
	"strings"
	"testing"
)

// Nobody reads the pipe until all has been logged. Each line then comes in order, or is counted.
func TestAStalledLogStopsNobody(t *testing.T) {
	const lines = 5000
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	log := New(w)
	for i := range lines {
		log.Info(strings.Repeat("x", 1000), "line", i)
	}
	scanner := bufio.NewScanner(r)
	for next := 0; next < lines && scanner.Scan(); {
		var got struct{ Line, Count int }
		if err := json.Unmarshal(scanner.Bytes(), &got); err != nil || got.Count == 0 && got.Line != next {
			t.Fatalf("got %+v in place of line %d: %v", got, next, err)
		}
		next += max(got.Count, 1)
	}
}
