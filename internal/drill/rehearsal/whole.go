package rehearsal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// Whole says how long nodes take to hold every entry and document, and for a replica
// the history index too.
type Whole struct {
	// Replicas runs from the first update until all five are whole, on this one machine.
	Replicas float64 `json:"all_replicas_s"`
	// Replica and Mirror are for one that then starts on an empty disk, with only URLs.
	Replica float64 `json:"new_replica_s"`
	Mirror  float64 `json:"wiped_mirror_s"`
	// These are the 99th percentile of lookups on that replica, meanwhile and afterwards.
	LookupFilling float64 `json:"lookup_p99_filling_ms"`
	LookupWhole   float64 `json:"lookup_p99_whole_ms"`
}

// checkRoomForWhole refuses a disk that cannot hold five replicas and a mirror.
func (r *run) checkRoomForWhole() error {
	one, err := machine.DiskUsed(r.Dir.Copy(history.Name("mirror", 0)))
	if err != nil {
		return err
	}
	needed := one*(history.Replicas+1)*21/20 + lastReserve // the index adds a few percent
	if free, err := durable.Free(string(r.Dir)); err == nil && free < needed {
		return fmt.Errorf("filling every replica needs about %.1f GB, and %s has %.1f GB free: make room, or use a shorter history", float64(needed)/1e9, r.Dir, float64(free)/1e9)
	}
	return nil
}

func (r *run) measureWhole(ctx context.Context, a *attempt) error {
	whole := new(Whole)
	for _, n := range r.cluster.Replicas {
		if err := r.awaitWhole(ctx, n); err != nil {
			return err
		}
	}
	whole.Replicas = time.Since(a.updated).Seconds()
	seed, err := r.seedWithoutDirectories(a)
	if err != nil {
		return err
	}
	replica := r.cluster.Replicas[len(r.cluster.Replicas)-1]
	filling, filled := context.WithCancel(ctx)
	defer filled()
	p99 := make(chan float64, 1)
	start, err := r.startEmpty(ctx, replica, seed)
	if err != nil {
		return err
	}
	go func() { p99 <- r.timeLookups(filling, replica) }()
	if err := r.awaitWhole(ctx, replica); err != nil {
		return err
	}
	whole.Replica = time.Since(start).Seconds()
	filled()
	idle, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	whole.LookupFilling, whole.LookupWhole = <-p99, r.timeLookups(idle, replica)

	mirror := r.cluster.Mirrors[len(r.cluster.Mirrors)-1]
	if start, err = r.startEmpty(ctx, mirror, seed); err != nil {
		return err
	}
	err = r.awaitWhole(ctx, mirror)
	whole.Mirror, r.result.Whole = time.Since(start).Seconds(), whole
	return err
}

// seedWithoutDirectories copies the seed as a distant machine sees it.
func (r *run) seedWithoutDirectories(a *attempt) (string, error) {
	seed := a.dir + ".seed"
	if err := archive.Clone(filepath.Join(a.dir, "seed"), seed); err != nil {
		return "", err
	}
	copied, err := archive.Open(seed, archive.Options{})
	if err != nil {
		return "", err
	}
	var mirrors []string
	for _, n := range r.cluster.Mirrors {
		mirrors = append(mirrors, n.URL)
	}
	return seed, errors.Join(copied.SetCopies(mirrors), copied.Close())
}

// startEmpty starts a node again without its disk, and returns when it did so.
func (r *run) startEmpty(ctx context.Context, n *cluster.Node, seed string) (time.Time, error) {
	r.Log.Printf("starting %s on an empty disk", n.Name)
	if err := errors.Join(r.cluster.Kill(n), os.RemoveAll(n.Dir), os.Rename(n.Log, n.Log+".before")); err != nil {
		return time.Time{}, err
	}
	n.Seed, n.Await = seed, false
	start := time.Now()
	return start, r.cluster.Start(ctx, n)
}

func (r *run) awaitWhole(ctx context.Context, n *cluster.Node) error {
	chunks := int(r.expected.Head.Size / segment.ChunkSize)
	// Release 0.3.0 indexes for about a quarter of a second a chunk.
	ctx, cancel := context.WithTimeout(ctx, patience+time.Duration(chunks)*time.Second)
	defer cancel()
	for {
		log, _ := os.ReadFile(n.Log)
		files, _ := os.ReadDir(filepath.Join(n.Dir, "history")) // there is none at first
		filters := slices.DeleteFunc(files, func(f os.DirEntry) bool { return !strings.HasSuffix(f.Name(), ".filter") })
		if bytes.Contains(log, []byte("the archive is complete")) && (n.Role != cluster.Replica || len(filters) >= chunks) {
			return nil
		}
		if !r.cluster.Running(n) || !sleep.For(ctx, 50*time.Millisecond) {
			return fmt.Errorf("%s did not become whole, and has indexed %d of %d chunks. The end of %s:\n%s", n.Name, len(filters), chunks, n.Log, n.LogTail())
		}
	}
}

// timeLookups asks one replica until ctx ends, and returns the 99th percentile of those
// that it answered, in milliseconds.
func (r *run) timeLookups(ctx context.Context, n *cluster.Node) float64 {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/v1/lookup?q="+url.QueryEscape(r.expected.Probe.Stolen.String()), nil)
	transport := new(http.Transport)
	defer transport.CloseIdleConnections()
	var took []float64
	for err == nil && sleep.For(ctx, time.Millisecond) {
		start := time.Now()
		reply, failed := transport.RoundTrip(request)
		if failed != nil {
			continue
		}
		_, failed = io.Copy(io.Discard, reply.Body)
		if errors.Join(failed, reply.Body.Close()) == nil && reply.StatusCode == http.StatusOK {
			took = append(took, time.Since(start).Seconds()*1000)
		}
	}
	if len(took) == 0 {
		return 0
	}
	slices.Sort(took)
	return took[len(took)*99/100]
}
