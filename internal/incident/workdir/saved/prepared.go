package saved

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/documents"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
)

// Two files beside the progress spare a later audit the old entries: the replay without the ruling, and the list of
// documents. Each names the log that it is of and has checksums, so one that is stale, damaged or absent only costs time.

// A fingerprint tells whether two progresses would be saved alike.
type fingerprint [sha256.Size]byte

func (s *Progress) fingerprint() fingerprint {
	b, _ := json.Marshal([]any{s, s.Replay.Shape(), s.Replay.Gaps, s.Named == nil}) // plain data
	return sha256.Sum256(b)
}

// Succeed tells s the progress that it went on from, which may be nil.
func (s *Progress) Succeed(earlier *Progress) {
	if earlier != nil {
		s.stored = earlier.stored
	}
}

// Keep writes all the files of the progress, but for those that were read just as they would be written.
func (s *Progress) Keep(dir string) error {
	var writing errgroup.Group
	if there, err := Peek(dir); err != nil || there.Tree != s.Tree || there.Draft != s.Draft || s.stored == nil || *s.stored != s.fingerprint() {
		writing.Go(func() error { return s.Write(dir, workdir.ProgressFile) })
		writing.Go(func() error { return s.writeNamed(dir) })
	}
	if s.Unruled != nil && !s.Unruled.WasLoaded() {
		unruled := &Progress{Registry: s.Registry, Tree: s.Tree, Reach: s.Reach, Replay: s.Unruled}
		writing.Go(func() error { return unruled.Write(dir, workdir.UnruledFile) })
	}
	if err := writing.Wait(); err != nil {
		return err
	}
	return s.dropStopovers(dir)
}

// readWithNamed reads the progress for an audit that goes on from it.
func readWithNamed(load ReplayLoader, dir string) (*Progress, error) {
	s, err := readBy(load, dir, workdir.ProgressFile)
	if err != nil {
		return nil, err
	}
	s.Named = s.readNamed(dir)
	if s.Replay.State != nil && s.Named != nil {
		s.stored = new(s.fingerprint())
	}
	return s, nil
}

// namedHeader ties a list of documents to the entries that name them.
func (s *Progress) namedHeader() []byte {
	return s.Replay.Gaps.AppendTo(fmt.Appendf(nil, "cadastre audit documents 1 %d %s\n", s.Tree.Size, entry.Hash(s.Tree.Root)))
}

// writeNamed writes the header, the list, and the SHA-256 of both.
func (s *Progress) writeNamed(dir string) error {
	file := s.Named.Append(s.namedHeader())
	sum := sha256.Sum256(file)
	return durable.WriteFile(filepath.Join(dir, workdir.NamedFile), append(file, sum[:]...), 0o644)
}

func (s *Progress) readNamed(dir string) documents.Named {
	file, err := os.ReadFile(filepath.Join(dir, workdir.NamedFile))
	end := len(file) - sha256.Size
	if err != nil || end < 0 || sha256.Sum256(file[:end]) != [sha256.Size]byte(file[end:]) {
		return nil
	}
	list, isOfProgress := bytes.CutPrefix(file[:end], s.namedHeader())
	if !isOfProgress {
		return nil
	}
	named, _ := documents.ParseNamed(list) // without it the log is read
	return named
}

// ExpectUnruled starts to read the replay without a ruling of this reach, if dir has one. The function
// that it returns waits for that, and gives nil unless it is whole and the tree is proven to contain it.
func ExpectUnruled(dir string, registry entry.Hash, tree *stitch.Tree, reach uint64) func() *replay.Result {
	return expect(func() *replay.Result {
		return readIf(dir, workdir.UnruledFile, registry, tree, func(s *Progress) bool { return s.Reach == reach })
	})
}

// ExpectWithoutDraft is ExpectUnruled for a replay of all the tree without any draft ruling, whatever it has counted.
func ExpectWithoutDraft(dir string, registry entry.Hash, tree *stitch.Tree) func() *replay.Result {
	isWanted := func(s *Progress) bool { return s.Draft.IsZero() && s.Tree.Size == tree.Size() }
	return expect(func() *replay.Result {
		if r := readIf(dir, workdir.ProgressFile, registry, tree, isWanted); r != nil {
			return r
		}
		return readIf(dir, workdir.UnruledFile, registry, tree, isWanted)
	})
}

func expect(read func() *replay.Result) func() *replay.Result {
	once := sync.OnceValue(read)
	go once()
	return once
}

// readIf returns the replay in a file if its header is wanted and the tree contains it, or else nil.
func readIf(dir, name string, registry entry.Hash, tree *stitch.Tree, isWanted func(*Progress) bool) *replay.Result {
	if s, err := peek(dir, name); err != nil || !isWanted(s) {
		return nil
	}
	s, err := Read(dir, name)
	if err != nil || s.Fits(registry, tree) != nil {
		return nil
	}
	return s.Replay
}
