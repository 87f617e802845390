// Command codec measures the candidate codecs on the files that heaps.sh writes.
package main

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"
	"github.com/pierrec/lz4/v4"
)

type codec struct {
	name           string
	frame          int
	encode, decode func(dst, src []byte) []byte
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func zstdAt(name string, level zstd.EncoderLevel, frame int) codec {
	enc := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(128<<10)))
	dec := must(zstd.NewReader(nil))
	return codec{name, frame,
		func(dst, src []byte) []byte { return enc.EncodeAll(src, dst[:0]) },
		func(dst, src []byte) []byte { return must(dec.DecodeAll(src, dst[:0])) }}
}

// looksRandom is the engine's test for a page that is not worth compressing.
func looksRandom(page []byte) bool {
	var seen [256]uint8
	for i := range 256 {
		seen[page[i*4095/255]] = 1
	}
	n := bytes.Count(seen[:], []byte{1})
	return 138 <= n && n <= 186
}

// best returns the MB/s of the fastest of five runs, since the machine is shared.
func best(size int, fn func()) (rate float64) {
	for range 5 {
		start := time.Now()
		fn()
		rate = max(rate, float64(size)/1e6/time.Since(start).Seconds())
	}
	return rate
}

func main() {
	var lz lz4.Compressor
	codecs := []codec{
		zstdAt("zstd fastest", zstd.SpeedFastest, 64<<10),
		zstdAt("zstd fastest, 16 KiB", zstd.SpeedFastest, 16<<10),
		zstdAt("zstd fastest, 4 KiB", zstd.SpeedFastest, 4<<10),
		zstdAt("zstd default", zstd.SpeedDefault, 64<<10),
		{"s2", 64 << 10, s2.Encode, func(dst, src []byte) []byte { return must(s2.Decode(dst, src)) }},
		{"minlz fastest", 64 << 10,
			func(dst, src []byte) []byte { return must(minlz.Encode(dst, src, minlz.LevelFastest)) },
			func(dst, src []byte) []byte { return must(minlz.Decode(dst, src)) }},
		{"lz4", 64 << 10,
			func(dst, src []byte) []byte { return dst[:must(lz.CompressBlock(src, dst))] },
			func(dst, src []byte) []byte { return dst[:must(lz4.UncompressBlock(src, dst))] }},
	}
	buf := make([]byte, 128<<10)
	for _, name := range os.Args[1:] {
		data := must(os.ReadFile(name))
		data = data[:len(data)&^4095]
		var random []byte
		for page := range slices.Chunk(data, 4096) {
			if looksRandom(page) {
				random = append(random, page...)
			}
		}
		lost := 0
		for frame := range slices.Chunk(random, 64<<10) {
			lost += len(frame) - len(codecs[0].encode(buf, frame))
		}
		probe := best(len(data), func() {
			for page := range slices.Chunk(data, 4096) {
				looksRandom(page)
			}
		})
		fmt.Printf("%s: %d MiB; the probe, at %.0f MB/s, passes over %.1f%%, and so loses %d KiB\n",
			name, len(data)>>20, probe, 100*float64(len(random))/float64(len(data)), lost>>10)
		for _, c := range codecs {
			var frames [][]byte
			size := 0
			for frame := range slices.Chunk(data, c.frame) {
				frames = append(frames, bytes.Clone(c.encode(buf, frame)))
				size += len(frames[len(frames)-1])
			}
			encode := best(len(data), func() {
				for frame := range slices.Chunk(data, c.frame) {
					c.encode(buf, frame)
				}
			})
			decode := best(len(data), func() {
				for _, frame := range frames {
					c.decode(buf, frame)
				}
			})
			fmt.Printf("  %-22s %.1f, %.0f, %.0f\n", c.name, float64(len(data))/float64(size), encode, decode)
		}
	}
}
