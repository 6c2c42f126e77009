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

// An Outcome is what the mirrors have after Publish.
type Outcome struct {
	// Vouches are all the good ones that are known.
	Vouches []*trust.Vouch
	// Uploaded are the bases that were sent, and Wanted the vouched ones that neither enough mirrors nor the folders have whole.
	Uploaded, Wanted []trust.BaseID
}

// Publish sends the good ones among some vouches, and then each vouched base that the mirrors
// want and one of the folders has, the newest first. The outcome is nil if the vouches did not arrive.
func (m Mirrors) Publish(ctx context.Context, vouches []*trust.Vouch, folders []basestore.Folder, log *progress.Log) (*Outcome, error) {
	theirs, err := m.Vouches(ctx)
	if err != nil {
		return nil, err
	}
	// Each mirror gets the others' too, since it takes no piece until it has a quorum's signatures itself.
	o := &Outcome{Vouches: basekeep.Keepable(m.Chain, slices.Concat(vouches, theirs))}
	if err := m.Send(ctx, o.Vouches); err != nil {
		return nil, err
	}
	// Two colleagues who publish at once must not each miss the signature that makes the quorum.
	theirs, _ = m.Vouches(ctx)
	o.Vouches = basekeep.Keepable(m.Chain, slices.Concat(o.Vouches, theirs))
	vouched := basekeep.Vouched(m.Chain, o.Vouches)
	supplies, err := m.Supplies(ctx, vouched)
	if err != nil {
		return o, err
	}
	for _, id := range slices.Backward(vouched) {
		if !supplies[id].Wanted {
			continue
		}
		from, b := holderOf(folders, id)
		if b == nil {
			o.Wanted = append(o.Wanted, id)
			continue
		}
		log.Printf("sending the base at %d to the mirrors: %d pieces", id.Size, len(b.Pieces))
		if failed := m.Upload(ctx, from, b); failed != nil {
			o.Wanted, err = append(o.Wanted, id), errors.Join(err, failed)
		} else {
			o.Uploaded = append(o.Uploaded, id)
		}
	}
	return o, err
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
