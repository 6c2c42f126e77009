package exporter

import (
	"testing"

	"meridian.example/cadastre/entry"
)

// This is why no lookup can find a claimed holder by a key that the custodian gave it: see journal/bugs/organisation-key-proven-absent.md.
func TestTheStateDoesNotShowWhoWroteAClaimedHoldersKey(t *testing.T) {
	id := entry.ImportedHolder("B")
	stateAfter := func(byMember bool) entry.Hash {
		r := newCustodial(t, transitRows)
		op := &entry.SetFields{Holder: id, Fields: entry.Fields{}.With("organisation", "ORG-BANK")}
		written := &entry.Change{Context: r.txn.Meta().Context, Stamp: entry.Stamp{Seen: r.archive.Log.Size()}, Op: op}
		writeIf := func(writes bool, signers ...string) {
			if writes {
				r.log(written, signers, signers...)
			} else {
				r.seal(entry.Seal(r.txn.Root())) // which keeps the indexes alike
			}
		}
		writeIf(!byMember, "custodian", "registrar")
		r.claim(id)
		writeIf(byMember, "alice")
		r.do(&entry.SetFields{Holder: id, Fields: entry.Fields{}.With("descr", "Later")}, "alice")
		return r.txn.Root()
	}
	if stateAfter(true) != stateAfter(false) {
		t.Error("the states differ, so a lookup could tell the custodian's word from the member's")
	}
}
