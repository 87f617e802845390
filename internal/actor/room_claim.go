package actor

import "time"

// RoomClaim is the wait of one save for room in a full store.
type RoomClaim struct {
	Since time.Time // Since is when the save was first refused. It orders the claims.
	// The claim counts while the store has Fits bytes of room. Later saves must then leave it Keep bytes.
	Fits, Keep int64
	// Running is set during a try that began with enough room. That try's own packs then take the room, so the claim no longer
	// seems to fit. Spare is the room that it did not need, less what later saves have been given since.
	Running bool
	Spare   int64
}
