package owncopy

import (
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
)

const (
	// ChunkBytes is about what a chunk takes with its hints. Changes take 109 bytes each, and imported records more.
	ChunkBytes = 115 * segment.ChunkSize

	// The directory must still take the saved replays and a seed, which matter more than the copy.
	// Those grow with the state. If its size is not known, only that of the log bounds it.
	leastSlack    = 1 << 30
	slackPerEntry = 64
)

// LeaveFree is for an owner who knows the size of the state, and so how many more bytes it will write beside the copy.
func (c *Copy) LeaveFree(bytes uint64) { c.slack.Store(&bytes) }

// Room returns the bytes that the copy of a log with so many entries may still take.
func (c *Copy) Room(logSize uint64) uint64 {
	free, slack := c.Free(), slackPerEntry*logSize
	if known := c.slack.Load(); known != nil {
		slack = *known
	}
	room := free - min(free, leastSlack+slack)
	if c.Limit == math.MaxUint64 {
		return room
	}
	return min(room, c.Limit-min(c.Limit, c.taken()))
}

// taken returns the size of the copy's files.
func (c *Copy) taken() (bytes uint64) {
	files, _ := os.ReadDir(archive.LogDir(c.dir))
	for _, f := range files {
		if info, err := f.Info(); err == nil {
			bytes += uint64(info.Size())
		}
	}
	return bytes
}

// LimitVariable bounds every copy, for a disk that has other uses. It is no flag, since each command that reads the log would need it.
const LimitVariable = "CADASTRE_COPY_LIMIT"

// CheckLimit refuses a mistyped LimitVariable, under which nothing would be kept.
func CheckLimit() error {
	if text := os.Getenv(LimitVariable); text != "" {
		if _, err := humanize.ParseBytes(text); err != nil {
			return fmt.Errorf("%s is %.40q: give a size, such as 20GB", LimitVariable, text)
		}
	}
	return nil
}

func limitFromEnvironment() uint64 {
	text := os.Getenv(LimitVariable)
	if text == "" {
		return math.MaxUint64
	}
	limit, _ := humanize.ParseBytes(text) // see CheckLimit
	return limit
}

// HasRoomFor reports whether a chunk fits together with all the later ones. Rulings and
// questions mostly read the newest part, and it arrives last.
func (c *Copy) HasRoomFor(logSize, chunk uint64) bool {
	room, wanted := c.Room(logSize), uint64(1)
	c.mu.Lock()
	defer c.mu.Unlock()
	for n := chunk + 1; n*segment.ChunkSize < logSize; n++ {
		if _, held := c.held[n]; !held {
			wanted++
		}
	}
	return wanted*ChunkBytes <= room
}

// freeAround returns the free bytes of the disk on which dir is, or would be made.
func freeAround(dir string) uint64 {
	for ; ; dir = filepath.Dir(dir) {
		if free, err := durable.Free(dir); err == nil || dir == filepath.Dir(dir) {
			return free
		}
	}
}
