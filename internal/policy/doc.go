// Package policy holds the decisions that need no I/O, so that the daemon and the
// simulator can run the same code: who owns an actor, what happens to it next,
// where it wakes, who gets a worker, and which request or transfer goes first.
//
// These packages import no other group.
package policy
