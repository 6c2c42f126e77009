package disputes

import (
	"slices"

	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/leads"
)

// AddQuestions has the holder of each statement that is held back asked, though no lead may point at it.
func (all Statements) AddQuestions(found *leads.Leads) {
	for _, st := range all.With(Held) {
		if slices.ContainsFunc(found.Ask, func(q *leads.Question) bool { return q.Holder == *st.Holder }) {
			continue
		}
		q := &leads.Question{Holder: *st.Holder, Name: st.Name, Entries: []uint64{st.first()}, Suspect: st.suspect}
		for _, signer := range st.Signers {
			q.Keys = append(q.Keys, signer.Key)
		}
		found.Ask = append(found.Ask, q)
	}
}

// CautionIfFallen tells of the changes that a taken statement confirms, and that fall all the same in the case after it.
func (all Statements) CautionIfFallen(after explain.Case) {
	for _, st := range all.With(Taken) {
		verdictAt := after.VerdictFinder()
		fallen := slices.DeleteFunc(slices.Clone(st.Confirmed), func(index uint64) bool { return verdictAt(index) == nil })
		if len(fallen) > 0 {
			st.caution("what it confirms still falls (%s): give the file again if this step ruled the key stolen, or else see cadastre explain", explain.Entries(fallen))
		}
	}
}
