package mcpserver

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// These limits keep an answer within a model's context, and a message well within the 16 MiB that the SDK takes.
const (
	usualRead   = 32 << 10
	mostRead    = 1 << 20
	mostWrite   = 8 << 20
	mostEntries = 1000
	mostOffset  = 1 << 53 // JSON has no larger whole numbers.
)

func (t tools) addFileTools(s *mcp.Server) {
	add(s, "read_file", reads, "Read a file in a sandbox, or a part of a long one. What is not text comes as base64.", t.readFile)
	add(s, "write_file", destroys, "Make or replace a file of up to 8 MiB in a sandbox, and the folders that it needs.", t.writeFile)
	add(s, "list_files", reads, "List a folder in a sandbox.", t.listFiles)
}

type pathArgs struct {
	sandboxID
	Path string `json:"path" jsonschema:"A path in the sandbox. A relative one begins at the user's home."`
}

type readArgs struct {
	pathArgs
	Offset *int64 `json:"offset,omitempty" jsonschema:"The byte to begin at. The default is 0."`
	Length *int64 `json:"length,omitempty" jsonschema:"The most bytes to read, up to 1048576. The default is 32768."`
}

type content struct {
	Content string `json:"content"`
	Base64  bool   `json:"base64,omitempty" jsonschema:"The content is in base64."`
}

type filePart struct {
	content
	Size       int64 `json:"size" jsonschema:"The size of the whole file."`
	NextOffset int64 `json:"next_offset,omitempty" jsonschema:"Where the rest begins, if there is more."`
}

func (t tools) readFile(ctx context.Context, in readArgs) (out filePart, err error) {
	offset, err := inRange("offset", in.Offset, 0, 0, mostOffset)
	if err != nil {
		return out, err
	}
	length, err := inRange("length", in.Length, usualRead, 1, mostRead)
	if err != nil {
		return out, err
	}
	guest, err := t.guest(ctx, in.sandboxID)
	if err != nil {
		return out, err
	}
	part, size, err := guest.ReadPart(ctx, in.Path, offset, length)
	if offset+int64(len(part)) < size {
		part = withoutCutCharacter(part)
		out.NextOffset = offset + int64(len(part))
	}
	out.Size = size
	out.content = content{Content: string(part)}
	if !utf8.Valid(part) || bytes.IndexByte(part, 0) >= 0 {
		out.content = content{base64.StdEncoding.EncodeToString(part), true}
	}
	return out, err
}

// withoutCutCharacter drops the start of a character from the end of a part of a text, so that both this part and the next are text.
func withoutCutCharacter(part []byte) []byte {
	for cut := range min(utf8.UTFMax, len(part)) {
		if shorter := part[:len(part)-cut]; utf8.Valid(shorter) {
			return shorter
		}
	}
	return part
}

type writeArgs struct {
	pathArgs
	content
}

func (t tools) writeFile(ctx context.Context, in writeArgs) (_ done, err error) {
	data := []byte(in.Content)
	if in.Base64 {
		if data, err = base64.StdEncoding.DecodeString(in.Content); err != nil {
			return done{}, fmt.Errorf("the content is not base64: %w", err)
		}
	}
	if len(data) > mostWrite {
		return done{}, fmt.Errorf("the content has %d bytes, and the most is %d: write parts, and join them with cat", len(data), mostWrite)
	}
	guest, err := t.guest(ctx, in.sandboxID)
	if err != nil {
		return done{}, err
	}
	return done{true}, guest.WriteFile(ctx, in.Path, bytes.NewReader(data))
}

type entry struct {
	Name   string `json:"name"`
	Type   string `json:"type,omitempty" jsonschema:"file, directory or symlink."`
	Size   int64  `json:"size"`
	Target string `json:"target,omitempty" jsonschema:"Where a symlink leads."`
}

type folder struct {
	Entries []entry `json:"entries"`
	LeftOut int     `json:"left_out,omitempty" jsonschema:"How many more entries there are, after the first 1000."`
}

func (t tools) listFiles(ctx context.Context, in pathArgs) (folder, error) {
	guest, err := t.guest(ctx, in.sandboxID)
	if err != nil {
		return folder{}, err
	}
	all, err := guest.List(ctx, in.Path, 1)
	out := folder{Entries: []entry{}, LeftOut: max(len(all)-mostEntries, 0)}
	for _, e := range all[:len(all)-out.LeftOut] {
		kind := strings.ToLower(strings.TrimPrefix(e.Type, "FILE_TYPE_"))
		out.Entries = append(out.Entries, entry{Name: e.Name, Type: kind, Size: e.Size, Target: e.SymlinkTarget})
	}
	return out, err
}
