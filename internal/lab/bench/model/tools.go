package model

import (
	"crypto/sha1"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

// Tools are the short programs that the requests of a varied shape start. Each prints a hash of each file that it is given.
var Tools = []string{"git", "node", "shell"}

// toolFiles is how many files a tool hashes.
const toolFiles = 4

// otherTool picks any tool but the last one.
func (m *Model) otherTool(last string) string {
	others := slices.DeleteFunc(slices.Clone(Tools), func(tool string) bool { return tool == last })
	return others[m.rand.IntN(len(others))]
}

// toolOutput returns what a request's tool must print, if the request is the next to run.
func (m *Model) toolOutput(req Request) string {
	var out strings.Builder
	for _, i := range req.ToolFiles {
		file := m.File(i)
		if req.Tool == "git" {
			fmt.Fprintf(&out, "%x\n", sha1.Sum(fmt.Appendf(nil, "blob %d\x00%s", len(file), file)))
		} else {
			fmt.Fprintf(&out, "%x\n", sha256.Sum256(file))
		}
	}
	return out.String()
}
