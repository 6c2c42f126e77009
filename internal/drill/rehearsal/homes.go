package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A borrowedDir is removed when the run ends.
type borrowedDir string

func (d borrowedDir) Close() error { return os.RemoveAll(string(d)) }

// makeHome returns a party's home. It is in the run's own directory unless another is named.
func (r *run) makeHome(name, under string) (home string, err error) {
	home = r.scratch(name)
	if err := os.MkdirAll(home, 0o700); err != nil {
		return "", err
	}
	if under == "" {
		return filepath.Abs(home)
	}
	if home, err = borrow(under, name); err == nil {
		r.closers = append(r.closers, borrowedDir(home))
	}
	return home, err
}

func borrow(under, name string) (string, error) {
	home, err := os.MkdirTemp(under, name+"-")
	if err != nil {
		return "", fmt.Errorf("making a home for the %s: %w", name, err)
	}
	return filepath.Abs(home)
}

func (in *incident) copyOperatorsDir(to []*party) error {
	in.linking.Lock()
	defer in.linking.Unlock()
	var copying errgroup.Group
	for _, p := range to {
		copying.Go(func() error { return os.CopyFS(p.dir(), os.DirFS(in.operator.dir())) })
	}
	return copying.Wait()
}

// disks are the directories that the clock must find uncached.
func (in *incident) disks() []string {
	dirs := []string{string(in.Dir)}
	for _, p := range in.readers() {
		dirs = append(dirs, p.home)
	}
	return dirs
}

// watchParties measures the parties' disks, and says now and then how far they are, so that a long run that will fail shows it early.
func (in *incident) watchParties(ctx context.Context) {
	const reportEvery = 10
	linked := map[*party]uint64{}
	for turn := 1; sleep.For(ctx, time.Second); turn++ {
		var each []string
		for _, p := range in.readers() {
			if in.options.LinkCopies && p.disk == "" {
				linked[p] += in.linkCopy(filepath.Join(p.dir(), workdir.CopyDir))
			}
			disk, resident := p.measureDisk(linked[p])
			each = append(each, fmt.Sprintf("%s %d, %d, %d", p.name, p.link.Pulled()/1e6, resident>>20, disk/1e6))
		}
		if turn%reportEvery == 0 {
			in.Log.Printf("MB pulled, MiB of memory, MB on disk: %s", strings.Join(each, "; "))
		}
	}
}

// linkNodes spares the disk the new replicas' copies of the log, and the mirrors' of the recovery's base, until ctx ends.
func (in *incident) linkNodes(ctx context.Context) {
	for sleep.For(ctx, time.Second) {
		for _, n := range in.cluster.Replicas {
			in.linkCopy(n.Dir)
		}
		in.linkPieces()
	}
}

// linkPieces leaves one file for each piece of a base that several mirrors have been sent. A piece is named by its hash.
func (r *run) linkPieces() {
	first := map[string]string{}
	for _, n := range r.cluster.Mirrors {
		paths, _ := filepath.Glob(filepath.Join(basesOf(n), "pieces", "[^.]*")) // The pattern is valid.
		for _, path := range paths {
			if same, seen := first[filepath.Base(path)]; !seen {
				first[filepath.Base(path)] = path
			} else if !isSameFile(same, path) {
				_ = durable.Link(same, path) // The mirror has thinned it away.
			}
		}
	}
}

func isSameFile(a, b string) bool {
	infoA, errA := os.Stat(a)
	infoB, errB := os.Stat(b)
	return errA == nil && errB == nil && os.SameFile(infoA, infoB)
}

func (in *incident) linkCopy(dir string) (freed uint64) {
	in.linking.Lock()
	defer in.linking.Unlock()
	freed, err := linkCopies(archive.LogDir(dir), archive.LogDir(in.Dir.Copy(history.Name("mirror", 0))), time.Now().Add(-time.Second))
	if err != nil {
		in.abort(fmt.Errorf("linking the copy in %s: %w", dir, err))
	}
	return freed
}

// linkCopies replaces each full segment that a party wrote before some time by a link to the mirrors', if that
// has the same chunks, and returns the bytes that it freed. The party has still downloaded and written them all.
func linkCopies(own, mirrors string, before time.Time) (freed uint64, err error) {
	if mirrors, err = filepath.Abs(mirrors); err != nil {
		return 0, err
	}
	files, _ := os.ReadDir(own) // there may be none yet
	for _, f := range files {
		n, isSegment := segment.Number(f.Name())
		if !isSegment || !f.Type().IsRegular() {
			continue
		}
		ours, held, unread := segment.NewDir(own).Roots(n)
		theirs, _, lacking := segment.NewDir(mirrors).Roots(n)
		info, gone := f.Info()
		if errors.Join(unread, lacking, gone) != nil || ours != theirs || slices.Contains(held[:], false) || !info.ModTime().Before(before) {
			continue
		}
		for _, name := range []string{f.Name(), strings.TrimSuffix(f.Name(), filepath.Ext(f.Name())) + ".hints"} {
			bytes, err := replaceByLink(filepath.Join(own, name), filepath.Join(mirrors, name))
			if freed += bytes; err != nil {
				return freed, err
			}
		}
	}
	return freed, nil
}

// replaceByLink does nothing unless both files exist.
func replaceByLink(path, target string) (freed uint64, _ error) {
	info, err := os.Stat(path)
	if err != nil || !fileExists(target) {
		return 0, nil
	}
	link := filepath.Join(filepath.Dir(path), ".link")
	if err := os.Symlink(target, link); err != nil {
		return 0, err
	}
	return uint64(info.Size()), os.Rename(link, path)
}
