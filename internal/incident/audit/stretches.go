package audit

import (
	"context"
	"errors"
	"slices"

	"meridian.example/cadastre/internal/incident/coldstart"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A check that starts at one base may read later chunks without their signatures, on the word of later bases. Its progress then
// rests on those too. The folder of that progress lists them, and is given up as soon as one of them stops counting.

// stretchesAfter returns those that a replay from a base may use, or nil. A sitting vouches for signatures, and so checks them all. Workers read whole chunks.
func (a *Auditor) stretchesAfter(ctx context.Context, base *trust.SignedBase, head coldstart.Head, ruling rules.Ruling) *coldstart.Stretches {
	if base == nil || a.Purpose == ForSitting || a.Pool != nil || a.Scan {
		return nil
	}
	return a.Bases.StretchesAfter(ctx, base.Size, head, ruling)
}

// believedIn returns the bases that a folder lists.
func believedIn(folder string) (believed []trust.SignedBase, _ error) {
	err := workdir.ReadJSON(folder, workdir.StretchesFile, &believed)
	return believed, err
}

// forgetDisowned drops all progress that rests on a stretch which does not count under a ruling.
func (a *Auditor) forgetDisowned(ruling rules.Ruling) (err error) {
	vouched := a.Bases.Word().Vouched(ruling)
	isDisowned := func(b trust.SignedBase) bool {
		return a.Purpose == ForSitting || !slices.ContainsFunc(vouched, func(v trust.SignedBase) bool { return v.BaseID == b.BaseID })
	}
	if a.From != nil && slices.ContainsFunc(a.From.Findings.Stretches, isDisowned) {
		a.From = nil
	}
	for _, folder := range saved.Folders(a.Dir) {
		if believed, unread := believedIn(folder); unread != nil || slices.ContainsFunc(believed, isDisowned) {
			err = errors.Join(err, saved.Discard(folder))
		}
	}
	return err
}

// believedBefore returns the bases on whose stretches the progress on a base rests.
func (a *Auditor) believedBefore(base *trust.SignedBase) ([]trust.SignedBase, error) {
	if base == nil {
		return nil, nil
	}
	believed, err := believedIn(saved.Folder(a.Dir, base))
	if a.heldOn(base) != nil {
		believed = append(believed, a.From.Findings.Stretches...)
	}
	return believed, err
}

// noteBelieved comes before anything is saved in a folder.
func (r *Result) noteBelieved(folder string) error {
	if len(r.Findings.Stretches) == 0 {
		return nil
	}
	listed, err := believedIn(folder)
	if err != nil {
		return err
	}
	return workdir.WriteJSON(folder, workdir.StretchesFile, eachOnce(listed, r.Findings.Stretches), 0o644)
}

// eachOnce joins lists of bases, in order of size.
func eachOnce(lists ...[]trust.SignedBase) []trust.SignedBase {
	all := slices.Concat(lists...)
	slices.SortStableFunc(all, func(a, b trust.SignedBase) int { return a.Compare(b.BaseID) })
	return slices.CompactFunc(all, func(a, b trust.SignedBase) bool { return a.BaseID == b.BaseID })
}
