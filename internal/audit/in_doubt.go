package audit

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/audit/head"
	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/trust"
)

// The same evidence can fit a saved history and one that the intruder made up. No offer and no
// check decides that: a ruling gives such a history up only by naming its size, and so does each trustee.

// atRisk holds the histories that the sources prove, and that may have been saved for all that is known.
type atRisk struct {
	rounds []checkpoint.Tree
	// copied are those of them at which a copy ends.
	copied []checkpoint.Tree
	// denied are those of them that are head.Evidence.Denied.
	denied []checkpoint.Tree
	// longer, if set, is head.Evidence.Unlinked from histories of the sizes in shorter. To keep
	// it loses their ends, and to keep one of them loses all that follows.
	longer  *head.Option
	shorter []uint64
}

// lostBy returns the sizes of those that a head lacks, except for some that were agreed to along with the named branches.
func (r atRisk) lostBy(tree *stitch.Tree, agreed []uint64, named []checkpoint.Tree) (sizes []uint64) {
	for _, t := range r.rounds {
		if !tree.Contains(t.Size, t.Root) && (!slices.Contains(agreed, t.Size) || isMistakenFor(t, named)) {
			sizes = append(sizes, t.Size)
		}
	}
	// No ruling names the longer history, which counts as one that no source holds.
	if o := r.longer; o != nil && !tree.Contains(o.Tree.Size(), o.Tree.Root()) && !slices.Contains(agreed, o.Tree.Size()) {
		sizes = append(sizes, o.Tree.Size())
	}
	slices.Sort(sizes)
	return slices.Compact(sizes)
}

// isMistakenFor reports whether a history's size stands for another among the named. The intruder chooses sizes.
func isMistakenFor(t checkpoint.Tree, named []checkpoint.Tree) bool {
	return !slices.Contains(named, t) && slices.ContainsFunc(named, func(other checkpoint.Tree) bool { return other.Size == t.Size })
}

// UnsavedDir begins the names of the copies, in its own directory, that a recovery makes of its drafts' last entries.
const UnsavedDir = "unsaved"

// weighRisk weighs all that a ruling may leave out. ev must have what the witnesses retain.
func (a *Auditor) weighRisk(ctx context.Context, t *timeline, ev head.Evidence, copies *Copies) (r atRisk) {
	options := head.Options(ev, copies.Pool)
	if len(options) == 0 {
		return r
	}
	// A round that was never witnessed must not push the other choices aside. It stays at
	// risk, since it may be all that is left of a longer one that was saved.
	for options[0].Doubt != nil && !slices.Contains(r.denied, treeOfOption(options[0])) && len(t.undenied(ctx, options[:1], ev.Quorum)) == 0 {
		r.denied = append(r.denied, treeOfOption(options[0]))
		ev.Denied = r.denied
		if options = head.Options(ev, copies.Pool); len(options) == 0 {
			return atRisk{} // a source has stopped serving
		}
	}
	r.rounds = slices.Clone(r.denied)
	brought := a.broughtPast(ev, copies, options[0].Base)
	// A mirror's disk has no note for its last round, and the witnesses may have forgotten that.
	withEnds := ev
	withEnds.Copied = slices.DeleteFunc(slices.Clone(ev.OnDisks), func(t checkpoint.Tree) bool { return t.Size <= options[0].Base })
	for _, src := range brought {
		if root, known := stitch.OwnRoot(src); known {
			withEnds.Copied = append(withEnds.Copied, checkpoint.Tree{Size: src.Size(), Root: root})
		}
	}
	if len(withEnds.Copied) > 0 {
		for _, o := range head.Options(withEnds, copies.Pool) {
			tree := treeOfOption(o)
			if slices.Contains(withEnds.Copied, tree) && !slices.ContainsFunc(options, func(o *head.Option) bool { return treeOfOption(o) == tree }) {
				options = append(options, o)
			}
		}
	}
	for _, o := range slices.Concat(options[:1], t.undenied(ctx, options[1:], ev.Quorum)) { // the first was asked about above
		tree := treeOfOption(o)
		if o.Doubt == nil && !slices.ContainsFunc(options, func(other *head.Option) bool { return !other.Tree.Contains(tree.Size, tree.Root) }) {
			continue // every choice keeps it, and head.LeftOut holds a record to that
		}
		r.rounds = append(r.rounds, tree)
		if slices.Contains(withEnds.Copied, tree) {
			r.copied = append(r.copied, tree)
		}
	}
	// A mirror that gave no answer may have saved what one other has.
	if len(ev.Mirrors) < ev.AllMirrors {
		brought = append(brought, slices.DeleteFunc(slices.Clone(copies.Opened), func(src *provenlog.Source) bool { return !a.isMirror(src) })...)
	}
	if len(brought) > 0 {
		r.longer, r.shorter = t.unlinkedCopy(ctx, ev, copies, brought)
	}
	return r
}

// broughtPast returns the copies of more than size entries for which no answer stands:
// those that the operators brought, and those that silent mirrors serve.
func (a *Auditor) broughtPast(ev head.Evidence, copies *Copies, size uint64) []*provenlog.Source {
	var answered []string
	for _, m := range a.Chain.Current().Config.Mirrors.Members {
		if slices.ContainsFunc(ev.Mirrors, func(answer head.Answer) bool { return answer.Name == m.Name }) {
			answered = append(answered, m.URL)
		}
	}
	return slices.DeleteFunc(slices.Clone(copies.Opened), func(src *provenlog.Source) bool {
		isOwn := a.Dir != "" && strings.HasPrefix(src.Name(), filepath.Join(a.Dir, UnsavedDir))
		return slices.Contains(answered, src.Name()) || isOwn || src.Size() <= size
	})
}

func (a *Auditor) isMirror(src *provenlog.Source) bool {
	return slices.ContainsFunc(a.Chain.Current().Config.Mirrors.Members, func(m trust.Cosigner) bool { return m.URL == src.Name() })
}

// undenied leaves out the options that a quorum of witnesses never cosigned. Two quorums
// share an honest witness, so no other quorum did.
func (t *timeline) undenied(ctx context.Context, options []*head.Option, quorum int) []*head.Option {
	ctx, cancel := context.WithTimeout(ctx, lastWitnessesWait)
	defer cancel()
	poll := cosigners.Ask(ctx, t.up(), func(ctx context.Context, w trust.Cosigner) ([]*head.Option, error) {
		return t.deniedBy(ctx, w, options), nil
	})
	isDenied := func(o *head.Option) bool {
		deniers := len(o.Against)
		for _, denied := range poll.Replies {
			if slices.Contains(denied, o) {
				deniers++
			}
		}
		return deniers >= quorum
	}
	poll.Wait(func() bool {
		return !slices.ContainsFunc(options, func(o *head.Option) bool { return o.Doubt != nil && !isDenied(o) })
	}, 0)
	return slices.DeleteFunc(slices.Clone(options), isDenied)
}

// deniedBy returns the options in doubt that a witness shows it never cosigned, beyond those that it is Against.
func (t *timeline) deniedBy(ctx context.Context, w trust.Cosigner, options []*head.Option) (denied []*head.Option) {
	for _, o := range options {
		if o.Doubt == nil || slices.Contains(o.For, w.Name) || slices.Contains(o.Against, w.Name) {
			continue
		}
		later, err := t.client.Kept(ctx, w, t.chain, o.Tree.Size(), checkpoint.MaxSize, cosign.MaxRetained)
		if err != nil {
			break
		}
		// A witness forgets a checkpoint only after many more than one reply holds.
		signed := slices.ContainsFunc(later, func(p cosign.Retained) bool { return p.Tree.Root == o.Tree.Root() })
		if !signed && len(later) < cosign.MaxRetained {
			denied = append(denied, o)
		}
	}
	return denied
}

// unlinkedCopy returns the history that a ruling would keep if it were not Unlinked, and the sizes that make
// it so. A mirror that alone has such a history, and cannot serve it, is the one faulty mirror, and then no quorum
// saved it if the others answer with less. But a copy that the operators brought may be the damaged disk of an honest one.
func (t *timeline) unlinkedCopy(ctx context.Context, ev head.Evidence, copies *Copies, brought []*provenlog.Source) (*head.Option, []uint64) {
	linked := ev
	linked.GivenUp = ev.Ends(copies.Pool)
	linked.Retained = t.lastHeld(ctx, linked, copies.Pool)
	for _, o := range head.Options(linked, copies.Pool) {
		shorter := ev.Unlinked(copies.Pool, o.Tree)
		goesPast := func(src *provenlog.Source) bool {
			end := min(src.Size(), o.Tree.Size())
			return end > slices.Max(shorter) && !ev.Departs(src, o.Tree, end)
		}
		if len(shorter) > 0 && slices.ContainsFunc(brought, goesPast) {
			return o, shorter
		}
	}
	return nil, nil
}

func treeOfOption(o *head.Option) checkpoint.Tree {
	return checkpoint.Tree{Size: o.Tree.Size(), Root: o.Tree.Root()}
}

// describeAtRisk names the histories of some sizes.
func describeAtRisk(sizes []uint64) string {
	return fmt.Sprintf("a history of %s entries that may have been saved", joinSizes(sizes, " entries, and one of "))
}

// howToAgree tells a trustee how to accept the loss of the histories of some sizes.
func howToAgree(sizes []uint64) string {
	return "agree to the loss with --give-up " + joinSizes(sizes, ",")
}

func joinSizes(sizes []uint64, separator string) string {
	var all []string
	for _, size := range sizes {
		all = append(all, fmt.Sprint(size))
	}
	return strings.Join(all, separator)
}
