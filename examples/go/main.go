// This example shows the Go client: request ids, a rollback, a fork and a timer. See README.md.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/client"
)

func main() {
	// A client that retries goes on until its context ends.
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	others := strings.Fields(strings.ReplaceAll(os.Getenv("TORPOR_ROUTERS"), ",", " "))
	c := client.New(os.Getenv("TORPOR_URL"), os.Getenv("TORPOR_TOKEN")).Retrying(others...)

	id := "go-" + strings.ToLower(rand.Text()[:8])
	check(c.CreateActor(ctx, id, "tally"))
	s := c.Session(id)

	// Each call gets an id, so a retry never runs it twice. Give your own, and that holds across your program's restarts too.
	order := http.Header{"Idempotency-Key": {"order-1"}, "Torpor-Durable": {"true"}}
	for range 2 {
		answer := must(s.Call(ctx, "POST", "/add", order, nil))
		fmt.Printf("order-1: %s, replayed: %t\n", answer.Body, answer.Header.Get("Torpor-Replayed") != "")
	}

	// That one was durable. This one is not, so a crash may undo it, and then the session says so.
	second := must(s.Call(ctx, "POST", "/add", nil, nil))
	_, _ = s.Call(ctx, "POST", "/crash", nil, nil) // This call gets no answer, because the guest crashes.
	_, err := s.Call(ctx, "GET", "/", nil, nil)
	lost, ok := errors.AsType[*client.RollbackError](err)
	if !ok {
		log.Fatalf("expected a rollback, got %v", err)
	}
	fmt.Printf("rollbacks: %d\n", lost.Rollbacks)
	s.Accept(lost)
	if lost.Undid(second) && !lost.UndidInPart(second) {
		must(s.Call(ctx, "POST", "/add", nil, nil))
	}
	fmt.Printf("mended: %s\n", must(s.Call(ctx, "GET", "/", nil, nil)).Body)

	// A fork has the same memory, and goes its own way.
	fork := id + "-fork"
	must(c.Fork(ctx, id, fork))
	fmt.Printf("fork: %s\n", must(c.Session(fork).Call(ctx, "POST", "/add", nil, nil)).Body)

	// The guest sets a timer, which wakes it. Looking at the timers does not.
	must(s.Call(ctx, "POST", "/later", nil, nil))
	must(s.Pause(ctx))
	for len(must(c.Timers(ctx, id))) > 0 {
		time.Sleep(100 * time.Millisecond)
	}
	fmt.Printf("after the timer: %s\n", must(s.Call(ctx, "GET", "/", nil, nil)).Body)

	check(c.DeleteActor(ctx, fork))
	check(c.DeleteActor(ctx, id))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
