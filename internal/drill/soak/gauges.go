package soak

import (
	"bufio"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// gauges has those named below, and the bytes of each kind of file, as "disk: log/N.seg". A frozen server lacks those from its metrics.
type gauges map[string]float64

const (
	resident    = "memory: resident" // less mapped files, which count under disk
	liveHeap    = "memory: live heap"
	goroutines  = "goroutines"
	descriptors = "descriptors"
	sockets     = "sockets"
	mappings    = "mappings"
	series      = "series"
	disk        = "disk: "
)

// readProcess leaves out what it cannot read, as of a process that has just ended.
// It returns paths to the deleted files that the process holds open.
func (g gauges) readProcess(p procfs.Proc) (deleted []string) {
	if status, err := p.NewStatus(); err == nil && status.RssAnon > 0 {
		g[resident] = float64(status.RssAnon)
	}
	if mapped, err := p.ProcMaps(); err == nil && len(mapped) > 0 {
		g[mappings] = float64(len(mapped))
	}
	open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", p.PID))
	for _, link := range open {
		target, _ := os.Readlink(link)
		g[descriptors]++
		if strings.HasPrefix(target, "socket:") {
			g[sockets]++
		} else if strings.HasSuffix(target, " (deleted)") {
			deleted = append(deleted, link)
		}
	}
	return deleted
}

// readDisk counts the blocks that files take, since some are sparse. One with several names counts under the shortest.
func (g gauges) readDisk(n server, deleted []string) {
	var paths []string
	_ = filepath.WalkDir(n.dir, func(path string, d fs.DirEntry, err error) error { // Files come and go under it.
		if err == nil && !d.IsDir() {
			paths = append(paths, path)
		}
		return nil
	})
	slices.SortStableFunc(paths, func(a, b string) int { return len(a) - len(b) })
	counted := map[uint64]bool{}
	add := func(kind, path string) {
		const blockSize = 512
		var file syscall.Stat_t
		if syscall.Stat(path, &file) == nil && !counted[file.Ino] {
			counted[file.Ino] = true
			g[disk+kind] += float64(file.Blocks * blockSize)
		}
	}
	add("its output", n.log)
	for _, path := range paths {
		add(kindOfFile(strings.TrimPrefix(path, n.dir+"/")), path)
	}
	for _, path := range deleted {
		add("deleted but open", path)
	}
}

var serial = regexp.MustCompile(`[0-9a-z]{16,}|[0-9]+`)

// kindOfFile takes the numbers and hashes out of a file's name.
func kindOfFile(name string) string {
	if dir, _, temporary := strings.Cut(name, ".tmp-"); temporary {
		name = dir + ".tmp"
	}
	return serial.ReplaceAllString(name, "N")
}

// Its connections end with each call, so that they are not counted as the server's.
var scraper = &http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func (g gauges) readMetrics(ctx context.Context, url string) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return
	}
	reply, err := scraper.Do(request)
	if err != nil {
		return
	}
	defer func() { _ = reply.Body.Close() }()
	wanted, read := map[string]string{"go_goroutines": goroutines, "go_gc_heap_live_bytes": liveHeap}, gauges{}
	lines := bufio.NewScanner(reply.Body)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if name != "#" {
			read[series]++
		}
		if value, err := strconv.ParseFloat(text, 64); err == nil && wanted[name] != "" {
			read[wanted[name]] = value
		}
	}
	if reply.StatusCode == http.StatusOK && lines.Err() == nil {
		maps.Copy(g, read)
	}
}
