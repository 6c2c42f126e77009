package history

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive"
)

// An ending says how far the last rounds got before the fence. It starts with every copy
// holding the true log, and every witness and mirror one round short of its end.
// In each, the true log is the only right head, whichever witnesses answer first.
type ending struct {
	*scene
	// before is the clock at the start of the true log's last round.
	before cadence
	// witnesses and mirrors are by number, in random order.
	witnesses, mirrors []int
	quorum, liars      int
}

// beforeLastRound returns the clock at the last checkpoint but one.
func (w *world) beforeLastRound() cadence {
	clock := w.start
	clock.seek(w.Changes - 1)
	clock.size -= clock.offset
	return clock
}

func (s *scene) newEnding() *ending {
	group := s.chain.Current().Config.Witnesses
	return &ending{
		scene: s, before: s.beforeLastRound(), witnesses: s.shuffled(len(group.Members)), mirrors: s.shuffled(Mirrors),
		quorum: group.Quorum, liars: group.Liars(),
	}
}

// fenceInVote leaves the tail at every mirror, and one vote short of a quorum.
func fenceInVote(e *ending) error { return e.openTail(e.quorum-1, 0) }

// fenceInEscrow leaves the tail with every vote, and one mirror's cosignature.
func fenceInEscrow(e *ending) error { return e.openTail(len(e.witnesses), 1) }

func (e *ending) openTail(votes, cosigningMirrors int) error {
	if err := e.finishRound(e.witnesses, e.mirrors); err != nil {
		return err
	}
	e.expected.Down = e.witnesses[len(e.witnesses)-usuallyDown(len(e.witnesses)):]
	e.expected.Mirrored = slices.Clone(e.expected.Unwitnessed)
	for _, name := range names("mirror", e.mirrors) {
		if err := e.change(name, e.appendTail); err != nil {
			return err
		}
	}
	return e.onBranch(e.tail.Entries, func(log merkle.Tree, size uint64) error {
		return errors.Join(e.propose(e.witnesses[:votes], log, e.end.size, size),
			e.cosign(names("mirror", e.mirrors[:cosigningMirrors]), log, e.end.size, size))
	})
}

// fenceInCosign leaves the last round escrowed and unsaved. Just so many witnesses
// have cosigned it that every quorum of answers includes one.
func fenceInCosign(e *ending) error {
	return errors.Join(e.propose(e.witnesses, e, e.before.size, e.end.size),
		e.finishRound(e.witnesses[:len(e.witnesses)-e.quorum+1], e.mirrors[:Mirrors-1]), e.hideLastNote())
}

// hiddenNote has the liars and the fewest honest witnesses save the last round. The liars then deny it.
func hiddenNote(e *ending) error {
	e.expected.Liars = e.witnesses[:e.liars]
	return errors.Join(e.finishRound(e.witnesses[:e.quorum], e.mirrors), e.hideLastNote())
}

// splitVotes leads half of the witnesses down each of two branches whose entries nobody has.
func splitVotes(e *ending) error {
	err := e.beforePhantoms()
	for half := range slices.Chunk(e.witnesses, (len(e.witnesses)+1)/2) {
		err = errors.Join(err, e.onBranch(e.invent(3), func(log merkle.Tree, size uint64) error {
			return e.propose(half, log, e.end.size, size)
		}))
	}
	return err
}

// floodSize is many times what a status lists.
const floodSize = 100

// checkpointFlood shows the witnesses one checkpoint after another, of entries
// that nobody has, and leaves each at a different one.
func checkpointFlood(e *ending) error {
	if err := e.beforePhantoms(); err != nil {
		return err
	}
	return e.onBranch(e.invent(floodSize+len(e.witnesses)), func(log merkle.Tree, size uint64) (err error) {
		var sizes []uint64
		for next := e.end.size; next <= size; next++ {
			sizes = append(sizes, next)
		}
		for i := range e.witnesses {
			err = errors.Join(err, e.propose(e.witnesses[i:i+1], log, sizes[:len(sizes)-i]...))
		}
		return err
	})
}

// beforePhantoms saves the last round and hides its note, so that a cut at the newest note would lose it.
func (e *ending) beforePhantoms() error {
	e.expected.NeedsCut = e.OldKind
	return errors.Join(e.finishRound(e.witnesses, e.mirrors), e.hideLastNote())
}

// lyingMirror is hiddenNote with the last round's entries at one honest mirror only. The
// other mirror that signed it now holds, and answers with, a rival round.
func lyingMirror(e *ending) error {
	honest, lying := Name("mirror", e.mirrors[0]), Name("mirror", e.mirrors[1])
	e.expected.Liars, e.expected.LyingMirror, e.expected.Unwitnessed = e.witnesses[:e.liars], e.mirrors[1], nil
	if err := errors.Join(e.finishRound(e.witnesses[:e.quorum], e.mirrors[:1]), e.hideLastNote()); err != nil {
		return err
	}
	for i, source := range e.expected.Sources {
		if source.Name == honest || source.Agreed <= e.before.size {
			continue
		}
		e.expected.Sources[i].Agreed = e.before.size
		if err := e.cutBack(source.Name, e.before); err != nil {
			return err
		}
	}
	rival := e.invent(int(e.end.size-e.before.size) + 1)
	return e.change(lying, func(a *archive.Archive) error {
		if err := a.Log.Append(rival); err != nil {
			return err
		}
		return e.cosign([]string{lying}, a.Log, e.before.size, a.Log.Size())
	})
}

// finishRound has some witnesses and mirrors cosign the true log's last round.
func (e *ending) finishRound(witnesses, mirrors []int) error {
	return e.cosign(slices.Concat(names("witness", witnesses), names("mirror", mirrors)), e, e.before.size, e.end.size)
}

// hideLastNote leaves every copy with the note of the round before.
func (e *ending) hideLastNote() error {
	note, err := e.cosigned(e.before.size, e.sealTime(e.before.batches))
	for _, source := range e.expected.Sources {
		if err == nil && source.Agreed == e.end.size {
			err = e.change(source.Name, func(a *archive.Archive) error { return a.PutCheckpoint(note.Bytes()) })
		}
	}
	return err
}

// invent returns seals of states that never were.
func (e *ending) invent(n int) (entries [][]byte) {
	for range n {
		entries = append(entries, entry.Seal(entry.Sum("invented", fmt.Append(nil, e.dice.below(1<<30)))))
	}
	return entries
}

// onBranch calls do with the true log and some more entries, which no copy keeps.
func (e *ending) onBranch(entries [][]byte, do func(log merkle.Tree, size uint64) error) error {
	const name = "branch"
	if err := archive.Clone(e.dir.master(), e.dir.Copy(name)); err != nil {
		return err
	}
	return errors.Join(e.change(name, func(a *archive.Archive) error {
		if err := a.Log.Append(entries); err != nil {
			return err
		}
		return do(a.Log, a.Log.Size())
	}), os.RemoveAll(e.dir.Copy(name)))
}

func names(kind string, numbers []int) (all []string) {
	for _, n := range numbers {
		all = append(all, Name(kind, n))
	}
	return all
}
