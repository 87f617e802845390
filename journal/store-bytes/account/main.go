//go:build linux

// Command account says what every byte on the store servers' disks is for. Its argument is the folder of a `torpor up` at rest.
package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"log"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// These are the rows of the account, which sort by their letters.
const (
	headLive     = "a. what the heads need"
	fallbackLive = "b. what only fallbacks need"
	headDead     = "c. dead frames in packs that a head names"
	fallbackDead = "d. dead frames in packs that only fallbacks name"
	unnamed      = "e. packs that no checkpoint names"
	spare        = "f. copies beyond the third"
	slack        = "g. deleted needles, needles' headers and part blocks"
	indexes      = "h. the volumes' indexes and other files"
	catalog      = "i. the catalog and the keys"
	templates    = "j. templates"
	builds       = "k. sandbox builds"
	ballast      = "l. ballast"
)

type needle struct {
	volume int
	key    seaweed.Key
}

func needleOf(id actor.PackID) needle {
	place := seaweed.PlaceOf(id)
	return needle{place.Volume, place.Key}
}

type account struct {
	rows      map[string]int64
	actors    map[needle]checkpoint.PackUse
	templates map[needle]bool
	copies    map[needle]int
	stored    int64 // stored is the sum of the actors' stored_bytes.
}

func main() {
	a := account{rows: map[string]int64{}, actors: map[needle]checkpoint.PackUse{}, templates: map[needle]bool{}, copies: map[needle]int{}}
	info := must(localcluster.Read(os.Args[1]))
	a.readCheckpoints(context.Background(), os.Args[1], info)
	for _, server := range info.Role(localcluster.RoleStore) {
		for _, path := range must(filepath.Glob(filepath.Join(server.Dir, "volumes", "*"))) {
			a.readFile(path)
		}
	}
	var all int64
	for _, row := range slices.Sorted(maps.Keys(a.rows)) {
		fmt.Printf("%9.1f MiB  %s\n", mib(a.rows[row]), row)
		all += a.rows[row]
	}
	own := all - a.rows[templates] - a.rows[builds] - a.rows[ballast]
	fmt.Printf("%9.1f MiB  in all, and %.1f without j, k and l, in %d packs\n", mib(all), mib(own), len(a.actors))
	over := func(what string, bytes int64) {
		fmt.Printf("%9.2f      times %s, %.1f MiB\n", float64(own)/float64(bytes), what, mib(bytes))
	}
	over("stored_bytes", a.stored)
	over("one copy of a", a.rows[headLive]/replica.Copies)
	over("one copy of a and b", (a.rows[headLive]+a.rows[fallbackLive])/replica.Copies)
}

func (a *account) readCheckpoints(ctx context.Context, dir string, info localcluster.Info) {
	keys := must(trust.New(strings.TrimSpace(string(must(os.ReadFile(localcluster.SecretPath(dir)))))))
	reg := must(registry.Connect(ctx, []string{info.Role(localcluster.RoleRegistry)[0].Addr}, keys, "", nil))
	defer reg.Close()
	st := replica.New(keys, "", slog.Default())
	defer st.Close()
	st.Lister = reg.Stores().List
	st.SetServers(must(reg.Stores().List(ctx)))
	key := must(datakey.Load(ctx, st, keys))
	records, more, err := reg.Actors().List(ctx, "", 1000)
	if err != nil || more {
		log.Fatal("cannot list all the actors: ", err)
	}
	for _, rec := range records {
		for _, id := range must(checkpoint.Packs(ctx, st, key, must(reg.Templates().Of(ctx, rec)).Root)) {
			a.templates[needleOf(id)] = true
		}
		rewrite := must(checkpoint.OpenRewrite(ctx, st, nil, key, rec.Head.Root, rec.FallbackRoots()...))
		for id, use := range must(rewrite.Tally(ctx)) {
			a.actors[needleOf(id)] = use
		}
		a.stored += rec.Usage.Stored
		if rec.ID == records[0].ID {
			fmt.Printf("%s has the checkpoint %d, and the fallbacks %v.\n", rec.ID, rec.Head.Epoch, rec.FallbackNumbers())
		}
	}
}

// readFile adds the blocks of one of a server's files.
func (a *account) readFile(path string) {
	size := must(os.Stat(path)).Sys().(*syscall.Stat_t).Blocks * 512
	base, isData := strings.CutSuffix(path, ".dat")
	volume, _ := strconv.Atoi(filepath.Base(base))
	switch {
	case !isData:
		a.rows[indexes] += size
	case volume > seaweed.Volumes:
		a.rows[ballast] += size
	default:
		for key, length := range liveNeedles(base + ".idx") {
			a.addNeedle(needle{volume, key}, length)
			size -= length
		}
		a.rows[slack] += size
	}
}

func liveNeedles(indexPath string) map[seaweed.Key]int64 {
	lengths := map[seaweed.Key]int64{}
	for row := range slices.Chunk(must(os.ReadFile(indexPath)), 16) {
		key := seaweed.Key(binary.BigEndian.Uint64(row))
		lengths[key] = int64(int32(binary.BigEndian.Uint32(row[12:])))
		if lengths[key] <= 0 {
			delete(lengths, key)
		}
	}
	return lengths
}

func (a *account) addNeedle(n needle, length int64) {
	a.copies[n]++
	use, isActors := a.actors[n]
	switch {
	case n.volume == seaweed.CatalogVolume && n.key.Object().Kind == store.KindBuild:
		a.rows[builds] += length
	case n.volume == seaweed.CatalogVolume:
		a.rows[catalog] += length
	case a.copies[n] > replica.Copies:
		a.rows[spare] += length
	case a.templates[n]:
		a.rows[templates] += length
	case !isActors:
		a.rows[unnamed] += length
	case use.Head == 0:
		a.rows[fallbackLive] += use.Fallbacks
		a.rows[fallbackDead] += length - use.Fallbacks
	default:
		a.rows[headLive] += use.Head
		a.rows[fallbackLive] += use.Fallbacks
		a.rows[headDead] += length - use.Head - use.Fallbacks
	}
}

func mib(bytes int64) float64 { return float64(bytes) / (1 << 20) }

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
