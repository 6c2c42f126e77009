package logstore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

func TestATailIsReadPastAnyLengthOfDamage(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, 3000)
	for i := range entries {
		entries[i] = append(entries[i], make([]byte, 994)...)
	}
	const frame, first, end = frameLen + 1000, 100, 2500
	for _, filler := range []byte{0, 0xa5} {
		dir := filled(t, entries)
		logtest.Damage(t, filepath.Join(dir, tailName(0)), func(b []byte) []byte {
			copy(b[tailHeaderLen+first*frame:], bytes.Repeat([]byte{filler}, (end-first)*frame))
			return b
		})
		got, _ := openCopy(t, dir).Read(0, len(entries), new(segment.Buffer))
		if !slices.EqualFunc(got[end:], entries[end:], bytes.Equal) {
			t.Errorf("the entries after 2 MB of %#x were not read", filler)
		}
		open(t, dir)
		if _, err := os.Stat(filepath.Join(dir, tailName(0)+damagedSuffix)); err != nil {
			t.Errorf("a node cut them off, and kept no copy: %v", err)
		}
	}
}

func TestABranchLeftInASegmentDoesNotHideTheTail(t *testing.T) {
	t.Parallel()
	dead := logtest.Tiny(0, 0, chunk+9)
	live := slices.Concat(dead[:508], logtest.Tiny(1, 508, 1000))
	dir := filled(t, dead)
	must(t, Skeleton{Tail: dead[:508]}.Write(dir)) // a rewind that is killed before it drops the segment
	l := open(t, dir)
	must(t, errors.Join(l.Append(live[508:]), l.Close()))
	holds(t, openCopy(t, dir), live, logtest.Root(live))
}

func TestAnOldTailDoesNotHideTheSegmentThatGoesOnFromIt(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, chunk)
	dir := filled(t, entries)
	must(t, Skeleton{Tail: entries[:508]}.Write(dir)) // as when a live directory is copied file by file
	holds(t, openCopy(t, dir), entries, logtest.Root(entries))
}

func TestACopyOutlivesTheTailThatItOpened(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, 700)
	dir := filled(t, entries)
	c := openCopy(t, dir)
	must(t, open(t, dir).Truncate(3))
	holds(t, c, entries, logtest.Root(entries))
}

// junkTail writes a sparse tail of so many of the largest frames.
func junkTail(t *testing.T, dir string, n uint64, frames int) {
	t.Helper()
	f, err := os.Create(filepath.Join(dir, tailName(n)))
	must(t, err)
	zeros, at := make([]byte, segment.MaxEntry), int64(tailHeaderLen)
	for i := range uint64(frames) {
		_, err := f.WriteAt(appendFrame(nil, n*chunk+i, zeros)[:frameLen], at)
		must(t, err)
		at += frameLen + segment.MaxEntry
	}
	must(t, errors.Join(f.Truncate(at), f.Close()))
}

// It counts what the whole process allocates, so it does not run in parallel.
func TestJunkTailsTakeNoMemoryForTheirBytes(t *testing.T) {
	for _, frames := range []int{256, 1024} {
		dir := t.TempDir()
		junkTail(t, dir, 1000, frames)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		c := openCopy(t, dir)
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; took > 4<<20 {
			t.Errorf("opening %d MiB of junk took %d MiB", frames/16, took>>20)
		}
		if _, err := c.Read(1000*chunk, frames, &segment.Buffer{Limit: 1 << 20}); !errors.Is(err, segment.ErrLimit) {
			t.Errorf("%d MiB of junk were read past the limit: %v", frames/16, err)
		}
	}
}

func TestTailsPastTheLimitsAreUnreadAndSpareTheTrueOne(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := Skeleton{Chunks: make([]merkle.Hash, 200), Tail: logtest.Tiny(0, 0, 5)}
	must(t, s.Write(dir))
	for n := range uint64(200) {
		lastOnly := appendFrame(make([]byte, tailHeaderLen), (n+1)*chunk-1, []byte{1})
		must(t, os.WriteFile(filepath.Join(dir, tailName(n)), lastOnly, 0o644))
	}
	c := openCopy(t, dir)
	if got, err := c.Read(200*chunk, 5, new(segment.Buffer)); err != nil || !slices.EqualFunc(got, s.Tail, bytes.Equal) {
		t.Errorf("the true tail was not read: %v", err)
	}
	if len(c.TailErrors()) == 0 {
		t.Error("tails were left out, and nothing says so")
	}
}

func TestAFrameInsideAnEntryHidesNoLaterOnes(t *testing.T) {
	t.Parallel()
	for name, forged := range map[string][]byte{
		"the last position": appendFrame(nil, chunk-1, []byte{1}),
		"the next position": appendFrame(nil, 11, []byte{1}),
		"a long one":        appendFrame(appendFrame(nil, 11, nil), 12, make([]byte, 9000))[:2*frameLen],
		"one past the end":  appendFrame(nil, 11, make([]byte, segment.MaxEntry))[:frameLen],
	} {
		entries := logtest.Tiny(0, 0, 2000)
		entries[10] = slices.Concat([]byte("a member's text"), forged)
		dir := filled(t, entries)
		logtest.Damage(t, filepath.Join(dir, tailName(0)), func(b []byte) []byte {
			b[bytes.Index(b, entries[10])-frameLen] ^= 1
			return b
		})
		c := openCopy(t, dir)
		got, _ := c.Read(0, len(entries), new(segment.Buffer))
		if c.Size() != 2000 || !slices.EqualFunc(got[11:], entries[11:], bytes.Equal) {
			t.Errorf("%s: the copy has %d entries, or not the true ones", name, c.Size())
		}
	}
}

type inMemory struct{ *bytes.Reader }

func (inMemory) nextData(offset int64) int64 { return offset }

type countedBytes struct {
	tailBytes
	read int
}

func (c *countedBytes) ReadAt(b []byte, offset int64) (int, error) {
	n, err := c.tailBytes.ReadAt(b, offset)
	c.read += n
	return n, err
}

func TestTheHolesOfASparseTailAreNotRead(t *testing.T) {
	t.Parallel()
	f, err := os.Create(filepath.Join(t.TempDir(), tailName(0)))
	must(t, err)
	defer f.Close()
	// The heads of the first frames begin with zeros, which here lie in the holes.
	offsets := []int64{int64(tailHeaderLen), 1<<30 - 1, 2<<30 - 1, 3 << 30}
	for i, offset := range offsets {
		b := appendFrame(nil, uint64(i), []byte("entry"))
		zeros := len(b) - len(bytes.TrimLeft(b, "\x00"))
		_, err := f.WriteAt(b[zeros:], offset+int64(zeros))
		must(t, err)
	}
	must(t, f.Truncate(256<<30))
	if durable.NextData(f, 1<<20) == 1<<20 {
		testenv.Lacks(t, "this file system does not report holes")
	}
	counted := &countedBytes{tailBytes: upTo(f, maxTailBytes)}
	var found []int64
	must(t, scanTail(counted, 0, func(fr frame) { found = append(found, fr.offset) }))
	if !slices.Equal(found, offsets) || counted.read > 32<<20 {
		t.Errorf("found frames at %v, want %v, in %d bytes", found, offsets, counted.read)
	}
}
