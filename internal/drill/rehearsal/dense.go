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
			files, _ := os.ReadDir(filepath.Join(n.Dir, "dense")) // There may be none yet.
			for _, f := range files {
				path := filepath.Join(n.Dir, "dense", f.Name())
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
