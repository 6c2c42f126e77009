package history

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// damageAll leaves no copy whole, and every entry true in at least one. Each copy
// has an entry of its own altered, and most share one more. Then the files of
// all but a replica and a mirror are broken.
func damageAll(ctx context.Context, s *scene) error {
	keepers := []string{Name("replica", s.dice.below(Replicas)), Name("mirror", s.dice.below(Mirrors))}
	// Places are even, so that no two swaps meet.
	var taken []uint64
	pick := func(low, high uint64) uint64 {
		for {
			if index := uint64(s.dice.between(int(low), int(high))) &^ 1; !slices.Contains(taken, index) {
				taken = append(taken, index)
				return index
			}
		}
	}
	shortest := s.source(Name("backup", 0)).Agreed - 2
	common := pick(shortest/2, shortest)
	for i := range s.expected.Sources {
		source := &s.expected.Sources[i]
		own := pick(2, shortest)
		if s.dice.oneIn(2) {
			own = pick(common-min(common/2, 4*segment.TileSize), common)
		}
		// The intruder can make a copy's stored hashes agree. Decay at a mirror does not.
		rehash := !source.IsMirror() && !s.dice.oneIn(3)
		err := s.alter(source.Name, own, rehash, [...]func([][]byte){flipBit, swapEntries}[s.dice.below(2)])
		if err == nil && !slices.Contains(keepers, source.Name) {
			err = s.alter(source.Name, common, rehash, flipBit)
		}
		source.Agreed, source.Damaged = 0, true
		if err != nil {
			return err
		}
	}
	return errors.Join(s.breakFiles(ctx, keepers), s.alterMirrorsEvidence())
}

func flipBit(pair [][]byte) {
	pair[0] = slices.Clone(pair[0])
	if len(pair[0]) > 0 {
		pair[0][len(pair[0])/2] ^= 0x10
	}
}

func swapEntries(pair [][]byte) { pair[0], pair[1] = pair[1], pair[0] }

// alter changes the two entries at an even index in one copy.
func (s *scene) alter(name string, index uint64, rehash bool, change func(pair [][]byte)) error {
	dir := archive.LogDir(s.dir.Copy(name))
	log, err := logstore.OpenCopy(dir)
	if err != nil {
		return err
	}
	skeleton, err := logstore.SkeletonOf(log, log.Size(), nil)
	if err != nil {
		return err
	}
	target := index / segment.ChunkSize
	if target == uint64(len(skeleton.Chunks)) {
		change(skeleton.Tail[index%segment.ChunkSize:])
		return skeleton.Write(dir)
	}
	err = rewriteChunks(dir, target, func(chunk uint64, entries [][]byte, w *segment.Writer) (err error) {
		if chunk == target {
			change(entries[index%segment.ChunkSize:])
		}
		skeleton.Chunks[chunk], err = w.Add(chunk, entries, nil)
		return err
	})
	if err != nil || !rehash {
		return err
	}
	return skeleton.Write(dir)
}

// rewriteChunks replaces a segment of the log in dir. It keeps the chunks before
// first, and has add store each of the others.
func rewriteChunks(dir string, first uint64, add func(chunk uint64, entries [][]byte, w *segment.Writer) error) error {
	log, err := logstore.OpenCopy(dir)
	if err != nil {
		return err
	}
	n := first / segment.Chunks
	w, err := segment.NewWriter(dir, n)
	if err != nil {
		return err
	}
	defer w.Abort()
	if err := w.Keep(first); err != nil {
		return err
	}
	var buf segment.Buffer
	for chunk := first; chunk < min(log.Size()/segment.ChunkSize, (n+1)*segment.Chunks); chunk++ {
		entries, err := log.Read(chunk*segment.ChunkSize, segment.ChunkSize, &buf)
		if err != nil {
			return err
		}
		if err := add(chunk, entries, w); err != nil {
			return err
		}
	}
	return w.Commit()
}

// A breakage returns what becomes of a file. foreign is another registry's.
type breakage func(r *random, file, foreign []byte) []byte

var breakages = []breakage{
	func(r *random, file, _ []byte) []byte { // flipped bits
		for range r.between(1, 20) {
			file[r.below(len(file))] ^= 1 << r.below(8)
		}
		return file
	},
	func(r *random, file, _ []byte) []byte { return file[:r.below(len(file))] }, // cut short
	func(r *random, file, _ []byte) []byte { // a piece cut out
		at := r.below(len(file))
		return slices.Delete(file, at, min(at+r.between(1, 8192), len(file)))
	},
	func(r *random, file, _ []byte) []byte { // two pieces swapped
		n := min(4096, len(file)/4)
		a := file[r.below(len(file)/2-n+1):][:n]
		b := file[len(file)/2+r.below(len(file)/2-n+1):][:n]
		kept := slices.Clone(a)
		copy(a, b)
		copy(b, kept)
		return file
	},
	func(_ *random, _, foreign []byte) []byte { return foreign },
	func(r *random, file, _ []byte) []byte { // absurd lengths in the header
		copy(file[r.between(20, min(len(file)-1, 120)):], bytes.Repeat([]byte{0xff}, r.between(4, 64)))
		return file
	},
	func(r *random, file, _ []byte) []byte { // and further in
		for range 40 {
			copy(file[r.below(len(file)):], []byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f})
		}
		return file
	},
}

// breakFiles breaks one file of the log in each copy but the keepers, each in
// another way, and adds another registry's archive to the sources.
func (s *scene) breakFiles(ctx context.Context, keepers []string) error {
	if err := s.writeForeign(ctx, "foreign"); err != nil {
		return err
	}
	foreign, err := s.pickFile("foreign")
	if err != nil {
		return err
	}
	other, err := os.ReadFile(foreign)
	if err != nil {
		return err
	}
	first := s.dice.below(len(breakages))
	for _, source := range s.expected.Sources {
		if slices.Contains(keepers, source.Name) {
			continue
		}
		path, err := s.pickFile(source.Name)
		if err != nil {
			return err
		}
		file, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		// Replacing the file leaves alone the copies that shared it.
		if err := durable.WriteFile(path, breakages[first%len(breakages)](&s.dice, file, other), 0o644); err != nil {
			return err
		}
		first++
	}
	s.expected.Sources = append(s.expected.Sources, Source{Name: "foreign", Damaged: true})
	return nil
}

// pickFile picks one of the files that hold a copy's entries.
func (s *scene) pickFile(name string) (string, error) {
	dir := archive.LogDir(s.dir.Copy(name))
	files, err := os.ReadDir(dir)
	files = slices.DeleteFunc(files, func(f os.DirEntry) bool {
		info, err := f.Info()
		return err != nil || info.Size() < 1<<10 || f.Name() == "tree"
	})
	if len(files) == 0 {
		return "", errors.Join(err, errors.New(dir+" has no file to damage"))
	}
	return filepath.Join(dir, files[s.dice.below(len(files))].Name()), nil
}

// writeForeign writes the archive of a registry that has the same name and other keys.
func (s *scene) writeForeign(ctx context.Context, name string) error {
	w, err := newWorld(Options{Changes: min(s.Changes, segment.ChunkSize), Seed: ^s.Seed})
	if err != nil {
		return err
	}
	other := newScene(w, Dir(s.dir.Copy("other")), progress.New(io.Discard))
	if err := other.writeLog(ctx); err != nil {
		return err
	}
	return errors.Join(os.Rename(other.dir.master(), s.dir.Copy(name)), os.RemoveAll(string(other.dir)))
}

// alterMirrorsEvidence leaves each altered document true at one mirror only.
func (s *scene) alterMirrorsEvidence() (err error) {
	for i, index := range s.expected.Altered {
		for m := range Mirrors {
			if m != i%Mirrors {
				err = errors.Join(err, alterDocument(archive.DocumentDir(s.dir.Copy(Name("mirror", m))), index))
			}
		}
	}
	return err
}
