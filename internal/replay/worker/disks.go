package worker

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
)

// A diskInfo describes one of a worker's sources.
type diskInfo struct {
	Path string
	// Identity is the same on every machine that has these very files at that path.
	Identity string
	// Sizes are those of the Segments' files.
	Segments []uint64
	Sizes    []int64
	State    stateFile
}

func describeDisk(dir string) diskInfo {
	d := diskInfo{Path: dir, Segments: archive.Segments(dir), State: describeStateFile(dir)}
	d.Sizes = segmentSizes(dir, d.Segments)
	if path, err := filepath.Abs(dir); err == nil {
		d.Path = path
	}
	hash := sha256.New()
	fmt.Fprintln(hash, d.Path)
	files, _ := os.ReadDir(archive.LogDir(dir)) // the audit reports one that does not open
	for _, f := range files {
		if info, err := f.Info(); err == nil {
			fmt.Fprintln(hash, f.Name(), info.Size(), info.ModTime().UnixNano(), durable.Inode(info))
		}
	}
	d.Identity = string(hash.Sum(nil))
	return d
}

func (s *Server) describeDisks() (disks []diskInfo) {
	for _, dir := range s.Sources {
		disks = append(disks, describeDisk(dir))
	}
	return disks
}

// serveDisks gives fellow workers the stored chunks, and auditors everything.
func (s *Server) serveDisks(mux *http.ServeMux) {
	for i, dir := range s.Sources {
		base := fmt.Sprint(diskPath, i)
		segments, all := http.StripPrefix(base, stored.UncachedHandler(archive.LogDir(dir))), http.StripPrefix(base, archive.AttachedHandler(dir))
		mux.Handle("GET "+base+stored.Path, segments)
		mux.Handle("POST "+base+"/", s.forAuditors(func(w http.ResponseWriter, r *http.Request) error {
			all.ServeHTTP(w, r)
			return nil
		}))
	}
}

// Attached returns the workers' disks, as sources for an audit that has these locations
// besides. Files that several machines share count once. The pool may be nil.
func (p *Pool) Attached(locations []string) (disks []archive.Attached) {
	if p == nil {
		return nil
	}
	seen := map[string]bool{}
	for _, location := range slices.DeleteFunc(slices.Clone(locations), archive.IsURL) {
		seen[describeDisk(location).Identity] = true
	}
	for _, m := range p.members {
		client := direct.Client(&watchedTransport{member: m})
		for i, d := range m.Disks {
			if !seen[d.Identity] {
				disks = append(disks, archive.Attached{Name: m.nameOf(d), URL: fmt.Sprint(m.base, diskPath, i), Client: client})
			}
			seen[d.Identity] = true
		}
		if m.Cores == 0 {
			// Its disks may hold anything, so they must count as unread.
			disks = append(disks, archive.Attached{Name: "any disks of the worker at " + m.Addr, Client: direct.Client(ungreeted{})})
		}
	}
	return disks
}

func (m *member) nameOf(d diskInfo) string { return m.Addr + ":" + d.Path }

// sourcesOf says how workers reach each of a log's locations.
func (p *Pool) sourcesOf(locations []string) []source {
	identities := map[string]string{}
	for _, m := range p.members {
		for _, d := range m.Disks {
			identities[m.nameOf(d)] = d.Identity
		}
	}
	sources := make([]source, len(locations))
	for i, location := range locations {
		if identity, attached := identities[location]; attached {
			sources[i].Disks = p.disksLike(identity)
		} else if archive.IsURL(location) {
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
func (c *coordinator) sourcesFor(s *span) (sources []int) {
	onWorkers := slices.ContainsFunc(s.home.owners, func(worker int) bool { return c.nodes[worker].usable() })
	works := (*node).usable
	if !onWorkers {
		works = func(n *node) bool { return n != nil } // one that was set aside may only be busy sending
	}
	serves := func(d diskOf) bool { return works(c.nodes[d.Worker]) && c.pool.holds(d, s.first) }
	for i, src := range c.sources {
		if src.URL != "" || slices.ContainsFunc(src.Disks, serves) || len(src.Disks) == 0 && !onWorkers {
			sources = append(sources, i)
		}
	}
	return sources
}
