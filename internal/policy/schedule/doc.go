// Package schedule shares one node's workers, RAM, disk and link to the store among its actors.
//
// It only decides. Actors report their State, and Plan gives each an Order and a Move.
// There is no clock, goroutine or I/O here, so a simulator can run the same code.
//
// line.go puts the waiters in one line. A waiter needs a grant of RAM (queue.go, room.go), and then a worker (loading.go, turns.go).
// An actor that outgrows its grant is stopped, and asks again (grants.go). RAM is freed by sleeping actors (ladder.go),
// and then by awake ones (background.go, aside.go). docs/waiting.md states the bounds, and bounds_test.go checks them.
//
// # Turns on a worker
//
// A time slice is 100 ms. If more than two actors wait for each worker, a guest that has just begun to compute gets 1 s,
// unless the other actor is in the middle of a call or a stream. If each request that waits is known to be long, the slice
// is twice the shortest of them, and 1 s at most, so that equal requests are not all made late. A request is known to be long
// if its actor's last one, and the node's last 12 for its template, all computed for over 100 ms before their responses began.
// An actor that has used up its slice lets those go first that come in the next 300 ms.
//
// # Turns in RAM
//
// A turn lasts for three times as long as the actor's last lowering, up to 15 ms for each MiB, and for 2 to 12 s.
// A request in progress adds 5 s, and its first turn lasts for 17 s.
//
// # A full node
//
// A node takes work that needs up to twice its guests' RAM. For 2 minutes after a request has been lowered for its growth,
// each request of its template counts as what that one reached, once the node has one for each worker. A wake that needs at
// most an eighth of the RAM may pass the limit by a quarter of the RAM. However far the work has grown past it, two more actors
// may be at work: one that needs at most that eighth or 64 MiB, and one that boots or is new to the node. A larger actor that
// the node knows waits until some of the work ends.
//
// # Growth
//
// Actors that have outgrown their grants are lowered after 1 s, or after 10 s if sleeping actors will make room once they are
// saved. If they would not fit even without the largest, the other waiting actors pause for 5 s. Each further one that then
// grows doubles that time for those that have yet to run.
package schedule
