package pager

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"math/bits"
	"os"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxPageTableScans is how many of an awake period's forks are worth reading the page tables for. It is a judgement.
const maxPageTableScans = 4

// scanPageTables serves opScan. It marks as used the pages that the guest has touched so far.
func (p *Pager) scanPageTables() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pageTableScans++
	if p.pageTableScans <= maxPageTableScans {
		p.markUsedLocked(p.touchedLocked())
	}
}

func (p *Pager) markUsedLocked(used []span) {
	for _, s := range used {
		for n, b := range p.blocks.within(s.start, s.end) {
			b.used |= mask(n, s.start, s.end)
		}
	}
}

// touchedLocked returns the cold pages that the host's page tables show to be in use.
//
// A fault costs several context switches even if the page is present, so the
// sentry maps prefetched pages unasked, and never hears whether they were used.
// To assume so would keep them in the working set for good. This is only a hint:
// forks after the first few lose what came before them, and errors are ignored.
//
// Preconditions: p.mu is held.
func (p *Pager) touchedLocked() (spans []span) {
	info, err := p.file.Stat()
	if err != nil || p.Processes == nil || p.prefetched.Load()+p.faulted.Load() == 0 {
		return nil
	}
	inode := strconv.FormatUint(info.Sys().(*syscall.Stat_t).Ino, 10)
	for _, pid := range p.oneProcessPerSpace() {
		spans = p.appendTouched(spans, pid, inode)
	}
	return spans
}

// sameMemory reports whether two processes share one address space.
func sameMemory(a, b int) bool {
	const kcmpVM = 1
	order, _, errno := unix.Syscall(unix.SYS_KCMP, uintptr(a), uintptr(b), kcmpVM)
	return errno == 0 && order == 0
}

// appendTouched appends the cold pages that one process has in its page tables. inode is the memory file's.
// proc_pid_maps(5) and proc_pid_pagemap(5) describe the two files that it reads.
func (p *Pager) appendTouched(spans []span, pid int, inode string) []span {
	maps, err := os.Open(fmt.Sprintf("/proc/%d/maps", pid))
	if err != nil {
		return spans
	}
	defer maps.Close()
	pagemap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", pid))
	if err != nil {
		return spans
	}
	defer pagemap.Close()

	const maxSpans = 1 << 20
	var entries [8 * blockPages]byte // A page's entry has 8 bytes, and its top bit says that the page is mapped.
	lines := bufio.NewScanner(bufio.NewReaderSize(maps, 64<<10))
	for lines.Scan() && len(spans) < maxSpans {
		f := strings.Fields(lines.Text()) // The fields are from-to, mode, offset, device, inode and name.
		if len(f) < 6 || f[4] != inode || !strings.HasPrefix(f[5], "/memfd:") {
			continue
		}
		fromText, toText, _ := strings.Cut(f[0], "-")
		from := hexPage(fromText)
		to := hexPage(toText)
		first := hexPage(f[2])
		if first+to-from > maxPages {
			continue
		}
		start := uint32(first)
		end := uint32(first + to - from)
		for n, b := range p.blocks.within(start, end) {
			unsure := mask(n, start, end) & b.restored &^ b.absent & p.shared.cold[n].Load()
			if unsure == 0 {
				continue
			}
			var present uint64
			lo := bits.TrailingZeros64(unsure)
			hi := bits.Len64(unsure)
			address := from + uint64(n)*blockPages + uint64(lo) - first
			got, _ := pagemap.ReadAt(entries[:8*(hi-lo)], int64(8*address))
			for i := range got / 8 {
				present |= binary.NativeEndian.Uint64(entries[8*i:]) >> 63 << (lo + i)
			}
			spans = appendSpans(spans, n, present&unsure)
		}
	}
	return spans
}

// hexPage turns an address or an offset, in hexadecimal, into the number of its page.
func hexPage(text string) uint64 {
	n, _ := strconv.ParseUint(text, 16, 64)
	return n / pageSize
}
