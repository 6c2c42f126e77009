package rehearsal

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/store/densewire"
)

// A CacheResult is what it took some mirrors to make their dense caches. CPUSeconds and Bytes are the most of any one.
type CacheResult struct {
	Seconds    float64 `json:"seconds"`
	CPUSeconds float64 `json:"cpu_s"`
	Bytes      uint64  `json:"bytes"`
}

func (c CacheResult) String() string {
	return fmt.Sprintf("%.1f s, and for each up to %.1f s of CPU and %d MB of disk", c.Seconds, c.CPUSeconds, c.Bytes/1e6)
}

func cacheOf(mirror *cluster.Node) string { return filepath.Join(mirror.Dir, "dense") }

// placeCache has a mirror of a run keep its cache on the sittings' disk, if they have one of their own.
func (b *board) placeCache(r *run, mirror *cluster.Node) error {
	if b.Sitter.Under == "" {
		return nil
	}
	home, err := borrow(b.Sitter.Under, "cache")
	if err != nil {
		return err
	}
	r.closers = append(r.closers, borrowedDir(home))
	return os.Symlink(home, cacheOf(mirror))
}

// awaitCaches returns once the mirrors of a run say that their caches are made. Real ones have had their bases for weeks, and these have just been given them.
func (b *board) awaitCaches(ctx context.Context, r *run) (made CacheResult, _ error) {
	if b.gaveBases.IsZero() {
		return made, nil
	}
	r.Log.Printf("waiting for the mirrors' dense caches")
	for _, n := range r.cluster.Mirrors {
		for {
			gauges, err := gaugesOf(ctx, n)
			if err != nil {
				return made, fmt.Errorf("asking %s about its dense cache: %w", n.Name, err)
			}
			if gauges["dense_pending"] == 0 { // as for a release that has no cache
				made.Bytes = max(made.Bytes, uint64(gauges["dense_bytes"]))
				break
			}
			sleep.For(ctx, 200*time.Millisecond)
		}
		made.CPUSeconds = max(made.CPUSeconds, machine.UseOf(n.PID).CPU.Seconds())
	}
	made.Seconds = time.Since(b.gaveBases).Seconds()
	r.Log.Printf("the caches took %s", made)
	return made, nil
}

func gaugesOf(ctx context.Context, mirror *cluster.Node) (map[string]float64, error) {
	body, err := fetch.Open(ctx, http.DefaultClient, mirror.URL+"/metrics")
	if err != nil {
		return nil, err
	}
	defer body.Close()
	gauges, lines := map[string]float64{}, bufio.NewScanner(body)
	for lines.Scan() {
		if line, isGauge := strings.CutPrefix(lines.Text(), "cadastre_mirror_"); isGauge {
			name, value, _ := strings.Cut(line, " ")
			gauges[name], _ = strconv.ParseFloat(value, 64) // Those that are wanted are plain numbers.
		}
	}
	return gauges, lines.Err()
}

// linkCaches leaves one file for each that several mirrors have made, on this day or another, until ctx ends. A file is named by its hash.
func (b *board) linkCaches(ctx context.Context, mirrors []*cluster.Node) {
	for sleep.For(ctx, time.Second) && slices.ContainsFunc(mirrors, func(n *cluster.Node) bool { return fileExists(n.Dir) }) {
		for _, n := range mirrors {
			files, _ := os.ReadDir(cacheOf(n)) // There may be none yet.
			for _, f := range files {
				path := filepath.Join(cacheOf(n), f.Name())
				if strings.Contains(f.Name(), ".") { // a manifest, or a file that is being written
					continue
				}
				first, seen := b.cached.LoadOrStore(f.Name(), path)
				if seen && first != path && !isSameFile(first.(string), path) && durable.Link(first.(string), path) != nil {
					b.cached.Store(f.Name(), path) // The first has been deleted.
				}
			}
		}
	}
}

// denseBytes returns what a mirror's dense forms take of the base, and of the entries after it. Whatever has no such form counts as it is stored.
func (b *board) denseBytes(ctx context.Context) (base, entries uint64, _ error) {
	mirror, counted := b.in.cluster.Mirrors[0], map[densewire.File]bool{}
	lists := map[string][]densewire.Form{}
	bytesOf := func(list string, plain [32]byte) (bytes uint64, isListed bool) {
		if _, asked := lists[list]; !asked {
			lists[list], _ = densewire.ReadList(ctx, http.DefaultClient, mirror.URL, list) // It has no such list.
		}
		for _, f := range lists[list] {
			for _, file := range []densewire.File{f.Prelude, f.Coded} {
				if f.Plain == plain && !counted[file] {
					bytes, counted[file], isListed = bytes+uint64(file.Length), true, true
				}
			}
		}
		return bytes, isListed
	}
	base = b.baseBytes
	for _, p := range b.base.Pieces {
		bytes, isListed := bytesOf(densewire.ListOfBase(b.base.ID()), p.Hash)
		if info, err := os.Stat(basestore.Folder(basesOf(mirror)).PiecePath(p.Hash)); err == nil && isListed {
			base = base - uint64(info.Size()) + bytes
		}
	}
	log, n := segment.NewDir(archive.LogDir(mirror.Dir)), b.result.Base/segment.ChunkSize
	for ; (n+1)*segment.ChunkSize <= b.in.expected.Head.Size; n++ {
		roots, _, _ := log.Roots(n / segment.Chunks) // or else none is listed
		bytes, isListed := bytesOf(densewire.ListOfChunk(n), roots[n%segment.Chunks])
		if !isListed {
			break
		}
		entries += bytes
	}
	rest, err := b.in.Dir.EntryBytes(max(n*segment.ChunkSize, b.result.Base), b.in.expected.Head.Size)
	return base, entries + rest, err
}

// least is needs in the dense form, for a party that can use that. The faults go by needs, so that they strike every release alike.
func (b *board) least(p *party) (bytes uint64, what string) {
	stored, what := b.needs(p)
	bytes = b.denseBase + b.denseEntries + b.laterBytes
	if p == b.in.operator || b.result.Base == 0 || bytes >= stored {
		return stored, what
	}
	return bytes, fmt.Sprintf("%s, which come to %.1f, %.1f and %.1f in the dense form", what, float64(b.denseBase)/1e6, float64(b.denseEntries)/1e6, float64(b.laterBytes)/1e6)
}
