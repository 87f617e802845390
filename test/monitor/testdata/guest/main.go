// Guest does what the query says, in this order, and answers with the traceparent that it got.
//
//	out=TEXT, err=TEXT   write a line to stdout, or stderr
//	flood=N              write N numbered lines
//	keep=N               keep N random MiB, and read them all
//	hold=DURATION        stay awake, and so unsaved
//	then=exit, hang      never answer
//	then=stream          never end the answer
package main

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"log"
	"net/http"
	"os"
	"strconv"
)

var kept []byte

func serve(w http.ResponseWriter, r *http.Request) {
	q := r.URL.Query()
	if q.Has("out") {
		fmt.Println(q.Get("out"))
	}
	if q.Has("err") {
		fmt.Fprintln(os.Stderr, q.Get("err"))
	}
	lines, _ := strconv.Atoi(q.Get("flood"))
	out := bufio.NewWriter(os.Stdout)
	for i := range lines {
		fmt.Fprintf(out, "%031d\n", i)
	}
	out.Flush()
	if n, _ := strconv.Atoi(q.Get("keep")); n > 0 {
		if kept == nil {
			kept = make([]byte, n<<20)
			rand.Read(kept)
		}
		w.Header().Set("Sum", fmt.Sprint(crc32.ChecksumIEEE(kept)))
	}
	w.Header().Set("Torpor-Keep-Awake", q.Get("hold"))
	switch q.Get("then") {
	case "exit":
		os.Exit(3)
	case "stream":
		fmt.Println("streaming")
		w.Header().Set("Content-Type", "text/event-stream")
		w.(http.Flusher).Flush()
		select {}
	case "end-stream":
		w.Header().Set("Content-Type", "text/event-stream")
		w.(http.Flusher).Flush()
	case "hang":
		select {}
	}
	fmt.Fprint(w, r.Header.Get("Traceparent"))
}

func main() { log.Fatal(http.ListenAndServe(":8080", http.HandlerFunc(serve))) }
