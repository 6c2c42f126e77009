package explain

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// A void covers every later entry with its ID, and the ID does not cover the signatures. So anyone can log a failing
// copy before the one that its parties signed. Below, before and after are the findings without and with some new voids.

// SpareCopies takes back each of those voids that would also take a later copy which other keys signed, if its own entry
// falls whatever a ruling says. It returns how many it took back. CheckVoids has the last word, on the next audit.
func SpareCopies(draft *ruling.Draft, voids []rules.Void, before, after Case) int {
	spared := map[uint64]bool{}
	for first, later := range copiesTaken(voids, after) {
		signers := after.Skipped(first).Signers
		isOther := func(key sig.PublicKey) bool { return !slices.Contains(signers, key) }
		signedOtherwise := func(index uint64) bool { return slices.ContainsFunc(after.Skipped(index).Signers, isOther) }
		spared[first] = before.FallsByProof(first) && slices.ContainsFunc(later, signedOtherwise)
	}
	named := len(draft.Void)
	draft.Void = slices.DeleteFunc(draft.Void, func(void ruling.DraftVoid) bool { return spared[*void.Index] })
	return named - len(draft.Void)
}

// CheckVoids holds the voids that were asked for to the replay: each must fall, and must take no copy that stood.
func CheckVoids(voids []rules.Void, before, after Case) error {
	for _, void := range voids {
		if v := after.VerdictFinder()(void.Index); v == nil || v.Partly() {
			return fmt.Errorf("entry %d would still stand, so the ruling is unchanged: run the audit again, and then this", void.Index)
		}
	}
	copies := copiesTaken(voids, after)
	for _, void := range voids {
		for _, index := range copies[void.Index] {
			if old := before.VerdictFinder()(index); index < before.Head.Size && (old == nil || old.Partly()) {
				return fmt.Errorf("a void of entry %d also undoes entry %d, which is the same change, and stands. So the ruling is unchanged: void both, or neither", void.Index, index)
			}
		}
	}
	return nil
}

// copiesTaken returns, for each of some voids that has any, the later entries with its ID that are voided, and are not among them.
func copiesTaken(voids []rules.Void, after Case) map[uint64][]uint64 {
	if len(voids) == 0 {
		return nil
	}
	isNamed := map[uint64]bool{}
	for _, void := range voids {
		isNamed[void.Index] = true
	}
	named, copies := map[entry.ID][]uint64{}, map[uint64][]uint64{}
	for v := range after.All() {
		if isNamed[v.Index] {
			named[v.ID] = append(named[v.ID], v.Index)
		} else if v.Class == verdict.Voided {
			for _, first := range named[v.ID] {
				copies[first] = append(copies[first], v.Index)
			}
		}
	}
	return copies
}

// FallsByProof reports whether all of a change falls for a reason that no ruling gave. If a ruling
// takes that reason away, the audit lists the change as revived, and a recovery waits for a decision.
func (c Case) FallsByProof(index uint64) bool {
	change := c.Skipped(index)
	if change == nil || len(change.Skipped) > 0 {
		return false
	}
	if change.Earlier || change.Class != verdict.Dependent {
		return change.Earlier || change.Class.IsUnexplained() || change.Forged != rules.None
	}
	return !slices.ContainsFunc(change.Causes, func(cause uint64) bool { return !c.FallsByProof(cause) })
}
