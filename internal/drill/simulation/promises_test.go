package simulation

import "slices"

// What a schedule can break.
const (
	dropped = "a saved round was dropped"
	unsaved = "something provably unsaved was applied"
	shrunk  = "a quarantine shrank"
	ahead   = "a mirror went beyond its proof"
	stopped = "recovery was stopped"
)

// statements returns all that a witness is shown to have signed.
func (f *fence) statements(witness int) (all []*history) {
	if f.witnesses[witness] != nil {
		all = append(slices.Clip(f.retained[witness]), f.witnesses[witness])
	}
	for _, n := range f.notes {
		if witness >= honestWitnesses || n.witnessed[witness] {
			all = append(all, n.history)
		}
	}
	return all
}

// vouched reports whether a quorum is shown to have signed h or a held extension of it.
func (f *fence) vouched(h *history) bool {
	shows := map[*history]bool{}
	for _, t := range f.signed {
		shows[t] = t.contains(h) && f.held(t)
	}
	n := 0
	for i := range witnesses {
		if slices.ContainsFunc(f.statements(i), func(t *history) bool { return shows[t] }) {
			n++
		}
	}
	return n >= quorum
}

// excluding counts the answers that can be shown not to extend h.
func (f *fence) excluding(answers []*history, h *history) (n int) {
	excludes := map[*history]bool{}
	for _, t := range f.signed {
		excludes[t] = !t.contains(h) && (t.tree.Size <= h.tree.Size || f.held(t))
	}
	for _, a := range answers {
		if excludes[a] {
			n++
		}
	}
	return n
}

// honestWitnessSaw reports whether any cosigned h or an extension of it.
func (w *world) honestWitnessSaw(h *history) bool {
	return slices.ContainsFunc(w.cosigned[:], func(own []*history) bool { return own[len(own)-1].contains(h) })
}

// checkHead holds a head to the promises. named is what its ruling gives up, if it has one.
func (f *fence) checkHead(head *history, named []*history) {
	f.require(head.contains(f.floor), dropped, "the head %v lacks the last epoch's, %v", head, f.floor)
	for _, h := range f.signed {
		if !h.isSaved() || head.contains(h) {
			continue
		}
		f.require(slices.ContainsFunc(named, func(b *history) bool { return b.contains(h) }), dropped, "the head %v lacks %v, and no ruling names it", head, h)
	}
	if !f.floor.contains(head) {
		f.require(f.excluding(f.witnesses[:], head) < quorum, unsaved, "a quorum of answers excludes the head %v", head)
	}
}

// checkUnruled holds a recovery's head, if no ruling chose it, to more.
func (f *fence) checkUnruled(head *history) {
	remember := slices.ContainsFunc(f.mirrors[:], func(h *history) bool { return h != nil && h.tree != f.floor.tree })
	if remember && f.excluding(f.mirrors[:], head) == mirrors && !f.floor.contains(head) {
		f.require(f.vouched(head), unsaved, "every mirror excludes the head %v", head)
	}
	shown := *f // without what witnesses retain, which no record shows
	shown.retained = [witnesses][]*history{}
	for _, h := range f.signed {
		f.require(head.contains(h) || !h.contains(f.floor) || !shown.vouched(h), dropped, "the head %v lacks %v, which is held and has a quorum's word", head, h)
	}
}
