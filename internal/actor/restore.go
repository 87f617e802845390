package actor

import (
	"time"
)

// Restore says that an actor was brought back from a backup. No backup can know what happened after it. So any request
// whose seq lies between LastSeq and NextSeq has been undone, but there may have been none.
type Restore struct {
	// Backup is when that backup began.
	Backup  time.Time `json:"backup"`
	LastSeq Seq       `json:"last_seq"`
	NextSeq Seq       `json:"next_seq"`
}

// Undid reports whether a request came after the backup, and before the restore.
func (r Restore) Undid(seq uint64) bool { return r.LastSeq < Seq(seq) && Seq(seq) < r.NextSeq }
