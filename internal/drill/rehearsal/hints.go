package rehearsal

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// What the intruder can have done to the hints of every copy.
const (
	HintsTrue    = "true"
	HintsDeleted = "deleted"
	HintsFalse   = "false"
)

// copyDir is where the recovery finds a replica's or a backup's disk.
func (r *run) copyDir(name string) string {
	if r.Hints == HintsTrue {
		return r.Dir.Copy(name)
	}
	return r.scratch("copies", name)
}

// spoilHints deletes or falsifies the hints in the mirrors' fresh directories, and
// in linked copies of the other sources. The history itself stays as it is.
func (r *run) spoilHints(mirrors []string) error {
	if r.Hints == HintsTrue {
		return nil
	}
	falseHints := r.scratch("false-hints")
	if err := r.writeFalseHints(falseHints); err != nil {
		return fmt.Errorf("falsifying the hints: %w", err)
	}
	copies := slices.Clone(mirrors)
	for _, source := range r.expected.Sources {
		if source.IsMirror() {
			continue
		}
		if err := linkTree(r.Dir.Copy(source.Name), r.copyDir(source.Name)); err != nil {
			return err
		}
		copies = append(copies, r.copyDir(source.Name))
	}
	for _, dir := range copies {
		for n := range r.segments() {
			err := os.RemoveAll(filepath.Join(archive.LogDir(dir), segment.HintsName(n)))
			if err != nil {
				return err
			}
		}
		if err := linkTree(falseHints, archive.LogDir(dir)); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) segments() uint64 { return r.expected.Head.Size/segment.Size + 1 }

// writeFalseHints fills dir with hints that have the right form and are all wrong,
// or leaves it empty if the hints are to be deleted.
func (r *run) writeFalseHints(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil || r.Hints == HintsDeleted {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for n := range r.segments() {
		group.Go(func() error {
			var spoiled []segment.Hints
			for _, h := range segment.ReadHints(archive.LogDir(r.Dir.Copy(history.Name("mirror", 0))), n) {
				// A hint is a field element, of 32 bytes.
				for i := 0; i < len(h.Bytes); i += 32 {
					h.Bytes[i] ^= 1
				}
				if len(h.Bytes) > 0 {
					spoiled = append(spoiled, h)
				}
			}
			return segment.PutHints(dir, spoiled...)
		})
	}
	return group.Wait()
}

// linkTree hard-links every file under from to the same place under to, unless a file is there.
func linkTree(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(path string, d fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if d.IsDir() {
			return os.MkdirAll(filepath.Join(to, path), 0o755)
		}
		if err := os.Link(filepath.Join(from, path), filepath.Join(to, path)); !errors.Is(err, fs.ErrExist) {
			return err
		}
		return nil
	})
}
