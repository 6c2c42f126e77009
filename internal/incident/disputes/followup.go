package disputes

import (
	"slices"

	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/leads"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// AddQuestions has the holder of each statement that is held back asked about it, though no lead may point at the holder.
func (all Statements) AddQuestions(found *leads.Leads) {
	for _, st := range all.With(Held) {
		i := slices.IndexFunc(found.Ask, func(q *leads.Question) bool { return q.Holder == *st.Holder })
		if i < 0 {
			q := &leads.Question{Holder: *st.Holder, Name: st.Name, Entries: []uint64{st.first()}, Suspect: st.suspect}
			for _, signer := range st.Signers {
				q.Keys = append(q.Keys, signer.Key)
			}
			i, found.Ask = len(found.Ask), append(found.Ask, q)
		}
		file := leads.HeldFile{File: st.File, Faulted: st.opposed || slices.ContainsFunc(st.Reasons, isFault), Remarks: st.remarks()}
		found.Ask[i].Held = append(found.Ask[i].Held, file)
	}
}

// ExceptAccepted excepts what the accepted statements confirm from the thefts that the same step has added to a draft.
// The draft remembers what lies before a theft, since a step that dates it back may not be given them.
func (all Statements) ExceptAccepted(draft *ruling.Draft) {
	for _, st := range all {
		for key, indexes := range st.genuine {
			if theft := draft.TheftOf(key); theft != nil && theft.From != nil {
				theft.AddGenuine(indexes...)
			}
		}
	}
}

// A leftToThefts is a disowned change that needs no void, while all the holder's keys that signed it are stolen by then.
type leftToThefts struct {
	void rules.Void
	keys []sig.PublicKey
}

// NoteDisowned has a draft remember what the accepted statements left to its thefts, since a later step may not be given them.
func (all Statements) NoteDisowned(draft *ruling.Draft) {
	for _, st := range all {
		for _, left := range st.leftToThefts {
			for _, key := range left.keys {
				if theft := draft.TheftOf(key); st.isAccepted && theft != nil && theft.From != nil && *theft.From <= left.void.Index {
					theft.AddDisowned(left.void.Index)
				}
			}
		}
	}
}

// DisownedBeforeThefts returns a void for each change that a statement left to a theft which the trustees have since dated later.
func (all Statements) DisownedBeforeThefts(draft *ruling.Draft) (voids []rules.Void) {
	for _, st := range all {
		for _, left := range st.leftToThefts {
			if slices.ContainsFunc(left.keys, func(key sig.PublicKey) bool {
				theft := draft.TheftOf(key)
				return theft != nil && theft.From != nil && *theft.From > left.void.Index
			}) {
				voids = append(voids, left.void)
			}
		}
	}
	return voids
}

// CautionIfFallen tells of the changes that a taken statement confirms, and that fall all the same in the case after it.
func (all Statements) CautionIfFallen(after explain.Case) {
	for _, st := range all.With(Taken) {
		verdictAt := after.VerdictFinder()
		fallen := slices.DeleteFunc(slices.Clone(st.Confirmed), func(index uint64) bool { return verdictAt(index) == nil })
		if len(fallen) > 0 {
			st.caution("what it confirms still falls (%s): see cadastre explain", explain.Entries(fallen))
		}
	}
}
