package publishing

import (
	"context"
	"errors"
	"slices"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/node/mirror/basekeep"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/trust"
)

// Needs are the vouched bases that too few mirrors have whole.
type Needs struct {
	// Vouches are all the good ones that the mirrors have.
	Vouches []*trust.Vouch
	// Wanted are in order of size.
	Wanted []trust.BaseID
}

// Needs asks the mirrors what they want.
func (m Mirrors) Needs(ctx context.Context) (n Needs, err error) {
	if n.Vouches, err = m.Vouches(ctx); err != nil {
		return n, err
	}
	vouched := basekeep.Vouched(m.Chain, n.Vouches)
	if len(vouched) == 0 {
		return n, nil
	}
	supplies, err := m.Supplies(ctx, vouched)
	if err == nil {
		n.Wanted = slices.DeleteFunc(vouched, func(id trust.BaseID) bool { return !supplies[id].Wanted })
	}
	return n, err
}

// Meet uploads each wanted base that one of the folders has whole, the newest first. It returns those that arrived, and those still wanted.
func (m Mirrors) Meet(ctx context.Context, n Needs, log *progress.Log, folders ...basestore.Folder) (sent, left []trust.BaseID, failures error) {
	for _, id := range slices.Backward(n.Wanted) {
		from, b := holderOf(folders, id)
		if b == nil {
			left = append(left, id)
			continue
		}
		log.Printf("sending the base at entry %d to the mirrors: %d pieces", id.Size, len(b.Pieces))
		// A mirror takes no piece until it has a quorum's signatures itself, and it may have been down for one.
		err := m.Send(ctx, slices.DeleteFunc(slices.Clone(n.Vouches), func(v *trust.Vouch) bool { return v.Base != id }))
		if err == nil {
			err = m.upload(ctx, from, b)
		}
		if err != nil {
			left, failures = append(left, id), errors.Join(failures, err)
		} else {
			sent = append(sent, id)
		}
	}
	return sent, left, failures
}

// holderOf returns the first folder that has all of a base.
func holderOf(folders []basestore.Folder, id trust.BaseID) (basestore.Folder, *bases.Base) {
	for _, f := range folders {
		if b, err := f.Base(id); err == nil && len(f.Lacks(b)) == 0 {
			return f, b
		}
	}
	return "", nil
}
