package findings

import (
	"fmt"
	"io"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// countWithFormerCustodian finds the holders that an appointment passed over for a claim that has fallen.
func (f *Findings) countWithFormerCustodian(s *state.State) {
	custodians := rules.Custodians(s)
	if len(custodians) < 2 {
		return
	}
	found := map[entry.HolderID]bool{}
	for c := range f.Every(func(*Change) bool { return true }) {
		for _, id := range c.Parties {
			h, _ := s.Holder(id)
			isContact := func(key sig.PublicKey) bool { return s.Contact(id, key).Live }
			if slices.ContainsFunc(custodians[1:], isContact) && rules.InCustody(s, id, h, custodians) {
				found[id] = true
			}
		}
	}
	f.WithFormerCustodian = len(found)
}

// WriteCustody writes a line if some holders need the custodian's appointment again.
func (f *Findings) WriteCustody(w io.Writer) {
	if f.WithFormerCustodian > 0 {
		fmt.Fprintf(w, "Custody:     %d holder(s) are left with a former custodian's key: after a recovery, run cadastre custodian bind\n", f.WithFormerCustodian)
	}
}
