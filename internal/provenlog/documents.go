package provenlog

import (
	"context"
	"io/fs"
	"os"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/store/archive/document"
)

// lightPack is the size up to which reading a pack costs little beside reading its segment.
const lightPack = 4 << 20

// heavyAtOnce is how many larger packs are read at once. That hashes as fast as a good disk
// reads. More would only fill its queue, and hold up a replica that flushes to the same disk.
const heavyAtOnce = 8

// Documents looks for documents in the copies. Sources go by their positions in
// Copies.Opened. It is safe for concurrent use.
type Documents struct {
	sources []*Source
	// dirs counts the directories, which come first. Nodes has the rest.
	dirs  int
	Nodes *document.Finder
	heavy chan struct{}
}

// Documents starts a search that remembers which nodes were slow.
func (c *Copies) Documents() *Documents {
	d := &Documents{sources: c.Opened, heavy: make(chan struct{}, heavyAtOnce)}
	var nodes []document.Source
	for _, src := range c.Opened {
		if src.Remote {
			nodes = append(nodes, src.DocumentSource())
		} else {
			d.dirs++
		}
	}
	d.Nodes = document.NewFinder(nodes)
	return d
}

func isHeavy(pack fs.FileInfo) bool { return pack != nil && pack.Size() > lightPack }

// Heavy reports whether a directory on this machine has a large pack of segment n.
func (d *Documents) Heavy(n uint64) bool {
	return slices.ContainsFunc(d.sources[:d.dirs], func(src *Source) bool { return isHeavy(src.StatPack(n)) })
}

// Light reports whether every directory's pack of segment n is on this machine, and small.
func (d *Documents) Light(n uint64) bool {
	return !d.Heavy(n) && !slices.ContainsFunc(d.sources[:d.dirs], func(src *Source) bool { return src.IsAttached() && !src.Omits(n) })
}

// InDirectories reads the pack of segment n in each directory that is wanted, all at
// once, and marks the Sorted keys that it finds. Directories that share a pack by hard
// link share the reading. It returns an answer for each directory, unless ctx ends.
func (d *Documents) InDirectories(ctx context.Context, n uint64, keys []document.Key, found []bool, wanted func(source int) bool) []document.Answer {
	answers := make([]document.Answer, d.dirs)
	packs := make([]fs.FileInfo, d.dirs)
	reader := make([]int, d.dirs)
	var mu sync.Mutex
	var wg sync.WaitGroup
	for source, src := range d.sources[:d.dirs] {
		reader[source] = source
		if !wanted(source) || src.Omits(n) {
			continue
		}
		pack := src.StatPack(n)
		same := slices.IndexFunc(packs, func(other fs.FileInfo) bool { return os.SameFile(pack, other) })
		if same >= 0 {
			reader[source] = same
			continue
		}
		packs[source] = pack
		wg.Go(func() {
			if isHeavy(pack) {
				d.heavy <- struct{}{}
				defer func() { <-d.heavy }()
			}
			if ctx.Err() != nil {
				return
			}
			here := make([]bool, len(keys))
			matcher := document.Matcher{Keys: keys}
			answers[source].Err = src.ListDocuments(n, keys, func(k document.Key) {
				if i, ok := matcher.Find(k); ok {
					here[i] = true
				}
			})
			mu.Lock()
			defer mu.Unlock()
			for i := range keys {
				if here[i] {
					found[i] = true
				} else {
					answers[source].Lacks = append(answers[source].Lacks, i)
				}
			}
		})
	}
	wg.Wait()
	for source := range answers {
		answers[source] = answers[reader[source]]
	}
	return answers
}

// Fetch shows visit the Sorted keys' documents from any copies but the directories
// that skip names. It asks nodes only if it may.
func (d *Documents) Fetch(ctx context.Context, keys []document.Key, skip func(source int) bool, askNodes bool, visit func(document.Key, []byte)) {
	var dirs []document.Source
	for source, src := range d.sources[:d.dirs] {
		if !skip(source) {
			dirs = append(dirs, src.DocumentSource())
		}
	}
	found := make([]bool, len(keys))
	document.NewFinder(dirs).Find(ctx, keys, found, visit)
	if askNodes {
		d.Nodes.FindScattered(ctx, keys, found, visit)
	}
}
