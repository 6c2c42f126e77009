package disputes

import (
	"slices"

	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/leads"
)

// AddQuestions has the holder of each statement that is held back asked about it, though no lead may point at the holder.
func (all Statements) AddQuestions(found *leads.Leads) {
	for _, st := range all.With(Held) {
		i := slices.IndexFunc(found.Ask, func(q *leads.Question) bool { return q.Holder == *st.Holder })
		if i < 0 {
			q := &leads.Question{Holder: *st.Holder, Name: st.Name, Entries: []uint64{st.first()}, Keys: st.keysInQuestion, Suspect: st.suspect, OnlyHeld: true}
			i, found.Ask = len(found.Ask), append(found.Ask, q)
		}
		file := leads.HeldFile{File: st.File, Faulted: st.opposed || slices.ContainsFunc(st.Reasons, isFault), Remarks: st.remarks()}
		found.Ask[i].Held = append(found.Ask[i].Held, file)
	}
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
