// The guest of the attack tests. It plays the attacker and the bystander.
// Every attack ends by itself, so that a defence that fails does not take the machine with it.
package main

import (
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"net/http"
	"os"
	"strconv"
)

// handle serves a call that answers with its result, or with "error: ...".
func handle(path string, do func(*http.Request) (any, error)) {
	http.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
		result, err := do(r)
		if err != nil {
			result = "error: " + err.Error()
		}
		fmt.Fprint(w, result)
	})
}

func number(r *http.Request, name string) int {
	n, _ := strconv.Atoi(r.FormValue(name))
	return n
}

var (
	calls   int
	kept    []byte
	keptSum uint32
)

// count returns how often it has been called, if its memory and its file agree.
func count(*http.Request) (any, error) {
	if kept == nil {
		kept = make([]byte, 4<<20)
	} else if filed, err := os.ReadFile("/count"); err != nil || string(filed) != fmt.Sprint(calls, keptSum) ||
		crc32.ChecksumIEEE(kept) != keptSum {
		return nil, fmt.Errorf("after %d calls, the file has %q (%v), or memory is damaged", calls, filed, err)
	}
	calls++
	rand.Read(kept[calls*4096%len(kept):][:4096])
	keptSum = crc32.ChecksumIEEE(kept)
	return calls, os.WriteFile("/count", fmt.Append(nil, calls, keptSum), 0o644)
}

func main() {
	handle("/count", count)
	panic(http.ListenAndServe(":8080", nil))
}
