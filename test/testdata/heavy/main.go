// Heavy is a guest that uses 192 MiB all over, and checks every byte of it.
//
// The body of POST /step is all the seeds so far, with the new one last. The guest works out from the earlier seeds what
// its memory should hold, so it trusts nothing that it has kept but the addresses of its regions.
// POST /peek takes the same body, changes nothing, and checks a few pages.
package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	pageSize    = 4096
	regionPages = 256
	regionSize  = regionPages * pageSize
	// Each thread has its own regions.
	threads = 4
	regions = 48
	// A thread makes so many moves in a step. They come before its check of everything, and so while a sweep goes on.
	moves = 3000
)

// A page says what one page should hold.
type page struct {
	version uint64 // version is zero for a page of zeros.
	edit    uint64 // edit is one word, so that a change of it is stored as a patch.
}

// render writes the page's bytes. One version in eight cannot be compressed.
func (p page) render(into []byte) {
	clear(into)
	random := rand.NewPCG(p.version, 0)
	word := p.version
	for at := 0; at < pageSize && p.version != 0; at += 8 {
		if p.version%8 == 0 || at%256 == 0 {
			word = random.Uint64()
		}
		binary.LittleEndian.PutUint64(into[at:], word)
	}
	binary.LittleEndian.PutUint64(into[1000:], p.edit)
}

// addresses has each thread's regions.
var addresses [threads][regions]unsafe.Pointer

// A player plays one thread's steps.
type player struct {
	regions *[regions]unsafe.Pointer
	want    [regions * regionPages]page
	isLive  bool // isLive is false for the steps that memory already has.
	scratch [pageSize]byte
	err     error
}

func (p *player) note(err error) {
	if p.err == nil {
		p.err = err
	}
}

func (p *player) memory(n, count int) []byte {
	return unsafe.Slice((*byte)(p.regions[n/regionPages]), regionSize)[n%regionPages*pageSize:][:count*pageSize]
}

func (p *player) check(n int) {
	if !p.isLive {
		return
	}
	p.want[n].render(p.scratch[:])
	if got := p.memory(n, 1); !bytes.Equal(got, p.scratch[:]) {
		p.note(fmt.Errorf("page %d should be %+v, and has %x and the edit %x", n, p.want[n], got[:16], got[1000:1008]))
	}
}

func (p *player) write(n int, version uint64) {
	p.want[n] = page{version: version}
	if p.isLive {
		p.want[n].render(p.memory(n, 1))
	}
}

func (p *player) edit(n int, word uint64) {
	p.want[n].edit = word
	if p.isLive {
		binary.LittleEndian.PutUint64(p.memory(n, 1)[1000:], word)
	}
}

func (p *player) free(n, count int) {
	count = min(count, regionPages-n%regionPages)
	clear(p.want[n:][:count])
	if p.isLive {
		p.note(unix.Madvise(p.memory(n, count), unix.MADV_DONTNEED))
	}
}

func newRegion() unsafe.Pointer {
	address, err := unix.MmapPtr(-1, 0, nil, regionSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		log.Fatal(err)
	}
	return address
}

// replace unmaps a region, and maps zeros in its place.
func (p *player) replace(region int) {
	clear(p.want[region*regionPages:][:regionPages])
	if p.isLive {
		if old := p.regions[region]; old != nil {
			p.note(unix.MunmapPtr(old, regionSize))
		}
		p.regions[region] = newRegion()
	}
}

// remap gives a region another address.
func (p *player) remap(region int) {
	if p.isLive {
		moved, err := unix.MremapPtr(p.regions[region], regionSize, newRegion(), regionSize, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED)
		p.regions[region] = moved
		p.note(err)
	}
}

func (p *player) step(random *rand.Rand, isFirst bool) {
	for region := 0; isFirst && region < regions; region++ {
		p.replace(region)
	}
	for i := 0; !isFirst && i < moves; i++ {
		n := random.IntN(len(p.want))
		switch kind := random.IntN(1000); {
		case kind < 1:
			p.replace(n / regionPages)
		case kind < 10:
			p.remap(n / regionPages)
		case kind < 30:
			p.free(n, 1+random.IntN(16))
		case kind < 200:
			p.write(n, random.Uint64())
		case kind < 500:
			p.edit(n, random.Uint64())
		default:
			p.check(n)
		}
	}
	// Most pages of zeros are written again, so the guest does not shrink.
	for _, n := range random.Perm(len(p.want)) {
		p.check(n)
		if p.want[n].version == 0 && n%16 != 0 {
			p.write(n, random.Uint64())
		}
	}
}

func serve(w http.ResponseWriter, r *http.Request) {
	var seeds []uint64
	if err := json.NewDecoder(r.Body).Decode(&seeds); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	isStep := r.URL.Path == "/step"
	var group errgroup.Group
	for thread := range threads {
		group.Go(func() error {
			p := &players[thread]
			p.regions = &addresses[thread]
			p.err = nil
			for i, seed := range seeds {
				p.isLive = isStep && i == len(seeds)-1
				p.step(rand.New(rand.NewPCG(seed, uint64(thread))), i == 0)
			}
			p.isLive = true
			for n := range 8 {
				p.check(n)
			}
			return p.err
		})
	}
	if err := group.Wait(); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	}
}

var players [threads]player

func main() { log.Fatal(http.ListenAndServe(":8080", http.HandlerFunc(serve))) }
