// Command streaming measures how fast a pager loads a guest's memory from packs, and what CPU time that takes.
//
// Usage: go run ./journal/streaming [-every N] [-profile FILE] HEAP
//
// HEAP is a file of pages, such as those that ../codec/heaps.sh writes. It is repeated to make 400 MiB.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/sandbox/pager"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

const mebibytes = 400

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func cpuTime() time.Duration {
	var usage unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func main() {
	every := flag.Int("every", 0, "rewrite one page in so many in a second checkpoint, so that frames are only partly live")
	profile := flag.String("profile", "", "write a CPU profile to this file")
	flag.Parse()
	dir := must(os.MkdirTemp("", "streaming"))
	defer os.RemoveAll(dir)
	engine := must(checkpoint.NewEngine(checkpoint.Config{Store: must(store.NewFolder(dir + "/store")), Key: &checkpoint.Key{},
		Dir: dir, Local: func(actor.PackID) bool { return true }}))
	defer engine.Close()
	root := save(engine, must(os.ReadFile(flag.Arg(0))), *every)
	debug.FreeOSMemory()

	if *profile != "" {
		check(pprof.StartCPUProfile(must(os.Create(*profile))))
		defer pprof.StopCPUProfile()
	}
	for range 5 {
		load(engine, root)
	}
}

func save(engine *checkpoint.Engine, heap []byte, every int) actor.Root {
	ctx := context.Background()
	image := must(engine.Open(ctx, actor.UID{1}, actor.Root{}))
	defer image.Close()
	commit := func() actor.Root {
		cut := image.Cut()
		saved := must(cut.Save(ctx, 1))
		cut.Committed()
		return saved.Root
	}
	write := func(page int) {
		check(image.Memory.WriteAt(heap[page*actor.PageSize%len(heap):][:actor.PageSize], int64(page)*actor.PageSize))
	}
	const pages = mebibytes << 20 / actor.PageSize
	for page := range pages {
		write(page)
	}
	root := commit()
	if every == 0 {
		return root
	}
	for page := 0; page < pages; page += every {
		write(page)
	}
	return commit()
}

func load(engine *checkpoint.Engine, root actor.Root) {
	engine.Drop(actor.UID{1}, true)
	image := must(engine.Open(context.Background(), actor.UID{1}, root))
	defer image.Close()
	p, _, err := pager.New()
	check(err)
	file := os.NewFile(uintptr(must(unix.MemfdCreate("memory", 0))), "memory")
	defer file.Close()
	defer p.Close()
	p.Descriptor = unix.Dup
	p.Start(file, image.Memory, 1<<40, check)
	pageMap := append(binary.AppendUvarint(nil, mebibytes<<20/actor.PageSize), 0)
	check(p.Restore(pageMap))

	began, cpu := time.Now(), cpuTime()
	check(p.Fill(iopriority.With(context.Background(), iopriority.Prefetch)))
	took := time.Since(began).Seconds()
	fmt.Printf("%.2f GB/s, %.2f ms of CPU for each MiB\n", mebibytes<<20/took/1e9, (cpuTime()-cpu).Seconds()*1000/mebibytes)
}
