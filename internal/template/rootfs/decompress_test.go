package rootfs

import (
	"bytes"
	"compress/gzip"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestEachFormOfACompressedTarIsRead(t *testing.T) {
	const entry = "a=\xe8\x00\x00\x00\x00data" // The files in testdata hold this too. The filter for x86 rewrites it, as a call.
	plain := tarOf(entry)
	file := func(name string) []byte {
		data, err := os.ReadFile("testdata/" + name)
		must(t, err)
		return data
	}
	gzipped := func(data []byte) []byte {
		var buf bytes.Buffer
		w := gzip.NewWriter(&buf)
		w.Write(data)
		must(t, w.Close())
		return buf.Bytes()
	}
	zeros := make([]byte, 10000)
	for name, data := range map[string][]byte{
		"a skippable frame":  slices.Concat([]byte("\x50\x2a\x4d\x18\x04\x00\x00\x00size"), zstd.EncodeTo(nil, plain)),
		"padded gzip":        slices.Concat(gzipped(plain[:600]), gzipped(nil), gzipped(plain[600:]), zeros),
		"gzip and one zero":  append(gzipped(plain), 0),
		"padded bzip2":       slices.Concat(file("plain.tar.bz2"), zeros),
		"bzip2 and one zero": append(file("plain.tar.bz2"), 0),
		"bzip2":              file("plain.tar.bz2"),
		"a filter":           slices.Concat(file("x86.tar.xz"), zeros),
		"a large dictionary": file("large-dictionary.tar.xz"),
	} {
		t.Run(name, func(t *testing.T) {
			want(t, Source{Path: writeFile(t, "whole", data)}, entry)
			cut := data[:len(bytes.TrimRight(data, "\x00"))-2]
			if _, err := list(t, Source{Path: writeFile(t, "cut", cut)}); err == nil {
				t.Error("a file that was cut short was accepted")
			}
		})
	}
	const needsAGibibyte = "\x28\xb5\x2f\xfd\x00\xa0\x01\x00\x00"
	_, err := list(t, Source{Path: writeFile(t, "long", []byte(needsAGibibyte))})
	if err == nil || !strings.Contains(err.Error(), "512 MiB: decompress it first") || strings.Contains(err.Error(), "download") {
		t.Errorf("a window past the limit gave %v", err)
	}
}
