// Tiny is a guest that needs no other file. It serves its own file tree, and its surroundings at /self.
package main

import (
	"fmt"
	"log"
	"net/http"
	"os"
	"time"
)

func main() {
	switch os.Args[1] {
	case "exit":
		log.Fatal("tiny gives up")
	case "deaf":
		time.Sleep(24 * time.Hour)
	}
	http.Handle("/", http.FileServer(http.Dir("/")))
	http.HandleFunc("/self", func(w http.ResponseWriter, _ *http.Request) {
		dir, _ := os.Getwd()
		fmt.Fprint(w, os.Getuid(), " ", dir, " ", os.Getenv("GREETING"))
	})
	log.Fatal(http.ListenAndServe(":"+os.Args[1], nil))
}
