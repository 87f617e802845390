package chain

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"strconv"

	"github.com/torpor-dev/torpor/internal/lab/checker"
)

// Memory and files each hold 4 MiB of blocks, of which a request rewrites 256 KiB.
const (
	blockSize = 32 << 10
	blocks    = 128
	rewrites  = 8
	samples   = 4
	ownFiles  = 32 // this many blocks are files of their own, which come and go
	lineSize  = 17 // of a hash in the log
)

// state is the chain and the blocks. Each is kept in memory and in files.
type state struct {
	links []checker.Link
	// height has each link's place in the chain, from 1, by its hash.
	height map[string]int
	seeds  [blocks][32]byte // each block's content follows from its seed
	memory []byte

	ballast ballast

	dir       string
	log, data *os.File
	// damage is never cleared, so that a lost report cannot hide it.
	damage []string
}

// note records err as damage, unless it is nil.
func (s *state) note(err error) {
	if err != nil && len(s.damage) < 4 {
		s.damage = append(s.damage, err.Error())
	}
}

// create makes the state of a new actor, whose files must be as new as its memory.
func (s *state) create() {
	var err error
	s.height = map[string]int{}
	s.memory = make([]byte, blocks*blockSize)
	mib, _ := strconv.Atoi(os.Getenv(BallastVariable))
	s.ballast = newBallast(mib)
	s.note(os.Mkdir(s.dir, 0o700))
	s.log, err = os.Create(filepath.Join(s.dir, "log"))
	s.note(err)
	s.data, err = os.Create(filepath.Join(s.dir, "data"))
	s.note(err)
	for i := range blocks {
		s.rewrite(i)
	}
}

// tip returns the hash of the newest link.
func (s *state) tip() string {
	if len(s.links) == 0 {
		return ""
	}
	return s.links[len(s.links)-1].Hash
}

// add checks a sample of the state, and then extends the chain.
func (s *state) add(link checker.Link) {
	if s.memory == nil {
		s.create()
	}
	s.checkLog(max(0, len(s.links)-4))
	for range samples {
		s.checkBlock(mathrand.IntN(blocks))
	}
	s.ballast.checkAndRewrite(s.note)
	link.Parent = s.tip()
	link.Nonce = rand.Text()[:16]
	link.Hash = hashOf(link)
	_, err := s.log.WriteAt([]byte(link.Hash+"\n"), int64(len(s.links))*lineSize)
	s.note(err)
	s.links = append(s.links, link)
	s.height[link.Hash] = len(s.links)
	n := rewrites
	if link.Tick {
		n = 1
	}
	for range n {
		s.rewrite(mathrand.IntN(blocks))
	}
}

func hashOf(link checker.Link) string {
	link.Hash = ""
	sum := sha256.Sum256(fmt.Appendf(nil, "%v", link))
	return hex.EncodeToString(sum[:8])
}

func (s *state) block(i int) []byte { return s.memory[i*blockSize:][:blockSize] }
func (s *state) path(i int) string  { return filepath.Join(s.dir, strconv.Itoa(i)) }

func (s *state) rewrite(i int) {
	rand.Read(s.seeds[i][:])
	mathrand.NewChaCha8(s.seeds[i]).Read(s.block(i))
	if i >= ownFiles {
		_, err := s.data.WriteAt(s.block(i), int64(i)*blockSize)
		s.note(err)
		return
	}
	if err := os.Remove(s.path(i)); !errors.Is(err, fs.ErrNotExist) {
		s.note(err)
	}
	s.note(os.WriteFile(s.path(i), s.block(i), 0o600))
}

// audit checks all of the state.
func (s *state) audit() {
	s.checkLog(0)
	for i := range blocks {
		s.checkBlock(i)
	}
	for i := range s.ballast.seeds {
		s.note(s.ballast.check(i))
	}
}

func (s *state) checkBlock(i int) {
	want := make([]byte, blockSize)
	got := make([]byte, blockSize)
	mathrand.NewChaCha8(s.seeds[i]).Read(want)
	if !bytes.Equal(s.block(i), want) {
		s.note(fmt.Errorf("block %d of memory is wrong at link %d", i, len(s.links)))
	}
	var err error
	if i < ownFiles {
		got, err = os.ReadFile(s.path(i))
	} else {
		_, err = s.data.ReadAt(got, int64(i)*blockSize)
	}
	if err != nil || !bytes.Equal(got, want) {
		s.note(fmt.Errorf("block %d of the files is wrong at link %d (error: %v)", i, len(s.links), err))
	}
}

// checkLog compares the chain in memory with the one in the file, from a link to the end of both.
func (s *state) checkLog(from int) {
	var want []byte
	for i, link := range s.links[from:] {
		if hashOf(link) != link.Hash || s.height[link.Parent] != from+i {
			s.note(fmt.Errorf("link %d is wrong in memory", from+i))
		}
		want = append(want, link.Hash+"\n"...)
	}
	got := make([]byte, len(want)+lineSize)
	n, err := s.log.ReadAt(got, int64(from)*lineSize)
	if !bytes.Equal(got[:n], want) {
		s.note(fmt.Errorf("from link %d on, memory has %.99q and the file has %.99q (%v)", from, want, got[:n], err))
	}
}
