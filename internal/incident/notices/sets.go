package notices

import (
	"slices"

	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/notice"
)

// proveSets adds to f those of its holder's paged sets that n bears out, and proofs of the sets that it speaks of, within so many bytes.
func (r *Recovery) proveSets(f *notice.File, n *notice.Notice, listed []string, paged []inforce.PagedSet, room int) {
	prove := func(name string) bool {
		if slices.ContainsFunc(f.Sets.Proven, func(l notice.SetLookup) bool { return l.Name == name }) {
			return true
		}
		lookup := notice.SetLookup{Name: name}
		if answer, err := r.state.Lookup(lookup.Query()); room < 0 || err != nil || !r.state.Meta().HasSets() || answer.Next != nil {
			return false
		}
		lookup.Proof = r.state.AppendProof(nil, lookup.Query())
		f.Sets.Proven, room = append(f.Sets.Proven, lookup), room-len(lookup.Proof)
		return true
	}
	for _, set := range paged {
		if len(set.Lacks) > 0 && (!n.BearsOut(set) || !prove(set.Name)) {
			set.Lacks = nil
		}
		if n.BearsOut(set) {
			f.Sets.Paged = append(f.Sets.Paged, set)
		}
	}
	for _, name := range listed {
		prove(name)
	}
}
