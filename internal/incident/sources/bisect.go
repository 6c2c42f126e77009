// Package sources says how far each copy of the log can be believed: where it departs from the
// head and when (bisect.go), and which changes it holds that the head does not (unwitnessed.go).
// Only a hash that came can accuse a source, so what rests on a failed read is called unread.
package sources

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// Bisect finds the entry at which each source parts from the true tree, which
// may be nil. It asks nobody: the tree's hashes are already proven.
// For a scan it reads patiently where it must, since the scan goes only as far as a source agrees.
func Bisect(c *provenlog.Copies, tree *stitch.Tree, scan bool) []findings.Source {
	return bisect(c, tree, scan, func(*provenlog.Source) bool { return true })
}

// BisectDirectories is Bisect for findings that nobody will read. It asks no node, and gives each as agreeing to its end.
func BisectDirectories(c *provenlog.Copies, tree *stitch.Tree) []findings.Source {
	return bisect(c, tree, false, func(src *provenlog.Source) bool { return !src.Remote })
}

func bisect(c *provenlog.Copies, tree *stitch.Tree, scan bool, isWanted func(*provenlog.Source) bool) []findings.Source {
	found := make([]findings.Source, len(c.Opened))
	var wg sync.WaitGroup
	for i, src := range c.Opened {
		f := &found[i]
		f.Name, f.Size = src.Name(), src.Size()
		if tree == nil {
			continue
		}
		if !isWanted(src) {
			f.Agreed, f.Unchecked = f.Size, true
			continue
		}
		wg.Go(func() {
			departure, unread := tree.Departure, src.EverUnread
			if scan { // which has itself made again each read that failed under the caps
				departure, unread = tree.PatientDeparture, src.Unread
			}
			d := departure(i)
			// To a patient bisection, entries that it could not read look different.
			if failed, _ := src.EverUnread(); scan && d.Rewritten && len(failed) > 0 {
				d, unread = tree.Departure(i), src.EverUnread
			}
			f.Agreed = d.Agreed
			f.Exact = d.Exact
			f.Probes = d.Probes
			f.Damaged = d.Damaged
			f.Rewritten = d.Rewritten
			f.Foreign = d.Rewritten && d.Agreed == 0 && c.IsForeign(src)
			f.Unchecked = f.Agreed > 0
			if d.Differs && f.Agreed < f.Size {
				f.Tainted = &stitch.Span{First: f.Agreed, End: f.Size}
			}
			excuseUnread(src, f, unread)
			for _, r := range src.HiddenDamage() {
				f.Damaged = stitch.Join(append(f.Damaged, stitch.Span(r)))
			}
		})
	}
	wg.Wait()
	if tree != nil {
		tree.ForgetNearCopies() // a replay needs their memory
	}
	return found
}

// Unusable returns a finding for each source that did not open.
func Unusable(c *provenlog.Copies) (found []findings.Source) {
	for _, f := range c.Failed {
		found = append(found, findings.Source{Name: f.Name, Error: f.Reason})
	}
	return found
}

// excuseUnread takes out of a bisection's finding what rests on a read that failed. A
// later read of the same entries may succeed, but the bisection is not made again.
func excuseUnread(s *provenlog.Source, f *findings.Source, failed func() ([]stitch.Span, string)) {
	unread, reason := failed()
	if !f.Exact {
		f.Unread = reason
	}
	f.Damaged = slices.DeleteFunc(f.Damaged, func(d stitch.Span) bool { return slices.ContainsFunc(unread, d.Overlaps) })
	NoteUnread(s, f)
}

// NoteUnread says why a source is unread by now. What a seed leaves to other copies is no damage.
func NoteUnread(s *provenlog.Source, f *findings.Source) {
	_, reason := s.Unread()
	if f.Exact || f.Unread == "" {
		f.Unread = reason
	}
	f.Damaged = slices.DeleteFunc(f.Damaged, func(d stitch.Span) bool { return s.Defers(d.First / stitch.ChunkSize) })
}

// DateDepartures finds each departure among the witnesses' retained checkpoints. Where
// the tree gives no exact answer, or is not final and may end too soon, the
// source is bisected against those checkpoints instead.
func DateDepartures(ctx context.Context, c *provenlog.Copies, witnesses *snapshots.Set, tree *stitch.Tree, final bool, found []findings.Source) {
	var wg sync.WaitGroup
	for i := range found {
		f := &found[i]
		if f.Agreed == f.Size {
			continue
		}
		wg.Go(func() {
			switch {
			case f.Foreign: // it was never this log, so it left it at no time
			case f.Exact && (f.Rewritten || final):
				dateExactly(witnesses.Most(ctx).Around(f.Agreed), tree, f)
			default:
				departs := f.Exact || f.Rewritten
				differs := dateByWitnesses(ctx, c, witnesses, final, i, f) || f.Tainted != nil
				if _, reason := c.Opened[i].EverUnread(); reason != "" && !departs {
					f.Unread = cmp.Or(f.Unread, reason)
					// Only a hash that came can accuse a source. One is enough, so a failed read clears no forgery.
					if !differs {
						f.When = dating.Period{}
						return
					}
				}
			}
			f.Tainted = nil
			if f.Agreed < f.Size {
				f.Tainted = &stitch.Span{First: f.Agreed, End: f.Size}
			}
		})
	}
	wg.Wait()
}

func dateExactly(b *dating.Brackets, tree *stitch.Tree, f *findings.Source) {
	f.When, f.RoundTrips = b.Enclosing(), 1
	if size := b.Reached(); size > 0 {
		if root, known := tree.RootAt(size); known {
			f.LastAgreed = &checkpoint.Tree{Size: size, Root: root}
		}
	}
}

// dateByWitnesses bisects each witness's checkpoints for the last that the source agrees with.
// It reports whether the source has a root that differs from one which a witness retains.
func dateByWitnesses(ctx context.Context, c *provenlog.Copies, witnesses *snapshots.Set, final bool, source int, f *findings.Source) (differs bool) {
	// Sharing a dead branch makes no source true. A head that is not final may end too soon.
	mayBeTrue := func(t checkpoint.Tree) bool {
		head := witnesses.Head
		return head == nil || head.Contains(t.Size, t.Root) || !final && t.Size > head.Size()
	}
	probed := map[checkpoint.Tree]bool{} // the witnesses mostly retain the same ones
	agreed := map[uint64]checkpoint.Tree{}
	agrees := func(r clock.Row) bool {
		if _, done := probed[r.Tree]; !done {
			root, ok := c.Pool.ClaimedRoot(source, r.Tree.Size)
			probed[r.Tree] = ok && root == r.Tree.Root && mayBeTrue(r.Tree)
			differs = differs || ok && root != r.Tree.Root && mayBeTrue(r.Tree)
		}
		return probed[r.Tree]
	}
	b := dating.NewBrackets(witnesses.Most(ctx).Group)
	for rows := range witnesses.Rows() {
		n := sort.Search(len(rows), func(i int) bool { return !agrees(rows[i]) })
		if n > 0 {
			agreed[rows[n-1].Tree.Size] = rows[n-1].Tree
		}
		b.Add(dating.Marks(rows, func(clock.Row) bool { return true }), n)
	}
	f.Exact, f.When, f.RoundTrips = false, b.Enclosing(), 1
	f.Probes += len(probed)
	if last, ok := agreed[b.Reached()]; ok {
		f.LastAgreed, f.Agreed = &last, max(f.Agreed, last.Size)
	}
	return differs
}

// AddReads completes the findings on the sources with what a replay met in them, and adds those that did not open.
func AddReads(c *provenlog.Copies, read *provenlog.Log, found []findings.Source) []findings.Source {
	for i := range found {
		src := &found[i]
		src.Used = read.Used(i)
		// Past its departure a source is different, which is not damage.
		damaged := slices.DeleteFunc(read.Failed(i), func(s stitch.Span) bool { return s.End > src.Agreed })
		src.Damaged = slices.Concat(src.Damaged, damaged)
		NoteUnread(c.Opened[i], src)
		src.Damaged = stitch.Join(src.Damaged)
		src.Unchecked = read.ScanTo == nil && src.Used < src.Agreed
	}
	return append(found, Unusable(c)...)
}
