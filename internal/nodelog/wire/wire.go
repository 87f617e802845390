// Package wire is what a keeper and its callers say to each other.
//
// A connection is mutual TLS, and begins with one Request and its Reply. That is all, unless the request opens a log. The
// connection then belongs to that copy of the log: the writer sends Updates, and the keeper answers with Statuses.
// All numbers are little-endian.
package wire

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
)

// Protocol is the name by which TLS tells a keeper's connections from the others on its host's port.
const Protocol = "torpor-log/1"

// MaxLength is the most bytes that a log can have.
const MaxLength = 64 << 20

// Op says what a Request asks for.
type Op string

const (
	// Open makes an empty log, which only this connection can append to or check.
	Open Op = "open"
	// Fence seals a log.
	Fence Op = "fence"
	// Seal seals a log and reads it. A frame with its bytes follows the reply.
	Seal Op = "seal"
	// Peek is answered like Seal, but leaves the log open.
	Peek Op = "peek"
	// Free forgets a log.
	Free Op = "free"
	// ListIdle lists logs that have long had no writer.
	ListIdle Op = "list-idle"
)

// Reads reports whether a frame with the log's bytes follows the reply.
func (op Op) Reads() bool { return op == Seal || op == Peek }

// Name identifies a log.
type Name struct {
	Node string `json:"node"`
	ID   string `json:"id"`
}

// Request is the first message on a connection.
type Request struct {
	Op Op `json:"op"`
	// Keeper and Anchor say whom the caller means. Another keeper may have taken over the address, and must not answer for it.
	Keeper string `json:"keeper"`
	Anchor bool   `json:"anchor,omitzero"`
	Log    Name   `json:"log,omitzero"`
}

// Reply answers a Request.
type Reply struct {
	Error string `json:"error,omitzero"`
	// Known says that the keeper has the log that it was asked to seal, and Lasted that this very process opened it.
	Known  bool   `json:"known,omitzero"`
	Lasted bool   `json:"lasted,omitzero"`
	Idle   []Name `json:"idle,omitzero"`
}

// WriteFrame writes the length of data in 4 bytes, and then data.
func WriteFrame(w io.Writer, data []byte) error {
	_, err := w.Write(AppendFrame(nil, data))
	return err
}

// AppendFrame appends to b what WriteFrame would write.
func AppendFrame(b, data []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(b, uint32(len(data))), data...)
}

// ReadFrame reads what WriteFrame wrote.
func ReadFrame(r io.Reader) ([]byte, error) {
	var head [4]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(head[:])
	if size > MaxLength {
		return nil, fmt.Errorf("a frame of %d bytes is longer than any log", size)
	}
	data := make([]byte, size)
	_, err := io.ReadFull(r, data)
	return data, err
}

// WriteJSON writes a Request or a Reply, as a frame.
func WriteJSON(w io.Writer, message any) error {
	data, err := json.Marshal(message)
	if err != nil {
		return err
	}
	return WriteFrame(w, data)
}

// ReadJSON reads what WriteJSON wrote.
func ReadJSON(r io.Reader, message any) error {
	data, err := ReadFrame(r)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, message)
}

// Update is an append, a check, or both. It is sent as Check in 8 bytes, and then Data as a frame.
type Update struct {
	Check uint64 // Check is the number of a check, or 0.
	Data  []byte // Data continues the log.
}

// Append appends the encoded update to b.
func (u Update) Append(b []byte) []byte {
	return AppendFrame(binary.LittleEndian.AppendUint64(b, u.Check), u.Data)
}

// ReadUpdate reads one Update.
func ReadUpdate(r io.Reader) (Update, error) {
	var check [8]byte
	if _, err := io.ReadFull(r, check[:]); err != nil {
		return Update{}, err
	}
	data, err := ReadFrame(r)
	return Update{Check: binary.LittleEndian.Uint64(check[:]), Data: data}, err
}

// Status is news of one copy. It is sent as Kind in 1 byte, and then Value in 8.
type Status struct {
	Kind  Kind
	Value uint64
}

// Kind says what a Status reports.
type Kind byte

const (
	// Synced says that the first Value bytes of the log are on the keeper's disk.
	Synced Kind = iota + 1
	// Checked says that the log was open when the check numbered Value arrived.
	Checked
	// Sealed says that somebody has sealed the log. Nothing follows it.
	Sealed
)

// WriteStatus writes one Status.
func WriteStatus(w io.Writer, s Status) error {
	b := [9]byte{byte(s.Kind)}
	binary.LittleEndian.PutUint64(b[1:], s.Value)
	_, err := w.Write(b[:])
	return err
}

// ReadStatus reads one Status.
func ReadStatus(r io.Reader) (Status, error) {
	var b [9]byte
	_, err := io.ReadFull(r, b[:])
	return Status{Kind: Kind(b[0]), Value: binary.LittleEndian.Uint64(b[1:])}, err
}
