package memimage

import (
	"bytes"
	"testing"
)

func TestAWriterReplacesPiecesAndTheirSpaceComesBack(t *testing.T) {
	const count = 100 // takes several writes
	dataOf := func(number uint32, version byte) []byte {
		return bytes.Repeat([]byte{byte(number), version}, 1+300*int(number))
	}
	file, err := OnDisk(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var numbers []uint32
	for number := range uint32(count) {
		numbers = append(numbers, number)
	}

	var sizes []int64
	for version := range byte(2) {
		w := file.NewWriter()
		for _, number := range numbers {
			if err := w.Add(Piece{Number: number, Label: Label{Pages: 1}, Data: dataOf(number, version)}); err != nil {
				t.Fatal(err)
			}
		}
		if err := w.Flush(); err != nil {
			t.Fatal(err)
		}
		w.Close()
		file.FreeReplaced()
		sizes = append(sizes, file.Bytes())

		good := 0
		file.Read(numbers, func(p Piece) {
			if bytes.Equal(p.Data, dataOf(p.Number, version)) {
				good++
			}
		})
		if good != count {
			t.Errorf("%d of %d pieces of version %d were read back", good, count, version)
		}
	}
	if sizes[0] != sizes[1] {
		t.Errorf("the file took %d bytes, and %d after each piece was replaced by one of the same size", sizes[0], sizes[1])
	}
}
