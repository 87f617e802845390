// Guest is the program that the sandbox tests run. GET /NAME/ARG/... calls the operation NAME.
package main

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

type args []string

func (a args) int(i int) int { return must(strconv.Atoi(a[i])) }

var ops = map[string]func(args) any{
	"ping":   func(args) any { return "pong" },
	"now":    func(args) any { return time.Now().UnixNano() },
	"clock":  func(a args) any { return readClock(a.int(0)) },
	"random": func(args) any { return rand.Text() },
	"exit":   func(a args) any { os.Exit(a.int(0)); return nil },
	"print":  func(a args) any { fmt.Println(a[0]); fmt.Fprintln(os.Stderr, a[1]); return "ok" },
	"cat":    func(a args) any { return string(must(os.ReadFile("/" + strings.Join(a, "/")))) },
	"touch": func(a args) any {
		check(os.WriteFile("/"+strings.Join(a, "/"), []byte("touched"), 0o644))
		return "ok"
	},
	"self": func(args) any {
		var info unix.Sysinfo_t
		check(unix.Sysinfo(&info))
		return fmt.Sprintf("%d:%d in %s, HOME=%s X=%s, %d CPUs, %d MiB", os.Getuid(), os.Getgid(), must(os.Getwd()),
			os.Getenv("HOME"), os.Getenv("X"), runtime.NumCPU(), info.Totalram>>20)
	},
}

func main() {
	if len(os.Args) > 1 {
		children[os.Args[1]]()
		return
	}
	if size := os.Getenv("MIXED"); size != "" {
		ops["mixed"](args{size})
	}
	http.HandleFunc("/echo", echo)
	http.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			if err := recover(); err != nil {
				http.Error(w, fmt.Sprint(err), http.StatusInternalServerError)
			}
		}()
		words := strings.Split(r.URL.Path[1:], "/")
		fmt.Fprint(w, ops[words[0]](words[1:]))
	})
	check(http.ListenAndServe(os.Getenv("HOST")+":8080", nil))
}

// echoEnd is the error that ended the latest echo.
var echoEnd = make(chan error, 1000)

func echo(w http.ResponseWriter, _ *http.Request) {
	conn, _, err := http.NewResponseController(w).Hijack()
	check(err)
	defer conn.Close()
	conn.Write([]byte("!"))
	_, err = io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn})
	echoEnd <- err
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

// readClock returns the nanoseconds of a clock such as CLOCK_MONOTONIC.
func readClock(id int) int64 {
	var now unix.Timespec
	if err := unix.ClockGettime(int32(id), &now); err != nil {
		panic(err)
	}
	return now.Nano()
}
