package custody

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A file's shape does not show that its holders are custodial, and its drafter may be anyone.
// So a signer checks them against proven lookups, which the file carries for those who are offline.

// Proven has the pool and a file's holders, each as a lookup proves it.
type Proven map[entry.HolderID]*state.Holder

// A holderProof is a saved lookup. A whole receipt is large, so only the first at each checkpoint has one.
type holderProof struct {
	Receipt    string `json:"receipt,omitempty"`
	StateProof []byte `json:"state_proof"`
}

func (f *File) queries() (queries []state.Query) {
	for _, id := range append([]entry.HolderID{entry.Pool}, f.Holders...) {
		queries = append(queries, state.Query{Kind: state.QueryHolder, Holder: id})
	}
	return queries
}

// LookUp asks the registry about the file's holders, and keeps the proofs in the file.
func (f *File) LookUp(ctx context.Context, c *client.Client) (Proven, error) {
	answers, err := c.LookupMany(ctx, f.queries())
	if err != nil {
		return nil, err
	}
	proven := Proven{}
	f.proofs = make([]holderProof, len(answers))
	var at checkpoint.Number
	for i, answer := range answers {
		saved := answer.Receipt()
		proven[answer.Query.Holder], f.proofs[i].StateProof = answer.Holder, saved.StateProof
		if answer.Head.Number != at {
			at, f.proofs[i].Receipt = answer.Head.Number, string(saved.Marshal())
		}
	}
	return proven, nil
}

// Enclosed returns the holders as the file's own proofs show them, no earlier than its stamp.
func (f *File) Enclosed(chain *trust.Chain) (_ Proven, err error) {
	queries, proven := f.queries(), Proven{}
	if len(f.proofs) != len(queries) {
		return nil, errors.New("the file lacks the proofs of its holders")
	}
	var root entry.Hash
	for i, proof := range f.proofs {
		if proof.Receipt != "" {
			if root, err = f.stateRoot(chain, proof.Receipt); err != nil {
				return nil, fmt.Errorf("the file's proofs of its holders: %w", err)
			}
		}
		answer, err := state.Verify(root, queries[i], proof.StateProof)
		if err != nil {
			return nil, fmt.Errorf("the file's proof of holder %s: %w", queries[i].Holder.Short(), err)
		}
		proven[queries[i].Holder] = answer.Holder
		answer.Holder.ConfirmCustody(proven[entry.Pool])
	}
	return proven, nil
}

func (f *File) stateRoot(chain *trust.Chain, text string) (root entry.Hash, _ error) {
	saved, err := receipt.Parse([]byte(text))
	if err != nil {
		return root, err
	}
	chain, at, err := chain.Follow(saved.Checkpoint, saved.Records...)
	if err != nil {
		return root, err
	}
	if first := f.Changes[0]; chain.Epoch(at.Number.Epoch).Context != first.Context || at.Tree.Size < first.Stamp.Seen {
		return root, errors.New("they are older than its changes, or a recovery lies between")
	}
	return receipt.StateRoot(at.Tree, saved.Entry, saved.Proof)
}

// Check refuses a file that would give its key anything but holders in custody.
func (f *File) Check(proven Proven, config *trust.Config) error {
	for _, q := range f.queries() {
		if proven[q.Holder] == nil {
			return fmt.Errorf("there is no holder %s", q.Holder)
		}
	}
	pool := proven[entry.Pool]
	custodians := fields.Custodians(pool.Fields[fields.CustodianKeys])
	isKey := func(c state.Contact) bool { return c.Key == f.Key }
	if slices.ContainsFunc(pool.Contacts, isKey) || !f.IsClaim && signers.Trustees(config, f.Key) > 0 {
		return fmt.Errorf("%s is a registrar's or a trustee's key", f.Key)
	}
	if f.IsClaim {
		holder := proven[f.Holders[0]]
		saved := slices.ContainsFunc(holder.Contacts, func(c state.Contact) bool { return isKey(c) && c.Roles == entry.AllRoles })
		switch {
		case saved:
			return nil
		case !holder.Custodial:
			return fmt.Errorf("%q is not custodial, so it cannot be claimed", holder.Handle)
		}
		return checkClaimable(holder, pool)
	}
	// A member's key that is listed as a former custodian's would no longer count as its own.
	if !bytes.Equal(f.Changes[0].Op.(*entry.SetFields).Fields, naming(f.Key, custodians)) {
		return errors.New("its list of former custodians is not the registry's")
	}
	isOwn := func(c state.Contact) bool { return !isKey(c) && !slices.Contains(custodians, c.Key) }
	for _, id := range f.Holders {
		if holder := proven[id]; !holder.Custodial || slices.ContainsFunc(holder.Contacts, isOwn) {
			return fmt.Errorf("it would take %q, which signs for itself", holder.Handle)
		}
	}
	return nil
}
