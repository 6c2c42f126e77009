package gate

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

const (
	// MaxHoldList is the most bytes in the body of a HoldList.
	MaxHoldList = 256 << 10
	// MaxHoldMessage is the most bytes in a request or a reply that carries one.
	MaxHoldMessage = MaxHoldList*4/3 + 1024
)

// An Edition orders the lists of holds. Numbers start at 1 in each epoch, and the zero Edition is that of no list.
type Edition struct {
	Epoch  uint64 `json:"epoch"`
	Number uint64 `json:"number"`
}

// Less reports whether e is earlier than other.
func (e Edition) Less(other Edition) bool {
	return cmp.Or(cmp.Compare(e.Epoch, other.Epoch), cmp.Compare(e.Number, other.Number)) < 0
}

// A HoldList is the operators' pause and holds, which a leader leaves with the witnesses so that
// they outlast the replicas' disks. A witness keeps the latest edition, and never reads its body.
type HoldList struct {
	Edition
	Body      []byte        `json:"body"`
	Signature sig.Signature `json:"signature"` // by the log key of the edition's epoch
}

// NewHoldList signs an edition in e.
func NewHoldList(e *trust.Epoch, number uint64, body []byte, logKey *sig.PrivateKey) *HoldList {
	l := &HoldList{Edition: Edition{e.Number, number}, Body: body}
	l.Signature = logKey.Sign(l.digest(e))
	return l
}

func (l *HoldList) digest(e *trust.Epoch) entry.Hash {
	return entry.Sum("cadastre holds v1\n", fmt.Appendf(nil, "%s\n%d\n%x\n", e.Origin, l.Number, sha256.Sum256(l.Body)))
}

// Check fails unless the log signed l since chain's last recovery.
func (l *HoldList) Check(chain *trust.Chain) error {
	e := chain.Epoch(l.Epoch)
	switch {
	case e == nil || e.Context != chain.Current().Context:
		return fmt.Errorf("the list of holds is of epoch %d, which is unknown or from before a recovery", l.Epoch)
	case len(l.Body) > MaxHoldList || l.Number > checkpoint.MaxSize || !sig.Verify(e.Config.LogKey, l.digest(e), l.Signature):
		return errors.New("the list of holds is over a limit, or not signed by the log")
	}
	return nil
}

// IsFormer reports whether the log signed l before chain's last recovery. The intruder may have, so it holds nothing back.
func (l *HoldList) IsFormer(chain *trust.Chain) bool {
	e := chain.Epoch(l.Epoch)
	return e != nil && e.Context != chain.Current().Context && l.Check(chain.UpTo(e.Number)) == nil
}

// A HoldsRequest asks a witness which list it keeps, and may first offer it one.
type HoldsRequest struct {
	Nonce trust.Hash `json:"nonce"`
	Offer *HoldList  `json:"offer,omitempty"`
	// Have is the edition that the sender knows. Only a later list is sent back.
	Have Edition `json:"have"`
	// Former asks instead for the list from before the last recovery, which a witness has until the next one replaces it.
	// Releases up to 0.18.0 answer as if it were not set.
	Former bool `json:"former,omitempty"`
}

// A HoldsReply is a witness's word, signed over the nonce, on the edition that it has on its disk.
type HoldsReply struct {
	Keeps     Edition       `json:"keeps"`
	List      *HoldList     `json:"list,omitempty"`
	Signature sig.Signature `json:"signature"`
	// Time is the witness's clock, in Unix seconds. It is not signed, and releases up to 0.18.0 leave it out.
	Time int64 `json:"time,omitempty"`
}

// Reply answers req for a witness that keeps a list, or nil.
func (req HoldsRequest) Reply(chain *trust.Chain, kept *HoldList, key *sig.PrivateKey) HoldsReply {
	var r HoldsReply
	if kept != nil {
		r.Keeps = kept.Edition
	}
	if req.Have.Less(r.Keeps) {
		r.List = kept
	}
	r.Signature = key.Sign(r.digest(chain, req.Nonce))
	return r
}

func (r HoldsReply) digest(chain *trust.Chain, nonce trust.Hash) entry.Hash {
	return entry.Sum("cadastre holds kept v1\n", fmt.Appendf(nil, "%s\n%s\n%d\n%d\n", chain.ID(), nonce, r.Keeps.Epoch, r.Keeps.Number))
}

// Verify checks a witness's reply to req. It returns the list that is later than req.Have, or nil.
// So a liar can hide a list or show an old one, and cannot make one up.
func (r HoldsReply) Verify(chain *trust.Chain, from trust.Cosigner, req HoldsRequest) (*HoldList, error) {
	switch {
	case !sig.Verify(from.Key, r.digest(chain, req.Nonce), r.Signature):
		return nil, errors.New("its reply is not signed by its key for this registry and this request")
	case req.Former && r.List != nil && r.List.IsFormer(chain):
		return r.List, nil
	case req.Former:
		return nil, nil
	case req.Offer != nil && r.Keeps.Less(req.Offer.Edition):
		return nil, errors.New("it did not store the list of holds")
	case !req.Have.Less(r.Keeps):
		return nil, nil
	case r.List == nil || r.List.Edition != r.Keeps:
		return nil, errors.New("it claims a list of holds that it does not show")
	}
	if err := r.List.Check(chain); err != nil {
		return nil, err
	}
	return r.List, nil
}
