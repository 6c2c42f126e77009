package worker

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/archive/stored"
)

// A diskInfo describes one of a worker's sources.
type diskInfo struct {
	Path string
	// Identity is the same on every machine that has these very files at that path.
	Identity string
	Segments []uint64
}

func describeDisk(dir string) diskInfo {
	d := diskInfo{Path: dir}
	if path, err := filepath.Abs(dir); err == nil {
		d.Path = path
	}
	hash := sha256.New()
	fmt.Fprintln(hash, d.Path)
	files, _ := os.ReadDir(archive.LogDir(dir)) // the audit reports one that does not open
	for _, f := range files {
		n, isSegment := segment.Number(f.Name())
		if isSegment {
			d.Segments = append(d.Segments, n)
		}
		if info, err := f.Info(); err == nil {
			fmt.Fprintln(hash, f.Name(), info.Size(), info.ModTime().UnixNano(), inode(info))
		}
	}
	slices.Sort(d.Segments)
	d.Identity = string(hash.Sum(nil))
	return d
}

func inode(info os.FileInfo) uint64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return stat.Ino
	}
	return 0
}

func (s *Server) describeDisks() (disks []diskInfo) {
	for _, dir := range s.Sources {
		disks = append(disks, describeDisk(dir))
	}
	return disks
}

func (s *Server) serveDisks(mux *http.ServeMux) {
	for i, dir := range s.Sources {
		base := fmt.Sprint(diskPath, i)
		mux.Handle("GET "+base+stored.Path, http.StripPrefix(base, stored.Handler(archive.LogDir(dir))))
	}
}

// sourcesOf says how workers reach each of a log's locations.
func (p *Pool) sourcesOf(locations []string) []source {
	sources := make([]source, len(locations))
	for i, location := range locations {
		if archive.IsURL(location) {
			sources[i].URL = location
		} else {
			sources[i].Disks = p.disksLike(describeDisk(location).Identity)
		}
	}
	return sources
}

func (p *Pool) disksLike(identity string) (disks []diskOf) {
	for _, m := range p.members {
		for i, d := range m.Disks {
			if d.Identity == identity {
				disks = append(disks, diskOf{m.number, i})
			}
		}
	}
	return disks
}

// holds reports whether a disk has the segment of the entry at index.
func (p *Pool) holds(d diskOf, index uint64) bool {
	_, found := slices.BinarySearch(p.members[d.Worker].Disks[d.Disk].Segments, index/segment.Size)
	return found
}

// sourcesFor returns those that a scan of s should ask. The coordinator's own disks are
// among them only if no worker's will do, since everything else waits for that machine.
func (c *crew) sourcesFor(s *span) (sources []int) {
	serves := func(d diskOf) bool { return c.nodes[d.Worker].usable() && c.pool.holds(d, s.first) }
	onWorkers := slices.ContainsFunc(c.sources, func(src source) bool { return slices.ContainsFunc(src.Disks, serves) })
	for i, src := range c.sources {
		if src.URL != "" || slices.ContainsFunc(src.Disks, serves) || len(src.Disks) == 0 && !onWorkers {
			sources = append(sources, i)
		}
	}
	return sources
}
