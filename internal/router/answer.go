package router

import (
	"context"
	"net/http"
	"strconv"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// unknownLength is the length of a body whose header does not give one.
const unknownLength = -1

// answerFromRecord answers a pause of an actor that no node holds.
func (rr *routedRequest) answerFromRecord(ctx context.Context, rec actor.Record) error {
	if err := rr.CheckRollbacks(rec.Rollbacks); err != nil {
		return err
	}
	return rr.answer(ctx, peer.Checkpointed(rec))
}

// answer sends the client one event of the answer. It first completes what that event vouches for:
// the drop that a pause asked for, and the checkpoint's entry in the store's catalog.
func (rr *routedRequest) answer(ctx context.Context, e peer.Event) error {
	if rr.Drop != nil && !rr.answering {
		rr.Drop.UID = rr.uid
		rr.router.dropEverywhere(ctx, *rr.Drop, rr.lastNode, rr.deadline)
	}
	rr.router.dequeue(rr)
	if err := rr.awaitCommit(ctx, e.CommitRevision); err != nil {
		return err
	}
	if !rr.answering {
		rr.answering = true
		rr.bodyLeft = unknownLength
	}
	if err := rr.emit(e); err != nil {
		return err
	}
	if e.Stage == peer.Begun {
		rr.bodyLeft = rr.bodyLength(e)
	}
	rr.bodyLeft -= int64(len(e.Body))
	return nil
}

// awaitCommit returns once the store's catalog has the commit that was made at revision. Zero stands for no commit.
// Only then is the checkpoint found again if the registry is lost, so only then may the client hear of it.
func (rr *routedRequest) awaitCommit(ctx context.Context, revision int64) error {
	registry := rr.router.cfg.Registry
	if revision <= registry.CatalogMark() {
		return nil
	}
	timeout := rr.timeLeft()
	if rr.attempts > 0 { // This is the last step of a save, which may have outlasted the request's wait.
		timeout = max(timeout, saveSilence)
	}
	waiting, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := registry.AwaitCatalog(waiting, revision, false)
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return actor.Errorf(actor.Unconfirmed,
		"the actor was saved, but the store has not yet recorded that (%v): it is safe to make the same call again", err)
}

// answerComplete reports whether the client has all of its answer.
func (rr *routedRequest) answerComplete() bool { return rr.answering && rr.bodyLeft == 0 }

// bodyLength returns the length of the body of an answer that begins with e, or unknownLength.
func (rr *routedRequest) bodyLength(e peer.Event) int64 {
	switch {
	case rr.Kind != peer.Call:
		return int64(len(e.Body))
	case e.Status == http.StatusSwitchingProtocols:
		return unknownLength
	case rr.Method == http.MethodHead, e.Status == http.StatusNoContent, e.Status == http.StatusNotModified:
		return 0
	}
	length, err := strconv.ParseInt(e.Header.Get("Content-Length"), 10, 64)
	if err != nil {
		return unknownLength
	}
	return length
}
