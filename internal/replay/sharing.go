package replay

import (
	"cmp"
	"context"
	"io"
	"os"

	"meridian.example/cadastre/internal/replay/reference"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trie"
)

// An audit under a ruling has five states or more, and saves four. If they are too large for memory, that
// of a waypoint goes into a reference file, and the others keep only what differs from it.

// A sharing is the reference of a result's state, and of those that are built after it. The zero one shares nothing.
type sharing struct {
	file *reference.File
	// guide is the last state that was stored in file or against it. It is nil while file is empty.
	guide *state.State
}

// over returns where the next state is stored. rest takes what the reference does not.
func (s sharing) over(rest trie.Storage) trie.Storage {
	switch {
	case s.file == nil:
		return rest
	case s.guide == nil:
		return s.file
	}
	return s.guide.ReferenceIn(s.file).Over(rest)
}

// follow is given the state that was last stored.
func (s *sharing) follow(stored *state.State) {
	if s.file != nil {
		s.guide = stored
	}
}

// stateBytes is about the size of the state as it is now, rounded up.
func (p *pipeline) stateBytes() int64 {
	const eachRecord = 256
	return p.records() * eachRecord
}

// records is about how many the state has now, rounded up.
func (p *pipeline) records() (count int64) {
	const every = 128
	p.shards.Final(p.lastChange).Sample(every, func(number.Range) { count += every })
	return count + every
}

// needsReference reports whether a waypoint that shares as s does should begin a reference.
func (p *pipeline) needsReference(s sharing) bool {
	return s.file == nil && p.KeepWaypoint != nil && !p.ForLookups && p.stateBytes() > storageRoom(p.heapRoom())
}

// putWaypointState is putState for a result from which the pipeline goes on. It begins a reference if one is lacking.
func (p *pipeline) putWaypointState(ctx context.Context, waypoint *Result) (err error) {
	if p.needsReference(waypoint.sharing) {
		if waypoint.sharing.file, err = reference.Create(cmp.Or(p.Scratch, os.TempDir())); err != nil {
			return err
		}
	}
	err = p.putState(ctx, waypoint, nil)
	p.result.sharing = waypoint.sharing
	return err
}

// SaveIndexed returns a Save for the end of a file in dir, which LoadInto must be given as an *io.SectionReader. The state is then not
// hashed, and stays in that file, which must stay open and unchanged. A large one also needs the reference file of that name in dir.
func (r *Result) SaveIndexed(dir string) (name string, save func(io.Writer) error, err error) {
	header, writeState := sharingHeader, r.State.WriteIndexed
	switch s := r.sharing; {
	case s.serves(dir):
		name, writeState = s.file.Name(), func(w io.Writer) error { return r.State.WriteIndexedAgainst(w, s.guide.ReferenceIn(s.file)) }
	case r.State.Weight()/2 > storageRoom(allowedHeap()):
		file, err := reference.Create(dir)
		if err != nil {
			return "", nil, err
		}
		name, writeState = file.Name(), func(w io.Writer) error {
			if err := r.State.WriteAsReference(w, file); err != nil {
				file.Discard() // now, since the disk may be full
				return err
			}
			return file.Keep()
		}
	default:
		header = indexedHeader
	}
	return name, func(w io.Writer) error { return r.save(w, header, name, writeState) }, nil
}

// serves reports whether a state that is saved in dir should share the reference. After years of changes it spares too little.
func (s sharing) serves(dir string) bool {
	if s.guide == nil {
		return false
	}
	spared, all := s.guide.ReferenceIn(s.file).Spared()
	return spared >= all/2 && s.file.Keep() == nil && s.file.IsIn(dir)
}

// openShared is openState for a state that needs a reference file.
func (r *Result) openShared(from io.Reader, ahead int, dir, name string) (err error) {
	if r.sharing.file, err = reference.Open(dir, name); err != nil {
		return err
	}
	r.State, err = openState(from, ahead, r.sharing.file)
	r.sharing.follow(r.State)
	return err
}
