package delivery

import (
	"io/fs"
	"os"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/state"
)

// PartialSuffix ends the name under which a recovery writes a seed, until it is cosigned.
const PartialSuffix = ".partial"

// Load starts reading the state of the seed in dir. The channel, if any, yields it if the file holds one.
func Load(dir string) <-chan *state.State {
	var early earlyLoad
	early.follow(dir, func() {})
	return early.result
}

// An earlyLoad reads the state of a seed on the recovery's own machine, while
// the recovery opens the epoch and the replica its archive.
type earlyLoad struct {
	file   fs.FileInfo
	result chan *state.State
}

// follow starts loading the state in dir, unless it is the file that is loaded already.
func (e *earlyLoad) follow(dir string, starting func()) {
	f, info, err := durable.OpenRegular(archive.StatePath(dir))
	if err != nil {
		return
	}
	if e.file != nil && os.SameFile(e.file, info) && e.file.ModTime().Equal(info.ModTime()) && e.file.Size() == info.Size() {
		_ = f.Close() // it was only read
		return
	}
	result := make(chan *state.State, 1)
	e.file, e.result = info, result
	go func() {
		defer close(result)
		defer f.Close()
		starting()
		// A state takes twice its file, and each core some megabytes. A large one gets no more than it surely needs.
		defer memory.GrowingBy(uint64(info.Size() + min(2*info.Size(), 320<<20)))()
		// After a failure the replica reads the file itself, and says what is wrong.
		if s, err := state.ReadSnapshot(f); err == nil {
			result <- s
		}
	}()
}
