package iopriority

import (
	"testing"
	"time"
)

func TestAQuickReadDoesNotBringBackAForgottenDelay(t *testing.T) {
	var q Queue
	read := func(at time.Time, takes time.Duration) {
		r := &Request{Class: Prefetch, Bytes: 1, Start: func() {}}
		q.Add(r, at)
		q.Done(r, true, at.Add(takes))
	}
	start := time.Now()
	read(start, time.Second)
	later := start.Add(time.Hour)
	read(later, time.Millisecond)
	if delay := q.Delay(later.Add(time.Millisecond)); delay != time.Millisecond {
		t.Errorf("an hour after a slow read, and just after a quick one, the delay is %v", delay)
	}
}

func TestALinkHasRoomUntilARequestWaitsOrItIsSlow(t *testing.T) {
	var q Queue
	now := time.Now()
	first := &Request{Class: Prefetch, Bytes: normalFloor, Start: func() {}}
	second := &Request{Class: Prefetch, Bytes: normalFloor, Start: func() {}}
	q.Add(first, now)
	if !q.HasRoom() {
		t.Error("there is no room beside one request")
	}
	q.Add(second, now)
	if q.HasRoom() {
		t.Error("there is room while a request waits")
	}
	q.Done(first, true, now.Add(time.Millisecond))
	if !q.HasRoom() {
		t.Error("there is no room after a quick request")
	}
	q.Done(second, true, now.Add(Slow))
	if q.HasRoom() {
		t.Error("there is room on a slow link")
	}
}

func TestBackgroundWorkTakesNoRoom(t *testing.T) {
	var q Queue
	started := 0
	for range 48 {
		q.Add(&Request{Class: Background, Bytes: mib, Start: func() { started++ }}, time.Now())
	}
	if started == 48 || !q.HasRoom() {
		t.Errorf("with %d of 48 reads of a fill in flight, HasRoom is %v", started, q.HasRoom())
	}
}
