package client

import (
	"errors"
	"fmt"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/verdict"
)

// A SetAsideError comes with the receipt of a change that was once
// saved, and that a recovery then undid, wholly or in part. The verdict has been
// checked against the quarantine root that the trustees signed.
type SetAsideError struct{ Verdict verdict.Verdict }

func (e *SetAsideError) Error() string { return history.SetAsideReason(&e.Verdict) }

// setAside returns a recovery's verdict on the entry that r places in h, or nil
// if the entry is proven to stand. Being in the log is not enough for that.
func (h *Head) setAside(r api.Result) (*verdict.Verdict, error) {
	recovery := history.LatestRecovery(h.chain, h.Number.Epoch)
	switch {
	case recovery == nil || r.Index >= recovery.Head.Size:
		return nil, nil
	case r.Quarantine == nil:
		return nil, errors.New("it does not show what the recovery made of the entry")
	}
	v, err := r.Quarantine.Find(recovery.QuarantineRoot, r.Index)
	if err != nil {
		return nil, fmt.Errorf("entry %d: %w", r.Index, err)
	}
	return v, nil
}
