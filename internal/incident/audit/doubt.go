package audit

import (
	"slices"

	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// MayRestOnFalseSeal reports whether a change with this fault had the authority of its parties, and
// failed only for want of something that a false seal before it may have shown. It returns the
// first such seal, or 0 if the seals there were not checked. chain is what Chain returns.
func (f *Findings) MayRestOnFalseSeal(chain *trust.Chain, index uint64, fault rules.Fault) (seal uint64, may bool) {
	if !lacksState(fault) {
		return 0, false
	}
	// A recovery puts the legitimate state back, so only the seals since then count.
	since, recoveredLater := uint64(0), false
	if chain != nil {
		for _, r := range chain.Records(1) {
			if r.Kind == trust.Recovery && r.Head.Size <= index {
				since = r.Head.Size
			} else if r.Kind == trust.Recovery {
				recoveredLater = true
			}
		}
	}
	if seal := f.FirstFalseSeal(since); seal != 0 && seal < index {
		return seal, true
	}
	// An intruder can choose where the check stops, so a true last seal says nothing of those after that.
	isLeft := slices.ContainsFunc(f.Seals.Left, func(s rules.Stretch) bool { return s.Contains(index) })
	if isLeft || f.SealsTooLargeAt(index) || f.Seals.Stopped != "" && index > f.Seals.Checked.Size {
		return 0, true
	}
	return 0, (f.WrongSeal || f.LastSealSkipped) && !recoveredLater && index > f.Seals.Checked.Size
}

// SealsTooLargeAt reports whether the seals just before index were left unchecked for want of memory.
func (f *Findings) SealsTooLargeAt(index uint64) bool {
	return f.Seals.Stopped == SealsTooLarge && index > f.Seals.Checked.Size ||
		slices.ContainsFunc(f.Seals.TooCostly, func(s rules.Stretch) bool { return s.Contains(index) })
}

// lacksState reports whether a fault is the want of something that a seal can show.
func lacksState(fault rules.Fault) bool {
	return fault == rules.NotHeld || fault == rules.NoRecord || fault == rules.NoContact
}
