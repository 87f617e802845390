// Guest leaves a word all over its memory and files, or takes as much as it can of both without writing to them.
package main

import (
	"bytes"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
	"syscall"
)

const size = 12 << 20

var kept []any

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	handle := func(name string, do func(r *http.Request, arg string) any) {
		http.HandleFunc("/"+name+"/{arg...}", func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Torpor-Keep-Awake", "30m")
			fmt.Fprint(w, do(r, r.PathValue("arg")))
		})
	}
	// open shows the host which sandbox this is.
	handle("open", func(_ *http.Request, name string) any {
		kept = append(kept, must(os.Create("/"+name)))
		return "ok"
	})
	handle("read", func(_ *http.Request, name string) any {
		data, _ := os.ReadFile("/" + name)
		return string(data)
	})
	handle("self", func(r *http.Request, _ string) any { return fmt.Sprint(os.Args, os.Environ(), r.Header) })
	handle("plant", func(_ *http.Request, word string) any {
		data := bytes.Repeat([]byte(word), size/len(word))
		for _, name := range []string{"/kept", "/deleted", "/dev/shm/kept"} {
			must(0, os.WriteFile(name, data, 0o600))
		}
		kept = append(kept, data)
		return os.Remove("/deleted")
	})
	handle("count", func(_ *http.Request, word string) any {
		return strings.Count(string(must(os.ReadFile("/kept"))), word)
	})
	handle("take", func(*http.Request, string) any {
		memory := must(syscall.Mmap(-1, 0, 2*size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON))
		file := must(os.Create("/taken"))
		must(0, syscall.Fallocate(int(file.Fd()), 0, 0, 2*size))
		for at := 0; at < 2*size; at += 3 * 4096 {
			memory[at] = 1
			must(file.WriteAt([]byte{1}, int64(at)))
		}
		kept = append(kept, memory)
		return "ok"
	})
	log.Fatal(http.ListenAndServe(":8080", nil))
}
