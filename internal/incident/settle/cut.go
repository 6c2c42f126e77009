package settle

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// CutName is a tree as --cut-at takes it.
func CutName(t checkpoint.Tree) string { return fmt.Sprintf("%d:%s", t.Size, t.Root) }

// ParseCut reads what CutName writes.
func ParseCut(text string) (t checkpoint.Tree, err error) {
	size, root, _ := strings.Cut(text, ":")
	if t.Size, err = strconv.ParseUint(size, 10, 64); err == nil {
		t.Root, err = checkpoint.ParseHash(root)
	}
	if err != nil {
		return checkpoint.Tree{}, fmt.Errorf("%.80q is not SIZE:ROOT: copy both from the refusal, since a size alone can name two histories", text)
	}
	return t, nil
}

// cut gives s the head at CutAt, or a refusal.
func (q *Search) cut(s *Standing) {
	at := *q.CutAt
	h, err := q.cutAt(s, at)
	if needless, ok := errors.AsType[*head.Needless](err); ok {
		if s.Head = needless.Head; s.Head.Tree.Contains(at.Size, at.Root) {
			q.Log.Printf("nothing is cut, since %v", err)
		} else {
			s.Refusal = &findings.Refusal{Cause: findings.BadCut, Reason: "the cut is not needed, since " + err.Error(), WayOn: "Run again without --cut-at."}
		}
		return
	}
	if err != nil {
		q.refuse(s, err)
		return
	}
	if s.Head, s.IsCut = h, true; h.IsCut {
		q.announceCut(s)
	} else {
		q.Log.Printf("the answers settle the very head that the cut names")
	}
}

// CutAroundHoles makes a cut at the settled head give up the answers outside it, if copies end among the entries that the findings miss.
func (q *Search) CutAroundHoles(s *Standing, f *findings.Findings) {
	if s.IsCut && !s.Head.IsCut && len(s.EndsInHoles(q.Chain, f.Missing)) > 0 {
		s.Head.IsCut, s.Head.Unsaved = true, nil
		q.announceCut(s)
		f.Basis, f.AtRisk = s.Basis, s.atRisk
	}
}

func (q *Search) announceCut(s *Standing) {
	q.noteCut(s)
	for _, warning := range q.CutWarnings(s) {
		q.Log.Printf("WARNING: %s", warning)
	}
}

// noteCut says, in a standing whose head is a cut, what may be lost.
func (q *Search) noteCut(s *Standing) {
	if len(s.Head.Outside) > 0 {
		s.Basis, s.atRisk = findings.Ruled, new(head.AtRisk(q.evidence(s), s.Copies.Pool, s.Tree()))
	}
}

// CutWarnings is what anybody who takes a cut must be told.
func (q *Search) CutWarnings(s *Standing) (warnings []string) {
	ev := q.evidence(s)
	warnings = append(warnings, fmt.Sprintf("the log is cut at %s, and %s", CutName(s.Tree()), findings.DescribeRisk(head.AtRisk(ev, s.Copies.Pool, s.Tree()))))
	for _, t := range s.Head.LackedNotes() {
		warnings = append(warnings, "the cut gives up "+CutName(t)+", which a quorum of witnesses cosigned")
	}
	for _, c := range q.cuts(s) {
		switch {
		case s.Head.Tree.Contains(c.Size, c.Root):
		case c.Marked:
			warnings = append(warnings, "another cut, at "+CutName(c.Tree)+", keeps every saved update unless two mirrors have failed, and this one may not")
		default:
			warnings = append(warnings, "another cut, at "+CutName(c.Tree)+", keeps entries that this one gives up")
		}
	}
	for _, u := range s.Copies.Unread() {
		warnings = append(warnings, fmt.Sprintf("%s was not read (%s), and may hold what the cut gives up", u.Name, u.Reason))
	}
	if unasked := q.unaskedReplicas(); len(unasked) > 0 {
		warnings = append(warnings, "these replicas are not among the sources, and may hold what the cut gives up: "+findings.FirstFew(unasked))
	}
	return warnings
}

// unaskedReplicas lists the replicas that were not given as sources. Nothing asks them
// unbidden: the intruder may run them, and one that hangs or serves junk would hold up every run.
func (q *Search) unaskedReplicas() []string {
	return slices.DeleteFunc(slices.Clone(q.Chain.Current().Config.Replicas), func(url string) bool { return slices.Contains(q.Sources.Locations, url) })
}

// offerCuts adds the last resort to a refusal.
func (q *Search) offerCuts(r *findings.Refusal, s *Standing) {
	ev := q.evidence(s)
	if r.Cuts = q.cuts(s); len(r.Cuts) == 0 {
		return
	}
	var trees []checkpoint.Tree
	var all []string
	for _, c := range r.Cuts {
		name := CutName(c.Tree)
		if c.Marked {
			name += " (marked: it keeps every saved update, unless two mirrors have lied or lost their disks)"
		}
		if lost := endingInHoles(r.Cuts, s.Copies.Pool.Prove(c.Size, c.Root, stitch.Exhaustive), s.Copies.Pool); len(lost) > 0 {
			name += fmt.Sprintf(" (it also loses earlier entries, which the cut at %d keeps)", lost[len(lost)-1].Size)
		}
		trees, all = append(trees, c.Tree), append(all, name)
	}
	r.AtRisk = new(head.AtRisk(ev, s.Copies.Pool, trees...))
	r.WayOn += fmt.Sprintf("Only if all that fails, the trustees may cut the log: run again with --cut-at SIZE:ROOT, which each of them types too. "+
		"No cut is safe: %s. The sources hold these: %s.", findings.DescribeRisk(*r.AtRisk), strings.Join(all, ", "))
}

// endingInHoles returns those of the cuts that end among entries which a tree, which may be nil, lacks.
func endingInHoles(cuts []head.Cut, tree *stitch.Tree, pool *stitch.Pool) []head.Cut {
	return slices.DeleteFunc(slices.Clone(cuts), func(c head.Cut) bool {
		shorter := pool.Prove(c.Size, c.Root, stitch.Exhaustive)
		return shorter == nil || tree == nil || !head.EndsInHole(shorter, tree)
	})
}

// RefuseUncut returns the refusal of a head that gives up branches for some other reason than its own answers.
func (s *Standing) RefuseUncut(cause findings.Cause, reason, wayOn string) *findings.Refusal {
	return &findings.Refusal{
		Cause: cause, Reason: reason, Cuts: []head.Cut{{Tree: s.Tree()}},
		WayOn: fmt.Sprintf("%s To go on, the trustees give that up in public: run again with --cut-at %s, which each of them types too.", wayOn, CutName(s.Tree())),
	}
}

// EndsInHoles names the copies and answers that end among missing entries, past all that is shown to be saved.
//
// A mirror that alone has a long round can prove its root, and withhold the hashes around the end of the saved
// log. The saved entries there cannot be proven under that root, though other mirrors hold them. To give up
// the hole would lose them, so it takes a cut: at the head, or at the shorter history.
func (s *Standing) EndsInHoles(chain *trust.Chain, missing []stitch.Span) (names []string) {
	saved := s.SavedPrefix(chain)
	note := func(name string, size uint64) {
		if size > saved && slices.ContainsFunc(missing, func(m stitch.Span) bool { return m.First < size && size < m.End }) {
			names = append(names, fmt.Sprintf("%s (%d entries)", name, size))
		}
	}
	for _, src := range s.Copies.Opened {
		note(src.Name(), src.Size())
	}
	for _, m := range chain.Current().Config.Mirrors.Members {
		note("the answer of "+m.Name, s.Heard.Last[m.Name].Size)
	}
	for _, e := range chain.Epochs() {
		for _, c := range cosignedIn(e, s.Copies.Notes...) {
			note("a cosigned note", c.Note.Size)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
