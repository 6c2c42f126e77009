package simulation

import (
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// What a schedule can break.
const (
	dropped     = "a saved round was dropped"
	unwitnessed = "something unwitnessed was kept"
	forked      = "two rounds that a quorum signed conflict"
	shrunk      = "a quarantine shrank"
	ahead       = "a mirror went beyond its proof"
	stranded    = "a cosigner was stranded"
	uncopied    = "a voted round has no copy"
	stopped     = "recovery was stopped"
)

// checkRounds holds every epoch to the promises, the closed ones too.
func (w *world) checkRounds() {
	for _, e := range w.epochs {
		longest := e.longest((*round).isVoted)
		for _, r := range e.rounds {
			w.require(!r.isVoted() || longest.contains(r.history), forked, "in epoch %d, %v and %v", e.Number, r, longest)
			if e.head != nil && w.isSaved(r) && r.tree.Size > e.atRisk {
				w.require(e.head.contains(r.history), dropped, "epoch %d ended at %v, which lacks %v", e.Number, e.head, r)
			}
		}
	}
}

func (w *world) checkMirrorMayCosign(m *cosigner, r *round) {
	if r.epoch.Escrows() {
		w.require(r.isVoted(), ahead, "%v cosigns %v, which no quorum voted for", m, r)
		return
	}
	witnessed := r.epoch.longest((*round).isWitnessed)
	w.require(r.tree == m.gate.Last || witnessed.holds(m.gate.Last), ahead, "%v went on from size %d, which no quorum witnessed", m, m.gate.Last.Size)
}

// checkHead holds the head of any record to the promises, but for what checkRounds demands.
func (f *fence) checkHead(kept *history) {
	f.require(kept.contains(f.floor), dropped, "the head %v lacks the last epoch's, %v", kept, f.floor)
	if kept == f.floor {
		return
	}
	if r := f.find(kept.tree); f.Escrows() {
		f.require(r.isVoted(), unwitnessed, "no quorum signed the head %v", kept)
		if !r.isSaved() {
			f.reached["unsaved heads"]++
		}
		return
	}
	f.require(f.excluding(trust.Witness, kept) < f.quorum(), unwitnessed, "a quorum of answers excludes the head %v", kept)
}

// checkUncut holds a recovery's head, if no cut chose it, to more.
func (f *fence) checkUncut(found *head.Head) {
	kept := f.historyOf(treeOf(found))
	for _, r := range f.rounds {
		f.require(f.Escrows() || kept.contains(r.history) || !f.vouched(r.history), dropped, "the head %v lacks %v, which is held and has a quorum's word", kept, r)
	}
	f.checkMirrorsAllow(kept)
}

// checkProven demands of every head that is found, for any purpose, that it own up to a tail that only liars saw.
func (f *fence) checkProven(found *head.Head) {
	if found != nil && found.Unproven == 0 && !f.Escrows() {
		kept := f.historyOf(treeOf(found))
		f.require(f.honestWitnessSaw(kept), unwitnessed, "only liars saw the head %v, which passes for proven", kept)
	}
}

func (f *fence) honestWitnessSaw(h *history) bool {
	return h == f.floor || slices.ContainsFunc(f.rounds, func(r *round) bool { return r.contains(h) && len(r.cosigned) > len(f.lyingWitnesses) })
}

func (f *fence) checkMirrorsAllow(kept *history) {
	if kept == f.floor || f.Escrows() {
		return
	}
	mirrorsRemember := slices.ContainsFunc(f.answers, func(a trust.Answer) bool {
		_, role := f.Cosigner(a.Cosigner)
		return role == trust.Mirror && a.Tree != f.floor.tree
	})
	if mirrorsRemember && f.excluding(trust.Mirror, kept) == len(f.Config.Mirrors.Members) {
		f.require(f.vouched(kept), unwitnessed, "every mirror excludes the head %v", kept)
	}
}

// checkCut demands that a cut lose a saved round only if it is not marked, and only where the trustees are told.
func (f *fence) checkCut(cut head.Cut, risk stitch.Span) {
	kept := f.historyOf(cut.Tree)
	f.checkHead(kept)
	f.checkMirrorsAllow(kept)
	for _, r := range f.rounds {
		if !f.isSaved(r) || kept.contains(r.history) {
			continue
		}
		f.require(!cut.Marked, dropped, "the marked cut %v lacks %v", kept, r)
		f.require(risk.First <= uint64(kept.shared(r.history)) && r.tree.Size <= risk.End, dropped, "the cut %v lacks %v, and only %v are said to be at risk", kept, r, risk)
		f.reached["cuts that would lose"]++
	}
}

// checkOffer demands that the trustees can keep any saved round, and that the first cut is no liars' invention.
func (f *fence) checkOffer(cuts []head.Cut) {
	for _, r := range f.rounds {
		keeps := func(c head.Cut) bool { return f.historyOf(c.Tree).contains(r.history) }
		f.require(!f.isSaved(r) || slices.ContainsFunc(cuts, keeps), dropped, "%v was saved, and no cut keeps it", r)
	}
	first := f.historyOf(cuts[0].Tree)
	f.require(f.honestWitnessSaw(first), unwitnessed, "only liars saw %v, which is offered", first)
}

// vouched reports whether a quorum is shown to have signed h, or a held extension of it.
func (f *fence) vouched(h *history) bool {
	shows := func(other *history) bool { return other.contains(h) && f.held(other) }
	if slices.ContainsFunc(f.notes, func(note *checkpoint.Signed) bool {
		r := f.find(note.Tree)
		return r != nil && r.isWitnessed() && shows(r.history)
	}) {
		return true
	}
	return f.count(trust.Witness, shows) >= f.quorum()
}

// excluding counts the answers that can be shown not to extend h.
func (f *fence) excluding(role trust.Role, h *history) int {
	return f.count(role, func(answer *history) bool {
		return !answer.contains(h) && (answer.tree.Size <= h.tree.Size || f.held(answer))
	})
}

func (f *fence) count(role trust.Role, passes func(answer *history) bool) (n int) {
	for _, a := range f.answers {
		if _, its := f.Cosigner(a.Cosigner); its == role && passes(f.historyOf(a.Tree)) {
			n++
		}
	}
	return n
}
