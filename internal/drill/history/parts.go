package history

import (
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A Part is the Nth, from 1, of so many runs of whole segments. Parts can be written
// on separate machines, since a sliceWriter restores its state without reading the log.
type Part struct{ N, Of int }

func (p Part) entries(size uint64) (first, end uint64) {
	edge := func(n int) uint64 { return min(segmentsIn(size)*uint64(n)/uint64(p.Of)*segment.Size, size) }
	return edge(p.N - 1), edge(p.N)
}

func segmentsIn(size uint64) uint64 { return (size + segment.Size - 1) / segment.Size }

// A summary is all that the other machines need of a part.
type summary struct {
	Options Options
	Part    Part
	Slices  []*written
	// Census is set in the last part.
	Census Census
}

// GeneratePart writes one part of a history into dir, as Generate would, and returns
// the path of its summary. Join needs the summaries of all the parts beside it.
func GeneratePart(ctx context.Context, dir Dir, o Options, part Part, log *progress.Log) (string, error) {
	w, err := newWorld(o)
	if err != nil {
		return "", err
	}
	if most := int(segmentsIn(w.end.size)); part.N < 1 || part.N > part.Of || part.Of > most {
		return "", fmt.Errorf("there is no part %d of %d: count from 1, and cut this history into at most %d", part.N, part.Of, most)
	}
	if w.attack.needsWholeLog {
		return "", fmt.Errorf("the %s attack cannot be written in parts, since it needs whole copies", w.Attack)
	}
	if err := dir.prepare(w.diskNeeded(part.Of)); err != nil {
		return "", err
	}
	sum, err := newScene(w, dir, log).writePart(ctx, part)
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(dir.summaries(), 0o755); err != nil {
		return "", err
	}
	path := dir.summary(part.N)
	return path, durable.Stream(path, 0o644, func(w io.Writer) error { return gob.NewEncoder(w).Encode(sum) })
}

// Join finishes the history of which dir holds a part. Its copies then claim the
// whole log, and hold the segments and documents of that part.
func Join(ctx context.Context, dir Dir, log *progress.Log) (*Expected, error) {
	if _, err := os.Stat(archive.LogDir(dir.master())); err != nil {
		return nil, fmt.Errorf("%s holds no part that is still to be joined: write one with generate --part", dir)
	}
	parts, err := readSummaries(dir)
	if err != nil {
		return nil, err
	}
	w, err := newWorld(parts[0].Options)
	if err != nil {
		return nil, err
	}
	s := newScene(w, dir, log)
	s.spread = true
	if err := s.assemble(parts); err != nil {
		return nil, err
	}
	return s.finish(ctx)
}

func readSummaries(dir Dir) (parts []*summary, err error) {
	for n := 1; n == 1 || n <= parts[0].Part.Of; n++ {
		sum, err := readSummary(dir.summary(n))
		if err != nil {
			return nil, fmt.Errorf("the summary of part %d: %w: copy every part's into %s", n, err, dir.summaries())
		}
		parts = append(parts, sum)
		if sum.Options != parts[0].Options || sum.Part != (Part{n, parts[0].Part.Of}) {
			return nil, fmt.Errorf("%s is not part %d of the same history as %s: give every part the same flags",
				dir.summary(n), n, filepath.Base(dir.summary(1)))
		}
	}
	return parts, nil
}

func readSummary(path string) (*summary, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	sum := new(summary)
	return sum, gob.NewDecoder(f).Decode(sum)
}

// holdsSegment reports whether this machine has the segment in which an entry lies.
func (s *scene) holdsSegment(index uint64) bool {
	_, err := os.Stat(filepath.Join(archive.LogDir(s.dir.master()), segment.Name(index/segment.Size)))
	return !s.spread || err == nil
}
