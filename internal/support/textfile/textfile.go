// Package textfile reads text that a person has saved. Editors on Windows begin it with a byte order mark, and may use UTF-16.
// It uses only the standard library, as package client promises.
package textfile

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"os"
	"unicode/utf16"
)

// Decode returns text as UTF-8 with no byte order mark. Text that has none is returned as it is.
func Decode(text []byte) ([]byte, error) {
	if rest, ok := bytes.CutPrefix(text, []byte{0xff, 0xfe}); ok {
		return fromUTF16(rest, binary.LittleEndian)
	}
	if rest, ok := bytes.CutPrefix(text, []byte{0xfe, 0xff}); ok {
		return fromUTF16(rest, binary.BigEndian)
	}
	return bytes.TrimPrefix(text, []byte("\uFEFF")), nil
}

func fromUTF16(text []byte, order binary.ByteOrder) ([]byte, error) {
	if len(text)%2 != 0 {
		return nil, errors.New("the text is UTF-16, and ends in the middle of a character")
	}
	units := make([]uint16, len(text)/2)
	_, err := binary.Decode(text, order, units)
	return []byte(string(utf16.Decode(units))), err
}

// Read is os.ReadFile, and then Decode.
func Read(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Decode(text)
}

// KeyPair is tls.LoadX509KeyPair with Read.
func KeyPair(certFile, keyFile string) (tls.Certificate, error) {
	cert, err := Read(certFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := Read(keyFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}
