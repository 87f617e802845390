package protocol

import "encoding/binary"

// Channel says where a process wrote some output.
type Channel byte

// The channels. None is zero.
const (
	Stdout Channel = iota + 1
	Stderr
	Terminal
)

// Data puts output in the field of a message that belongs to its channel.
func (c Channel) Data(output []byte) *Data {
	switch c {
	case Stderr:
		return &Data{Stderr: output}
	case Terminal:
		return &Data{PTY: output}
	}
	return &Data{Stdout: output}
}

// FlagRaw marks a frame that holds output as it is, in place of JSON. Only a call that has HeaderRaw gets such frames.
const FlagRaw = 0x80

const rawHeadSize = 9

// AppendRaw adds a frame whose message is laid out as:
//
//	seq      8 bytes, big-endian
//	channel  1 byte
//	output
func AppendRaw(b []byte, seq uint64, channel Channel, output []byte) []byte {
	var head [rawHeadSize]byte
	binary.BigEndian.PutUint64(head[:], seq)
	head[8] = byte(channel)
	return AppendFrame(b, FlagRaw, head[:], output)
}

// ParseRaw reads the message of a frame that AppendRaw made.
func ParseRaw(message []byte) (Message, error) {
	if len(message) < rawHeadSize {
		return Message{}, Errorf(InvalidArgument, "a raw message has only %d bytes", len(message))
	}
	return Message{Seq: binary.BigEndian.Uint64(message), Event: Event{Data: Channel(message[8]).Data(message[rawHeadSize:])}}, nil
}
