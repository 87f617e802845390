package network

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

// pacedFlow connects a guest to a witness outside, on a node whose rounds begin only when the test closes them.
// It uses up the writes that wait for no round.
func pacedFlow(t *testing.T, gate Gate) (guest, witness net.Conn, rounds chan chan struct{}) {
	l, port := outside(t)
	g := newGuest(t)
	nw := g.connect(t, "localhost")
	rounds = make(chan chan struct{}, 1000)
	nw.SetRounds(func() <-chan struct{} {
		round := make(chan struct{})
		rounds <- round
		return round
	})
	nw.OpenEgress(gate)
	guest, err := g.dial(t, HostIP, port)
	must(t, err)
	witness, err = l.Accept()
	must(t, err)
	t.Cleanup(func() { witness.Close() })
	must(t, witness.SetDeadline(time.Now().Add(time.Minute)))
	for range promptWrites {
		guest.Write([]byte("x"))
		_, err = witness.Read(make([]byte, 1))
		must(t, err)
	}
	return guest, witness, rounds
}

func TestNeitherAnUploadNorACloseWaitsForARound(t *testing.T) {
	guest, witness, _ := pacedFlow(t, alwaysOpen)
	sent := make([]byte, 5<<20+1)
	rand.Read(sent)
	go func() {
		guest.Write(sent)
		guest.Close()
	}()
	if got, err := io.ReadAll(witness); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("got %d bytes of %d, and %v", len(got), len(sent), err)
	}
}

func TestBytesThatAreSentDuringAConfirmWaitForTheNext(t *testing.T) {
	asked := make(chan struct{})
	verdicts := make(chan error, promptWrites+1)
	for range cap(verdicts) {
		verdicts <- nil
	}
	guest, witness, rounds := pacedFlow(t, func(ctx context.Context) error {
		if len(verdicts) == 0 {
			asked <- struct{}{}
		}
		return <-verdicts
	})
	guest.Write([]byte("early"))
	close(<-rounds)
	<-asked
	guest.Write([]byte("late"))
	time.Sleep(50 * time.Millisecond) // A node that is right passes however long the bytes take to reach it.
	verdicts <- nil
	got := make([]byte, 100)
	n, err := witness.Read(got)
	if string(got[:n]) != "early" {
		t.Fatalf("the confirm let out %q, and %v", got[:n], err)
	}
	close(<-rounds)
	<-asked
	verdicts <- errors.New("fenced")
	if rest, _ := io.ReadAll(witness); len(rest) > 0 {
		t.Errorf("%q got out after the fence", rest)
	}
}

func TestOutboxesBorrowWithinTheirBoundAndGiveAllBack(t *testing.T) {
	const count = 2 * bulkMemory / (1 << 20)
	var outboxes []*outbox
	borrowed := 0
	for range count {
		out := newOutbox(&largeBuffers)
		outboxes = append(outboxes, out)
		go out.fill(t.Context(), rand.Reader)
		out.await(t.Context(), out.isUrgentLocked, nil)
		size := out.waiting.size
		if size < largeBuffers.chunk || size > largeBuffers.chunk+largeBuffers.loan {
			t.Errorf("an outbox holds %d bytes", size)
		}
		borrowed += size - largeBuffers.chunk
	}
	if borrowed == 0 || borrowed > bulkMemory {
		t.Errorf("the outboxes have borrowed %d bytes", borrowed)
	}
	for _, out := range outboxes {
		out.close()
	}
	// This also waits for the connections of earlier tests.
	must(t, bulkLoans.Acquire(patient(t), bulkMemory))
	bulkLoans.Release(bulkMemory)
}
