package chronicle

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/packing"
)

// The directory has the file skips, and FOLDER/BLOCK for each blockSize entries with any note. Each is JSON in one Zstandard frame,
// with that format's checksum. Releases up to 0.18.0 wrote none.
const (
	format    = "cadastre chronicle 1"
	skipsFile = "skips"
	// blockSize trades the disk's bytes against a feed's cost, since each of its changes may be in another block.
	blockSize      = 256
	blocksInFolder = 4096
	largestBlock   = 128 << 20
)

// A Note is what one change did.
type Note struct {
	Index uint64 `json:"index"`
	// ID is the start of the change's. After a recovery has cut the log, an index can have another change.
	ID string `json:"id"`
	// Seen is the Unix time of the cosigned checkpoint at which the follower first had the change, or after a long silence the time at which that came.
	Seen int64 `json:"seen"`
	// Handles are those of the operation's Parties, just before it.
	Handles []string `json:"handles,omitempty"`
	// Order says that the trustees acted for a holder.
	Order  bool    `json:"order,omitempty"`
	Values []Value `json:"values,omitempty"`
	// Omitted counts the values for which there was no room.
	Omitted int `json:"omitted,omitempty"`
}

// A Value is one thing that changed. An empty text means that it did not exist.
type Value struct {
	What   string `json:"what"`
	Before string `json:"before,omitempty"`
	After  string `json:"after,omitempty"`
	// Only, if set, is the start of the id of the one holder that the value concerns.
	Only string `json:"only,omitempty"`
}

// A skip says when the follower reached a position, without noting the changes before it.
type skip struct {
	Epoch uint64 `json:"epoch"`
	Size  uint64 `json:"size"`
	Seen  int64  `json:"seen"`
}

type file struct {
	Format string `json:"format"`
	Notes  []Note `json:"notes,omitempty"`
	Skips  []skip `json:"skips,omitempty"`
}

// Notes are a chronicle's files. One goroutine writes them, and any may read.
type Notes struct {
	dir      string
	log      *slog.Logger
	complain rate.Sometimes

	mu    sync.RWMutex
	skips []skip
	// open is the block with the number openAt, in the order of indexes.
	open    []Note
	openAt  uint64
	isDirty bool
}

func openNotes(dir string, log *slog.Logger) *Notes {
	n := &Notes{dir: dir, log: log, complain: rate.Sometimes{Interval: time.Minute}}
	n.skips, n.open = n.read(skipsFile).Skips, n.read(blockName(0)).Notes
	return n
}

func blockName(block uint64) string {
	return filepath.Join(fmt.Sprint(block/blocksInFolder), fmt.Sprint(block%blocksInFolder))
}

// read takes a file that is damaged or absent for an empty one.
func (n *Notes) read(name string) file {
	packed, err := os.ReadFile(filepath.Join(n.dir, name))
	if err != nil {
		return file{}
	}
	return parseFile(packed)
}

func parseFile(packed []byte) (f file) {
	if text, err := packing.Unpack(nil, packed, largestBlock); err != nil || codec.VersionedJSON(text, format, &f) != nil {
		return file{}
	}
	return f
}

func (n *Notes) write(name string, f file) {
	f.Format = format
	path := filepath.Join(n.dir, name)
	text, err := json.Marshal(f)
	if err == nil {
		err = durable.MkdirAll(filepath.Dir(path), 0o755)
	}
	if err == nil {
		err = durable.WriteFile(path, packing.PackChecked(text), 0o644)
	}
	if err != nil {
		n.complain.Do(func() { n.log.Warn("the holders' feeds will lack the earlier values of some changes", "cause", err) })
	}
}

func (n *Notes) flush() {
	if n.isDirty {
		n.write(blockName(n.openAt), file{Notes: n.open})
		n.isDirty = false
	}
}

func place(notes []Note, index uint64) (int, bool) {
	return slices.BinarySearchFunc(notes, index, func(note Note, index uint64) int { return cmp.Compare(note.Index, index) })
}

// add keeps an earlier note of the same change, whose time readers have seen.
func (n *Notes) add(note Note) {
	notes, block := n.open, note.Index/blockSize
	if block != n.openAt {
		n.flush()
		notes = n.read(blockName(block)).Notes
	}
	if i, found := place(notes, note.Index); !found || notes[i].ID != note.ID {
		// Any later ones are of another branch. Readers may hold them still.
		if i < len(notes) {
			notes = slices.Clone(notes[:i])
		}
		notes, n.isDirty = append(notes, note), true
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.open, n.openAt = notes, block
}

func (n *Notes) skipTo(p Position) {
	s := skip{p.Number.Epoch, p.Number.Size, p.Seen.Unix()}
	if slices.ContainsFunc(n.skips, func(old skip) bool { return old.Epoch == s.Epoch && old.Size == s.Size }) {
		return
	}
	n.mu.Lock()
	n.skips = append(n.skips, s)
	n.mu.Unlock()
	n.write(skipsFile, file{Skips: n.skips})
}

// A Reader looks notes up, and is quickest in the order of their indexes, either way. One goroutine uses it.
type Reader struct {
	notes   *Notes
	block   []Note
	blockAt uint64
	// Blocks counts those that were read from the disk.
	Blocks int
}

// NewReader returns a Reader of the notes that have been taken so far.
func (n *Notes) NewReader() *Reader {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return &Reader{notes: n, block: n.open, blockAt: n.openAt}
}

// from returns the notes from an index on, in its block.
func (r *Reader) from(index uint64) []Note {
	if block := index / blockSize; block != r.blockAt {
		now := r.notes.NewReader()
		if r.block, r.blockAt = now.block, block; block != now.blockAt {
			r.block = r.notes.read(blockName(block)).Notes
			r.Blocks++
		}
	}
	i, _ := place(r.block, index)
	return r.block[i:]
}

// Note returns that of a change, if there is one.
func (r *Reader) Note(index uint64, id entry.ID) (Note, bool) {
	if notes := r.from(index); len(notes) > 0 && notes[0].Index == index && notes[0].ID == id.Short() {
		return notes[0], true
	}
	return Note{}, false
}

// LoggedBy returns a time by which an entry had been logged, if one is known. recovery is the epoch of the last one before the entry, or 0.
func (r *Reader) LoggedBy(recovery, index uint64) (time.Time, bool) {
	by, known := r.notes.firstSkip(func(s skip) bool { return s.Epoch >= recovery && s.Size > index })
	opened, _ := r.OpenedBy(recovery)
	if notes := r.from(index); len(notes) > 0 && (!known || notes[0].Seen < by.Unix()) && (recovery == 0 || notes[0].Seen >= opened.Unix()) {
		return time.Unix(notes[0].Seen, 0), true
	}
	return by, known
}

// OpenedBy returns a time by which the epoch of a recovery had opened, if one is known.
func (r *Reader) OpenedBy(epoch uint64) (time.Time, bool) {
	return r.notes.firstSkip(func(s skip) bool { return s.Epoch >= epoch })
}

func (n *Notes) firstSkip(fits func(skip) bool) (time.Time, bool) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if i := slices.IndexFunc(n.skips, fits); i >= 0 {
		return time.Unix(n.skips[i].Seen, 0), true
	}
	return time.Time{}, false
}
