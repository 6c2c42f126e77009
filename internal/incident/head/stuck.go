package head

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// Stuck means that the sources hold no history that the rule allows as the head.
type Stuck struct {
	Quorum int
	// Missing, if set, is a tree that the sources do not hold, and that may be the head.
	// Otherwise the witnesses are scattered over several.
	Missing *checkpoint.Tree
	// Mirrors names those that escrowed Missing, in an epoch of the new kind. One of them is honest, and has it.
	Mirrors []string
	// Held is the size of the newest cosigned history before Missing that the sources do hold.
	Held uint64
	// Most is the most answers that any one history in the sources contains.
	Most int
	// Excluded says that a history does contain a quorum's answers, but that the answers prove its end unsaved.
	Excluded bool
	// LacksEntries says that somebody reported a tree that the sources do not hold.
	LacksEntries bool

	lacksFloor bool
}

func (e *Stuck) Error() string {
	switch {
	case e.lacksFloor:
		return "no source holds even the trustees' latest record and the hashes before it"
	case e.Missing != nil:
		return fmt.Sprintf("witnesses signed a history of %d entries, with root %s, that the sources do not hold: some or all of %s are in no source",
			e.Missing.Size, e.Missing.Root, stitch.Span{First: e.Held, End: e.Missing.Size})
	case e.Excluded:
		return "the only history that contains a quorum of the witnesses' answers ends in entries that provably were never saved"
	case e.Most >= e.Quorum:
		return "the histories that contain a quorum of the witnesses' answers all lack a note that a quorum cosigned, or the mirrors' escrow"
	}
	return fmt.Sprintf("the witnesses are split: no one history in the sources contains more than %d of their answers, and it takes %d", e.Most, e.Quorum)
}

func (ev *Evidence) stuck(pool *stitch.Pool, effort stitch.Effort) *Stuck {
	e := &Stuck{Quorum: ev.Quorum}
	floor := ev.prove(pool, ev.Floor, effort)
	if floor == nil && effort == stitch.Exhaustive { // it may end inside a hole of a later history
		floor = ev.base(pool)
	}
	if floor == nil {
		e.Missing, e.LacksEntries, e.lacksFloor = &ev.Floor, true, true
		return e
	}
	e.Most = len(ev.place(floor).Within)
	reported := ev.place(floor).Outside
	var lacking []Branch
	for _, b := range reported {
		if tree := pool.Prove(b.Size, b.Root, effort); tree != nil && ev.placesNotes(tree) {
			e.Most = max(e.Most, len(ev.place(tree).Within))
		} else {
			lacking = append(lacking, b)
		}
	}
	e.LacksEntries = len(lacking) > 0
	if e.Missing = ev.missing(lacking, e.Most); e.Missing == nil {
		return e
	}
	if escrowed := ev.escrowOf(*e.Missing); ev.Escrow && escrowed != nil {
		e.Mirrors = escrowed.Mirrors
	}
	e.Held = min(floor.Size(), e.Missing.Size)
	for _, b := range reported {
		if b.Cosigned && b.Size < e.Missing.Size && !slices.ContainsFunc(lacking, func(other Branch) bool { return other.Tree == b.Tree }) {
			e.Held = max(e.Held, b.Size)
		}
	}
	return e
}

// placesNotes reports whether the sources have the hashes that show which shorter notes a tree contains.
func (ev *Evidence) placesNotes(tree *stitch.Tree) bool {
	return !slices.ContainsFunc(ev.Cosigned, func(c Cosigned) bool {
		_, known := tree.RootAt(c.Note.Size)
		return c.Note.Size < tree.Size() && !known
	})
}

// missing picks, among the trees that the sources lack, the first that could settle the head, or nil.
// within is the most answers that the trees which they hold account for.
func (ev *Evidence) missing(lacking []Branch, within int) *checkpoint.Tree {
	candidates := ev.candidates()
	for _, b := range lacking {
		answers := 0
		for _, a := range ev.Witnesses {
			if a.Tree == b.Tree {
				answers++
			}
		}
		// Escrowed trees lie on one chain, so the shorter ones' answers count for a longer one.
		couldSettle := ev.Escrow || b.Cosigned || answers > 0 && within+answers >= ev.Quorum
		if couldSettle && slices.Contains(candidates, b.Tree) {
			return &b.Tree
		}
	}
	return nil
}
