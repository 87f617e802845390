package schema

import (
	"strings"

	"github.com/torpor-dev/torpor/internal/registry/heartbeat"
)

// Lasting reports whether the catalog keeps a key. It keeps all that outlive the processes which wrote them,
// but for the filled starts, which repair finds out again, and the place of the search for cold actors.
func Lasting(key string) bool {
	fleeting := []string{
		heartbeat.Prefix, NodePrefix, RejoinedPrefix, AccuserPrefix, CatalogPrefix, StoreListPrefix, BuildLogPrefix, LogLengthsPrefix,
		LastBeatPrefix, ExpectedPrefix,
	}
	for _, prefix := range fleeting {
		if strings.HasPrefix(key, prefix) {
			return false
		}
	}
	return key != IdentityKey && key != FilledStartsKey && key != ColdCursorKey && !strings.HasPrefix(key, UpkeepPrefix)
}

// EveryKey holds all the keys, since each begins with a letter.
var EveryKey = Span{"\x00", "\xff"}

// MarkCovers reports whether every change to a key is in the catalog once the mark has reached it.
func MarkCovers(key string) bool { return Lasting(key) && key != ClockKey }
