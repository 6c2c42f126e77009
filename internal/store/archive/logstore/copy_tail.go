package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A node has one tail, or a few while it seals. A suspect directory may have any number,
// of any size, and sparse files cost it no disk. These bound the memory and time that it takes.
const (
	maxTails     = 128
	maxTailBytes = 4 * maxTail
	// maxGaps bounds the places that have no frame, which cost memory and no disk at all.
	maxGaps = 4 * segment.ChunkSize
)

// ErrTailLimit reports tails that were left unread, since there is too much in them.
var ErrTailLimit = errors.New("the tails are more or larger than a node leaves; move away those that are not this log's")

// A copiedTail is where a tail file has its frames. The file stays open until the Copy
// is garbage, so that it is still read after a live log has replaced it.
type copiedTail struct {
	files   []*os.File // the tail, and then those set aside that fill it
	first   uint64
	entries []place
	gaps    int
	// isSpare says that the tail itself is damaged, and its spare is read instead.
	isSpare bool
	// isSetAside says that the chunk has no tail in use. inUse are that tail's own places, once others fill it.
	isSetAside bool
	inUse      []place
}

// A place locates one entry. Its offset is 0 if it has no frame.
type place struct {
	offset int64
	sum    uint32
	length uint16
	intact bool
	file   uint8 // among its tail's, of which there are at most maxTails
}

func (p place) end() int64 { return p.offset + int64(p.length) }

func (t *copiedTail) end() uint64 { return t.first + uint64(len(t.entries)) }

// openTails finds the frames of each tail, up to the limits.
func (c *Copy) openTails(left *tailLimits) error {
	chunks, err := listTails(c.dir)
	if err != nil {
		return err
	}
	// Those that follow the tree file come first, so that others cannot use up the limits.
	if sealed, _, err := readTree(c.dir); err == nil {
		i, _ := slices.BinarySearch(chunks, uint64(len(sealed)))
		chunks = slices.Concat(chunks[i:], chunks[:i])
	}
	for _, chunk := range chunks {
		path, room := filepath.Join(c.dir, tailName(chunk)), left.bytes
		t, size, err := left.open(path, chunk)
		if err != nil {
			c.unread = append(c.unread, err)
		}
		if t == nil && errors.Is(err, ErrTailLimit) {
			break
		}
		if t == nil {
			continue
		}
		if err == nil && !t.isWhole(size) {
			left.gaps += t.gaps
			t = t.orSpare(path+SpareSuffix, room)
			left.gaps -= t.gaps
		}
		c.tails[chunk] = t
	}
	return nil
}

// tailLimits are what is left of the limits on one directory.
type tailLimits struct {
	files, gaps int
	bytes       int64
}

// open finds the frames of one file, and returns its size. After an error it may still return those that it found.
func (left *tailLimits) open(path string, chunk uint64) (*copiedTail, int64, error) {
	overLimit := fmt.Errorf("%s: %w", path, ErrTailLimit)
	if left.files == 0 || left.gaps < 0 || left.bytes < 0 {
		return nil, 0, overLimit
	}
	f, info, err := segment.OpenRegular(path)
	if err != nil {
		return nil, 0, err
	}
	t := &copiedTail{files: []*os.File{f}, first: chunk * segment.ChunkSize}
	err = scanTail(upTo(f, left.bytes), chunk, t.add)
	if err == nil && info.Size() > left.bytes {
		err = overLimit
	}
	left.files--
	left.gaps -= t.gaps
	left.bytes -= info.Size()
	return t, info.Size(), err
}

// SpareSuffix marks a second copy of a tail. A segment stores the hashes of its tiles, so damage there costs one tile.
// A tail stores none, so in a log's only copy one bad entry would leave all that follows it unproven.
const SpareSuffix = ".spare"

// WriteSpares copies the tails of a log that will not change again.
func WriteSpares(dir string) error {
	chunks, err := listTails(dir)
	for _, chunk := range chunks {
		path := filepath.Join(dir, tailName(chunk))
		err = errors.Join(err, durable.Copy(path, path+SpareSuffix))
	}
	return err
}

func (t *copiedTail) intact() (frames int) {
	for _, p := range t.entries {
		if p.intact {
			frames++
		}
	}
	return frames
}

// isWhole reports whether intact frames for every position fill a file of this size.
func (t *copiedTail) isWhole(size int64) bool {
	return len(t.entries) > 0 && t.intact() == len(t.entries) && t.entries[len(t.entries)-1].end() == size
}

// orSpare returns the tail at path if that has more intact frames than t, and otherwise t.
func (t *copiedTail) orSpare(path string, room int64) *copiedTail {
	f, _, err := segment.OpenRegular(path)
	if err != nil {
		return t
	}
	spare := &copiedTail{files: []*os.File{f}, first: t.first, isSpare: true}
	if scanTail(upTo(f, min(room, maxTail)), t.first/segment.ChunkSize, spare.add) != nil || spare.intact() <= t.intact() {
		t, spare = spare, t
	}
	_ = t.files[0].Close() // It was only read.
	return spare
}

func (t *copiedTail) add(f frame) {
	missing := f.position - len(t.entries)
	t.gaps += missing
	t.entries = append(t.entries, make([]place, missing)...)
	t.entries = append(t.entries, place{offset: f.offset + frameLen, sum: f.sum, length: uint16(len(f.entry)), intact: f.intact})
}

// skipHoles passes a hole at the tail's end, which has no frames and still counts towards the size.
func (t *copiedTail) skipHoles(holes merkle.Holes) {
	for len(t.entries) < segment.ChunkSize && givenUp(holes, 0, t.end()) {
		t.entries = append(t.entries, place{})
	}
}

// maxTailRead is about how many bytes of frames one read of the file takes.
const maxTailRead = 1 << 20

// read fills the nil ones among out, which are the entries from index first on. With
// overrule, an intact frame also replaces what is there.
func (t *copiedTail) read(first uint64, out [][]byte, buf *segment.Buffer, overrule bool) (fault error) {
	places := t.entries[min(first, t.end())-t.first : min(first+uint64(len(out)), t.end())-t.first]
	wanted := func(i int) bool { return places[i].offset != 0 && (out[i] == nil || overrule && places[i].intact) }
	for i := 0; i < len(places); {
		if !wanted(i) {
			i++
			continue
		}
		if buf.Full() {
			return segment.ErrLimit
		}
		start, end := places[i].offset, i+1
		for end < len(places) && wanted(end) && places[end].file == places[i].file &&
			places[end].offset == places[end-1].end()+frameLen && places[end].offset-start < maxTailRead {
			end++
		}
		data := buf.Alloc(int(places[end-1].end() - start))
		n, err := t.files[places[i].file].ReadAt(data, start)
		fault = cmp.Or(fault, err)
		for ; i < end; i++ {
			if from, to := places[i].offset-start, places[i].end()-start; to <= int64(n) {
				out[i] = data[from:to:to]
			}
		}
	}
	return fault
}

// A Range is the entries from First up to, but not including, End.
type Range struct{ First, End uint64 }

// TailDamage lists, in order, the entries of tails whose frames are missing or fail their
// checksums. Read returns the latter even so, since it may be the checksum that is wrong.
func (c *Copy) TailDamage() []Range {
	return c.damageIn(func(t *copiedTail) []place { return t.entries })
}

// HiddenDamage is TailDamage for the tails in use that are filled from others. Read may show none of it.
func (c *Copy) HiddenDamage() []Range {
	return c.damageIn(func(t *copiedTail) []place { return t.inUse })
}

func (c *Copy) damageIn(places func(*copiedTail) []place) (damage []Range) {
	for _, chunk := range slices.Sorted(maps.Keys(c.tails)) {
		t := c.tails[chunk]
		for i, p := range places(t) {
			index := t.first + uint64(i)
			if p.intact || givenUp(c.holes, 0, index) {
				continue
			}
			if last := len(damage) - 1; last >= 0 && damage[last].End == index {
				damage[last].End++
			} else {
				damage = append(damage, Range{index, index + 1})
			}
		}
	}
	return damage
}

// TailDamaged reports whether an entry in a tail fails its checksum.
func (c *Copy) TailDamaged() bool {
	for _, t := range c.tails {
		if t.isSpare || slices.ContainsFunc(t.entries, func(p place) bool { return p.offset != 0 && !p.intact }) {
			return true
		}
	}
	return false
}

// TailErrors returns why any tails could not be read. The log may then be longer than Size.
func (c *Copy) TailErrors() []error { return slices.Clone(c.unread) }
