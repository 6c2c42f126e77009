package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

// maxState bounds a state file that is copied unread, in bytes.
const maxState = 64 << 30

// quickCopy is the largest state file that a start waits for, if the node does not need the copy.
const quickCopy = 16 << 20

// seed starts the archive from the one in dir, if that proves a later epoch.
// Nothing here is replaced until it has.
func (a *Archive) seed(dir string) error {
	if a.opts.Trust == nil {
		return errors.New("a seed cannot be checked without the trust file")
	}
	records := ReadRecords(dir)
	if OfOtherRegistry(records, a.opts.Trust) {
		return errors.New("it is of another registry than the trust file's: check --seed and --trust")
	}
	ours := a.epochs.view().entered
	_, theirs := storedChain(dir, a.opts.Trust)
	if uint64(len(records)) > theirs {
		a.opts.Logger.Warn("the seed has an epoch record that is damaged, or that the trustees did not sign", "seed", dir, "epoch", theirs+1)
	}
	// An archive that never had a checkpoint may have started from a seed that was cut short.
	if ours > theirs || ours > 0 && ours == theirs && hasCheckpoint(a.Dir) {
		return nil
	}
	if theirs == 0 {
		return errors.New("it holds no sound epoch record; give the directory that init or recover wrote, or a backup")
	}
	seed, err := proveSeed(dir, a.opts.Trust, theirs)
	if err != nil && ours == theirs {
		a.opts.Logger.Warn("the seed cannot be used", "seed", dir, "error", err)
		return nil
	}
	if err != nil {
		return err
	}
	epoch, size := seed.Chain.Current().Number, seed.Skeleton.Size()
	if ours > epoch || ours == epoch && (hasCheckpoint(a.Dir) || a.Log.Size() >= size) {
		return nil
	}
	if err := a.epochs.set(seed.Chain, epoch); err != nil {
		return err
	}
	if root, err := merkle.Root(a.Log.Local(), size); err == nil && root == seed.Skeleton.Root() && a.Log.Size() > size {
		return nil // the log has gone on from the seed, and only records were lost
	}
	return a.adopt(dir, seed)
}

// CheckSeed says why no archive could start from the seed in dir, as it is now.
func CheckSeed(dir string, trusted *trust.Chain) error {
	_, epoch := storedChain(dir, trusted)
	if epoch == 0 || uint64(len(ReadRecords(dir))) > epoch {
		return errors.New("an epoch record is missing or damaged")
	}
	_, unproven := proveSeed(dir, trusted, epoch)
	_, badCopies := ReadCopies(dir)
	_, badErasures := document.ReadErased(DocumentDir(dir))
	return errors.Join(unproven, badCopies, badErasures)
}

// proveSeed checks the seed in dir, whose latest sound record is of that epoch.
func proveSeed(dir string, trusted *trust.Chain, epoch uint64) (*Proven, error) {
	from, err := openDirectoryWith(dir, logstore.OpenCurrent) // No hash proves what lies past the checkpoint.
	if err != nil {
		return nil, err
	}
	if from.Log.(*logstore.Copy).TailDamaged() {
		return nil, fmt.Errorf("its log's tail is damaged; copy the seed again, or in a backup copy log/*.tail%s over it", logstore.SpareSuffix)
	}
	if from.checkpoint == nil {
		return from.proveOpening(trusted, epoch)
	}
	seed, err := from.Prove(trusted)
	if err != nil {
		return nil, fmt.Errorf("copy the seed again: %w", err)
	}
	// A node's own directory runs on past its checkpoint, with entries that may have been saved.
	if whole, err := from.skeleton(seed.Chain, from.Log.Size()); err == nil && continues(from.Log, whole, seed.Skeleton) {
		seed.Skeleton = whole
	}
	return seed, nil
}

// continues reports whether one skeleton of src extends a shorter one of it. They can
// differ only in the chunk where the shorter has entries, and the longer just a hash.
func continues(src logstore.Source, longer, shorter logstore.Skeleton) bool {
	chunk := len(shorter.Chunks)
	if chunk == len(longer.Chunks) || len(shorter.Tail) == 0 {
		return true
	}
	first := uint64(chunk) * segment.ChunkSize
	entries, unheld, _ := logstore.Hold(src, first, segment.ChunkSize) // The hash decides.
	return unheld.RootOf(entries, first, longer.Holes) == longer.Chunks[chunk]
}

// adopt replaces the archive's contents with those of the proven seed in dir.
func (a *Archive) adopt(dir string, seed *Proven) error {
	copies, err := ReadCopies(dir)
	if err != nil {
		return err
	}
	if err := a.SetCopies(append([]string{dir}, copies...)); err != nil {
		return err
	}
	a.filling.begin(0)
	// Each part takes several flushes, and writes are stopped meanwhile. None counts until markSeeded.
	var parts errgroup.Group
	parts.Go(func() error { return a.Log.Adopt(seed.Skeleton) })
	parts.Go(func() error {
		return errors.Join(a.Documents.Truncate(seed.Skeleton.Size()), a.Documents.Merge(DocumentDir(dir), seed.Skeleton.Size()))
	})
	parts.Go(func() error {
		if info, err := os.Stat(StatePath(dir)); err == nil && a.opts.StateLoaded && info.Size() > quickCopy {
			return nil
		}
		if err := CopyState(dir, a.Dir); err != nil { // a replica has other ways to a state
			a.opts.Logger.Warn("cannot copy the seed's state file", "error", err)
		}
		return nil
	})
	// The disk may be an intruder's, whose filters could hide entries from a history.
	parts.Go(func() error { return os.RemoveAll(IndexDir(a.Dir)) })
	parts.Go(func() error { return copyQuarantine(dir, a.Dir, seed.Chain) })
	if err := parts.Wait(); err != nil {
		return err
	}
	var note []byte
	if seed.Checkpoint != nil {
		note = seed.Checkpoint.Signed.Bytes()
	}
	a.Seeded = true
	return markSeeded(a.Dir, note, seed.Chain.Files())
}

// CopyState copies the state file of the archive in from, if it has one. It is
// not read here: a replica uses a state only if the log has a seal of it.
func CopyState(from, to string) error {
	if err := durable.CopyAtMost(StatePath(from), StatePath(to), maxState); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// unshareState ends any hard link to the state file, or one flipped bit would spoil
// both the file and the seed's, on which a replica falls back.
func (a *Archive) unshareState() {
	if err := durable.Unshare(StatePath(a.Dir)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.opts.Logger.Warn("the state file is a link to another, and cannot be copied; make room on the disk", "error", err)
	}
}
