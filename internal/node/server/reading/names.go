package reading

import (
	"errors"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// AskHolder is Ask for a query that names a holder, perhaps as the old database did.
func (r *Reading) AskHolder(q state.Query) *state.Answer {
	byHandle := r.Ask(q)
	byKey, isAbsent := byHandle.ByOrganisation()
	if !isAbsent {
		return byHandle
	}
	a := r.Ask(byKey)
	if a.Holder.KeepsKey(q.Handle) {
		return a
	}
	name := rules.FoldHandle(q.Handle)
	id := r.suggestHolder(name)
	if len(id) != len(q.Holder) {
		if a.Holder != nil && !a.Holder.AnswersTo(name, r.pool) {
			return byHandle
		}
		return a
	}
	q.Holder, q.Handle = entry.HolderID(id), ""
	if a = r.Ask(q); r.err == nil && (a.Holder == nil || !slices.Contains(a.Holder.OtherNames(r.pool), name)) {
		r.err = errors.New("it shows a holder that does not have the name which was asked for")
	}
	return a
}

// A nameIndex has the names that the state does not index. Each part is built when it is first needed at its checkpoint.
type nameIndex struct {
	findHolders, findSets sync.Once
	holders               map[string]entry.HolderID
	// sets has the full name for each imported one.
	sets map[string]string
}

// HolderByOtherName looks a name up among the [state.Holder.OtherNames] of s, the state at h.
func (h *Head) HolderByOtherName(s *state.State, name string) (entry.HolderID, bool) {
	h.otherNames.findHolders.Do(func() { h.otherNames.holders = s.HoldersByOtherName() })
	id, ok := h.otherNames.holders[rules.FoldHandle(name)]
	return id, ok
}

// suggestHolder returns the id of the holder that has a name which the state does not index, if
// there is one. A replica puts that in the proof, from which a verifier takes it. Its absence proves nothing.
func (r *Reading) suggestHolder(name string) (suggested []byte) {
	if r.saved != nil {
		suggested = r.saved.take(func(part []byte) bool { return len(part) == len(entry.HolderID{}) })
	} else if r.otherNames != nil {
		if id, ok := r.HolderByOtherName(r.state, name); ok {
			suggested = id[:]
		}
	}
	r.putPart(suggested)
	return suggested
}

// suggestSet is suggestHolder for the full name of the AS set that was imported under a name.
func (r *Reading) suggestSet(name string) (suggested []byte) {
	if index := r.otherNames; r.saved != nil {
		suggested = r.saved.take(func(part []byte) bool { return routes.ShortName(string(part)) == name })
	} else if index != nil {
		index.findSets.Do(func() {
			index.sets = map[string]string{}
			for full, short := range inforce.ShortNames(r.state) {
				index.sets[short] = full
			}
		})
		suggested = []byte(index.sets[name])
	}
	r.putPart(suggested)
	return suggested
}
