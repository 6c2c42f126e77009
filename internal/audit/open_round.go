package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/audit/head"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/provenlog/tail"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/trust"
)

// Witnesses cosign a round before the mirrors have its entries. Until the mirrors do, or
// for good if a fence comes between, only the replicas hold a round that was witnessed.

// OpenRoundDir is the source, in an audit's directory, with the entries that only replicas had.
const OpenRoundDir = "open-round"

const (
	// replicasWait is the time that replicas get. The intruder may run them.
	replicasWait = 10 * time.Second
	// lastReplicasWait is what they get after that, if they were slow and a loss would be offered.
	lastReplicasWait = time.Minute
	// firstPause is how soon the sources are opened again. Each pause is twice the last.
	firstPause = 100 * time.Millisecond
)

// seekOpenRound looks further for a head that the sources lack. It returns as head.Find does.
func (a *Auditor) seekOpenRound(ctx context.Context, s *Standing, stuck error) error {
	if !s.heard.Fenced {
		return a.awaitMirrors(ctx, s, stuck)
	}
	fetched, err := a.fetchFromReplicas(ctx, s, len(a.Draft.GiveUp.Branches) == 0, func(c *Copies) *stitch.Tree {
		ev := a.evidence(s.heard, c)
		if h, err := head.Find(ev, c.Pool, stitch.Quick); err == nil {
			return h.Tree
		}
		// A ruling must give up what the replicas lack too, but not what they have. Their own notes
		// show what was saved. To ask the witnesses here would let a slow one use up the replicas' time.
		h := head.Fallback(ev, c.Pool)
		if h == nil || s.Copies.Pool.Prove(h.Tree.Size(), h.Tree.Root(), stitch.Exhaustive) != nil && !a.lacksNote(s, h.Note) {
			return nil
		}
		return h.Tree
	}, func(tree *stitch.Tree) uint64 { return a.heldOf(tree, s) })
	if !fetched {
		return cmp.Or(err, stuck)
	}
	return a.findHead(ctx, s, true, stitch.Exhaustive)
}

// fillOpenRound asks the replicas for missing entries, and reports whether s has some of them now.
// One mirror can prove a head by its last entries, and withhold others.
func (a *Auditor) fillOpenRound(ctx context.Context, s *Standing, missing []stitch.Span) (bool, error) {
	if !s.heard.Fenced || len(missing) == 0 {
		return false, nil
	}
	filled, err := a.fillFrom(ctx, s, missing[0].First, missing)
	if err != nil {
		return false, err
	}
	// Old entries may be too far back to keep, or to read in time. The replicas can still have the open round.
	saved := s.SavedPrefix(a.Chain)
	if record := a.Chain.Current().Record; record.Kind != trust.Upkeep { // whose head may end in an open round
		saved = max(saved, record.Head.Size)
	}
	i := slices.IndexFunc(missing, func(m stitch.Span) bool { return m.End > saved })
	if i < 0 || missing[0].First >= saved {
		return filled, nil
	}
	more, err := a.fillFrom(ctx, s, max(missing[i].First, saved), missing[i:])
	return (filled || more) && err == nil, err
}

// fillFrom gives s the head's entries from first on, if the replicas have any of the missing ones.
func (a *Auditor) fillFrom(ctx context.Context, s *Standing, first uint64, missing []stitch.Span) (bool, error) {
	want := s.Tree()
	fetched, err := a.fetchFromReplicas(ctx, s, len(a.Draft.GiveUp.Entries) == 0, func(c *Copies) *stitch.Tree {
		wider := c.Pool.Prove(want.Size, want.Root, stitch.Exhaustive)
		if wider == nil || !readsMore(wider, s.Head.Tree, first, missing) {
			return nil
		}
		return wider
	}, func(*stitch.Tree) uint64 { return first })
	if !fetched {
		return false, err
	}
	copies := a.openCopies(ctx, s.heard, true)
	tree := copies.Pool.Prove(want.Size, want.Root, stitch.Exhaustive)
	if tree == nil {
		return false, nil
	}
	s.Copies, s.Head.Tree = copies, tree
	return true, nil
}

// readsMore reports whether wider has one of the missing entries from first on that own lacks.
func readsMore(wider, own *stitch.Tree, first uint64, missing []stitch.Span) bool {
	theirs, ours := wider.NewReader(), own.NewReader()
	for _, span := range missing {
		for index := max(span.First, first); index < span.End; index++ {
			if theirs.Entry(index) != nil && ours.Entry(index) == nil {
				return true
			}
		}
	}
	return false
}

// awaitMirrors gives a round in flight the time to reach the sources.
func (a *Auditor) awaitMirrors(ctx context.Context, s *Standing, err error) error {
	for pause, waited := firstPause, time.Duration(0); waited < withheldAfter; pause *= 2 {
		if !sleep.For(ctx, pause) {
			return err
		}
		waited += pause
		found := *s
		again := a.findHead(ctx, &found, false, stitch.Quick)
		if again == nil {
			*s = found
			return nil
		}
		if _, stuck := errors.AsType[*head.Stuck](again); !stuck {
			break
		}
	}
	return err
}

// errOpenRoundUnkept is a fault of the audit's own disk, and so no ground for a refusal.
var errOpenRoundUnkept = errors.New("keeping what only the replicas hold")

// fetchFromReplicas reads the replicas' URLs beside the other sources, and reports whether find
// then gives a head. Its entries from first on are kept in OpenRoundDir. They are no sources
// themselves: they are about to be shut down, and a dead one must not hold up a ruling.
// So a slow one gets a second try only if isLastChance: no ruling gives up what is sought yet.
func (a *Auditor) fetchFromReplicas(ctx context.Context, s *Standing, isLastChance bool, find func(*Copies) *stitch.Tree, first func(*stitch.Tree) uint64) (bool, error) {
	if a.Dir == "" || len(a.Chain.Current().Config.Replicas) == 0 {
		return false, nil
	}
	a.Log.Printf("witnesses answered with entries that are in no source: asking the replicas")
	wider := *a
	wider.Sources = a.withReplicas()
	try := func(wait time.Duration) (fetched, wasSlow bool, err error) {
		limited, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		copies := wider.openCopies(limited, s.heard, wait > replicasWait)
		if tree := find(copies); tree != nil {
			fetched, err = a.keepOpenRound(s, head.Describe(a.evidence(s.heard, copies), copies.Pool, tree), first(tree))
		}
		s.unreadReplicas = a.unreadReplicas(copies)
		replicas := a.Chain.Current().Config.Replicas
		isLate := slices.ContainsFunc(replicas, func(replica string) bool { return slices.Contains(copies.Late, replica) })
		// If none is up, it was a mirror that used up the time.
		isUp := isLate || slices.ContainsFunc(copies.Opened, func(src *provenlog.Source) bool { return slices.Contains(replicas, src.Name()) })
		return fetched, isUp && limited.Err() != nil || !fetched && isLate, err
	}
	fetched, wasSlow, err := try(cmp.Or(a.ReplicasWait, replicasWait))
	if wasSlow && isLastChance && err == nil && ctx.Err() == nil {
		a.Log.Printf("a replica was too slow: asking again, for at most %v", lastReplicasWait)
		var more bool
		more, _, err = try(lastReplicasWait)
		fetched = fetched || more
	}
	if fetched && err == nil {
		err = a.KeepOpenRoundDocuments(ctx)
	}
	return fetched && err == nil, err
}

// givenUpAtReplicas returns the sizes of the histories that a record gives up, that a quorum of witnesses vouches for,
// and that only replicas serve. The intruder may run them, and serve those to trustees alone. So only a branch
// that the record names counts, and a trustee can agree to its loss.
func (a *Auditor) givenUpAtReplicas(ctx context.Context, s *Standing, record *trust.Record) []uint64 {
	sought := slices.DeleteFunc(slices.Clone(record.Abandoned), func(t checkpoint.Tree) bool {
		return slices.Contains(a.Draft.GiveUp.InDoubt, t.Size) || s.Copies.Pool.Prove(t.Size, t.Root, stitch.Exhaustive) != nil
	})
	if len(sought) == 0 || len(a.Chain.Current().Config.Replicas) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(a.ReplicasWait, replicasWait))
	defer cancel()
	wider := *a
	wider.Sources = a.withReplicas()
	copies := wider.openCopies(ctx, s.heard, a.ReplicasWait > replicasWait)
	ev := a.evidence(s.heard, copies)
	ev.Retained = s.retained
	more := head.LeftOut(ev, copies.Pool, s.Head.Tree)
	if more == nil {
		return nil
	}
	var sizes []uint64
	for _, t := range sought {
		if more.Contains(t.Size, t.Root) {
			sizes = append(sizes, t.Size)
		}
	}
	return sizes
}

// unreadReplicas returns the replicas that are not among the copies, or that failed while they were read.
func (a *Auditor) unreadReplicas(c *Copies) []string {
	return slices.DeleteFunc(slices.Clone(a.Chain.Current().Config.Replicas), func(replica string) bool {
		return slices.ContainsFunc(c.Opened, func(src *provenlog.Source) bool {
			_, reason := src.Unread()
			return src.Name() == replica && reason == ""
		})
	})
}

// adviceOnReplicas names the replicas that may hold what a refusal lacks. It withholds no offer, since the intruder may run them.
func (s *Standing) adviceOnReplicas() string {
	if len(s.unreadReplicas) == 0 {
		return ""
	}
	return fmt.Sprintf("These replicas could not be read, and may hold what is missing, so try their disks or URLs as --source: %s. ", firstFew(s.unreadReplicas))
}

// lacksNote reports whether a cosigned checkpoint, which may be nil, is in none of the copies in s.
func (a *Auditor) lacksNote(s *Standing, note *checkpoint.Signed) bool {
	return note != nil && !slices.ContainsFunc(cosignedIn(a.Chain.Current(), s.Copies.Notes...), func(c head.Cosigned) bool { return c.Note.Tree == note.Tree })
}

// keepOpenRound puts a head's entries from first on in OpenRoundDir, with the notes that show them saved.
func (a *Auditor) keepOpenRound(s *Standing, h *head.Head, first uint64) (bool, error) {
	dir := filepath.Join(a.Dir, OpenRoundDir)
	// What is there is about to be replaced. It is an earlier incident's if the latest recovery has it all.
	kept, _ := tail.Read(dir)
	if kept != nil && kept.End() <= latestRecoverySize(a.Chain) {
		kept = nil
	}
	last, err := tail.Held(h.Tree, first, kept)
	if err != nil {
		a.Log.Printf("going on without the replicas' entries: %v", err)
		return false, nil
	}
	if a.lacksNote(s, h.Note) {
		last.Witnessed = string(h.Note.Bytes())
	}
	if a.lacksNote(s, h.SavedNote) {
		last.Saved = string(h.SavedNote.Bytes())
	}
	if err = durable.MkdirAll(dir, 0o755); err == nil {
		err = last.Write(dir)
	}
	if err != nil {
		return false, fmt.Errorf("%w: %w", errOpenRoundUnkept, err)
	}
	if last.First < h.Tree.Size() {
		a.Log.Printf("the replicas had entries %d to %d, or some of them, which are now in %s", last.First, h.Tree.Size()-1, dir)
	}
	return true, nil
}

func (a *Auditor) withReplicas() Sources {
	sources := a.Sources
	sources.Locations = slices.Concat(sources.Locations, a.Chain.Current().Config.Replicas)
	return sources
}

// KeepOpenRoundDocuments fetches those documents of the entries in OpenRoundDir that it still lacks.
// A recovery calls it at each run, since an earlier one may have stopped between the two, or had no key.
func (a *Auditor) KeepOpenRoundDocuments(ctx context.Context) error {
	dir := filepath.Join(a.Dir, OpenRoundDir)
	last, _ := tail.Read(dir) // one that cannot be read is reported as a source
	if last == nil || len(provenlog.UnkeptTailDocuments(last, dir)) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(a.ReplicasWait, replicasWait))
	defer cancel()
	sources := a.withReplicas()
	sources.Patient = a.ReplicasWait > replicasWait
	lacking, err := sources.Open(ctx, a.Chain).KeepTailDocuments(ctx, last, dir)
	if err != nil {
		return fmt.Errorf("%w: %w", errOpenRoundUnkept, err)
	}
	if lacking > 0 {
		a.Log.Printf("WARNING: the replicas did not give %d documents of the entries in %s: give a replica's disk as a --source", lacking, dir)
	}
	return nil
}

// heldOf returns the size of a prefix of tree that one of the copies in s holds.
func (a *Auditor) heldOf(tree *stitch.Tree, s *Standing) uint64 {
	var held uint64
	// An upkeep's head was never saved if its epoch did not open, so no copy need hold it.
	if floor := a.Chain.Current().Record.Head; s.Copies.Pool.Prove(floor.Size, floor.Root, stitch.Exhaustive) != nil {
		held = floor.Size
	}
	ev := a.evidence(s.heard, s.Copies)
	for _, opened := range s.Copies.Opened {
		size := min(opened.Size(), tree.Size())
		if root, known := tree.RootAt(size); known && size > held && ev.Prove(s.Copies.Pool, checkpoint.Tree{Size: size, Root: root}, stitch.Quick) != nil {
			held = size
		}
	}
	return held
}
