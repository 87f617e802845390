// Guest is the program that `torpor verify` runs in its sandboxes. See package chain.
//
//	verify-guest WITNESS START
//
// WITNESS is a HOST:PORT, and START is the start of the run in Unix nanoseconds.
package main

import (
	"log"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/verify/chain"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: verify-guest WITNESS START")
	}
	start, err := strconv.ParseInt(os.Args[2], 10, 64)
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(http.ListenAndServe(":8080", chain.NewGuest("/state", os.Args[1], time.Unix(0, start))))
}
