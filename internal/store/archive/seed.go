package archive

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A Seed is what nodes need to start an epoch, besides a state snapshot.
type Seed struct {
	logstore.Skeleton
	// Records are those of every epoch, from the founding on.
	Records [][]byte
	// Checkpoint may be nil, and stored later with PutCheckpoint.
	Checkpoint []byte
	// Copies are the directories and URLs that hold the older entries and documents.
	Copies []string
	// Repaired holds, by number, whole chunks that no copy holds intact. They come
	// after any that the directory has already. The Skeleton's Unheld may go with one of them.
	Repaired map[uint64][][]byte
	// Documents are those that the copies may not supply.
	Documents []document.Document
	// Erased are the documents that must never be fetched.
	Erased []document.Key
}

// WriteSeed makes dir an archive that holds s. It keeps any segments and packs
// that are already there, and can be repeated after a crash.
func WriteSeed(dir string, s Seed) error {
	if err := Create(dir); err != nil {
		return err
	}
	if err := s.Write(LogDir(dir)); err != nil {
		return err
	}
	chunks := slices.Sorted(maps.Keys(s.Repaired))
	for len(chunks) > 0 {
		n, _ := slices.BinarySearch(chunks, (chunks[0]/segment.Chunks+1)*segment.Chunks)
		if err := s.writeRepaired(LogDir(dir), chunks[:n]); err != nil {
			return err
		}
		chunks = chunks[n:]
	}
	docs, err := document.Open(DocumentDir(dir))
	if err != nil {
		return err
	}
	if err := errors.Join(docs.Erase(s.Erased...), docs.Put(s.Documents...)); err != nil {
		return err
	}
	if len(s.Copies) > 0 {
		if err := writeCopies(dir, s.Copies); err != nil {
			return err
		}
	}
	return markSeeded(dir, s.Checkpoint, s.Records)
}

// markSeeded writes the checkpoint, and last the records, by which a directory counts as seeded.
func markSeeded(dir string, note []byte, records [][]byte) error {
	err := durable.Remove(filepath.Join(dir, checkpointName))
	if note != nil && err == nil {
		err = PutCheckpoint(dir, note)
	}
	for i := 0; i < len(records) && err == nil; i++ {
		err = PutRecord(dir, uint64(i+1), records[i])
	}
	return err
}

func (s Seed) writeRepaired(dir string, chunks []uint64) error {
	w, err := segment.NewWriter(dir, chunks[0]/segment.Chunks)
	if err != nil {
		return err
	}
	defer w.Abort()
	if err := w.Keep(chunks[0]); err != nil {
		return err
	}
	for _, chunk := range chunks {
		root, err := w.AddUnheld(chunk, s.Repaired[chunk], s.Unheld, s.Holes)
		if err != nil {
			return err
		}
		if chunk >= uint64(len(s.Chunks)) || root != s.Chunks[chunk] {
			return fmt.Errorf("repaired chunk %d is not the one in the seed's tree", chunk)
		}
	}
	return w.Commit()
}
