package replay

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive/logtest"
)

// InPieces returns the job with every chunk read as a huge one, and cut into pieces of so many bytes.
func InPieces(job Job, bytes int) Job {
	newReader := job.NewReader
	job.Stored, job.pieceBytes = nil, bytes
	job.NewReader = func() Reader {
		read := newReader()
		var chunk [][]byte
		return func(ctx context.Context, first, count uint64) (_ [][]byte, err error) {
			if first%ChunkSize == 0 {
				AwaitTurn(ctx)
				if chunk, err = read(ctx, first, count); err != nil {
					return nil, err
				}
			}
			const block = 150 // few enough that a small history has several
			return chunk[first%ChunkSize:][:min(count, block)], nil
		}
	}
	return job
}

// InMemory returns the job with the sizes of a process that may take so many bytes.
func InMemory(job Job, bytes int64) Job {
	job.memory = bytes
	return job
}

// Forking returns the job with one way to fork, and to compare the two replays.
func Forking(job Job, keepsBase, reloadsFork bool, mostDiffering int64) Job {
	job.keepsBase, job.reloadsFork, job.mostDiffering = keepsBase, reloadsFork, mostDiffering
	return job
}

// InRoom returns the job with so many bytes for the records in its shards, and a part of that for each state.
func InRoom(job Job, bytes int64) Job {
	job.room = bytes
	return job
}

func TestAHugeChunkIsNeverCopiedWholeAndItsDocumentsAreToldOnce(t *testing.T) {
	const count, piece = 400, 64 << 10
	s := parseScript(t, "times 400 junk x")
	first := len(s.log) - count
	for i := range count {
		s.log[first+i] = slices.Repeat([]byte{0xff}, 8<<10)
	}
	s.log[first], _ = logtest.Evidence(0)
	s.log[first+count-1], _ = logtest.Evidence(1)
	job := InPieces(s.job(s.size()), piece)
	var mu sync.Mutex
	var told []int
	job.Documents = func(_ uint64, needed []Document) {
		mu.Lock()
		defer mu.Unlock()
		told = append(told, len(slices.DeleteFunc(needed, func(d Document) bool { return d.Index < uint64(first) })))
	}
	job.Scanned = func(c *stage.Chunk) {
		if len(c.Ordered) > 2*piece {
			t.Errorf("the scan holds %d bytes of entries", len(c.Ordered))
		}
	}
	if got := s.run(job); len(got.Quarantine) != count || !slices.Equal(told, []int{2}) {
		t.Errorf("%d of %d entries have verdicts, and the documents were told as %v", len(got.Quarantine), count, told)
	}
}

func TestAStateForLookupsNeedsNoDisk(t *testing.T) {
	s := parseScript(t, twoHolders+wholeBlock+strings.ReplaceAll(eachAddress("a create alpha", 10, 1), "\n", largeFields+"\n"))
	job := s.job(s.size())
	job.Shards, job.Scratch = 1, filepath.Join(t.TempDir(), "absent")
	job.From = s.run(job)
	for _, job.ForLookups = range []bool{false, true} {
		if _, err := InRoom(job, 1).Replay(t.Context()); (err == nil) != job.ForLookups {
			t.Errorf("for lookups: %t; it ends with %v", job.ForLookups, err)
		}
	}
}
