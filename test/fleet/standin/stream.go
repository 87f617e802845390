package standin

import (
	"fmt"
	"math/rand/v2"
	"net"
	"time"
)

// StreamHeader makes the answer an endless stream, and says how long it is from one event to the next.
const StreamHeader = "Stream"

// EventFormat is one event of a stream. It has the event's number, and the time at which it was made, in microseconds since 1970.
const EventFormat = "data: %d %d\n\n"

// phase shifts the events of this process against those of others.
var phase = rand.N(time.Hour)

// stream writes events until the connection is closed. The guests of one process make theirs at the same moments.
// That spares the one machine 360,000 wakeups a second, and gives the gate no fewer events.
func stream(conn net.Conn, every time.Duration) {
	_, err := fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\n")
	due := time.Now().Truncate(every).Add(phase % every)
	for number := 0; err == nil; number++ {
		_, err = fmt.Fprintf(conn, EventFormat, number, time.Now().UnixMicro())
		due = due.Add(every)
		time.Sleep(time.Until(due))
	}
}
