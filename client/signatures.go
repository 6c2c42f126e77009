package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/keyring"
	"meridian.example/cadastre/internal/signers"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A change's ID does not cover its signatures, and no ID is logged twice. So the log's
// copy may have other signatures than were sent, and sending it again cannot alter that.
// It is harmless if a colleague submitted first. It is not if the copy lacks a signature
// that counts: an order is then no order, or the next recovery finds it unauthorized.

// An UndersignedError comes with the receipt of a change that is in the log
// without signatures that were sent, and that it may need.
type UndersignedError struct {
	Index   uint64
	Missing []sig.PublicKey
}

func (e *UndersignedError) Error() string {
	return fmt.Sprintf("entry %d is the change, but lacks the signature of %s, and may not have its full force without: look at what it did, and draft and sign afresh whatever is still wanted",
		e.Index, e.Missing)
}

// judgeFor bounds the reading of histories, whose length the replica chooses.
const judgeFor = 5 * time.Second

// checkSigners returns an *UndersignedError if logged, the entry at index, may have less authority than w.
func (c *Client) checkSigners(ctx context.Context, head *Head, index uint64, w *write, logged *entry.Change) error {
	have := signers.Of(logged)
	missing := slices.DeleteFunc(signers.Of(w.change.Change), func(key sig.PublicKey) bool { return slices.Contains(have, key) })
	if len(missing) == 0 {
		return nil
	}
	undersigned := &UndersignedError{index, missing}
	// The leader may have made this copy out of what it was sent. It also seals
	// the state and can leave entries out of a history, so neither clears it.
	if index >= w.unsentBelow {
		return undersigned
	}
	byTrustees := signers.Quorum(signers.EpochAt(head.chain, index), have)
	if !byTrustees && signers.Quorum(head.chain.Current(), slices.Concat(have, missing)) {
		return undersigned
	}
	ctx, cancel := context.WithTimeout(ctx, judgeFor)
	defer cancel()
	before := index
	if logged.Op.Code() == entry.CodeEnrol { // which is signed by the contacts that it brings
		before++
	}
	authorises := func(holder *state.Holder) bool {
		return byTrustees && holder.LastResort || isEnough(holder, logged.Op, have)
	}
	for _, id := range logged.Parties() {
		if !c.wasSo(ctx, head, id, before, authorises) {
			return undersigned
		}
	}
	approves := func(pool *state.Holder) bool { return countSigned(pool, entry.RoleTransfer, have) > 0 }
	if !byTrustees && rules.NeedsApproval(logged.Op) && !c.wasSo(ctx, head, entry.Pool, index, approves) {
		return undersigned
	}
	return nil
}

// wasSo reports whether a holder's contacts and thresholds are shown to have passed test just before an entry.
func (c *Client) wasSo(ctx context.Context, head *Head, id entry.HolderID, index uint64, test func(*state.Holder) bool) bool {
	epochs := head.chain.Effects()
	if id == entry.Pool {
		// Its history has every allocation. Keys that the trustees gave it, and that it still has, need none.
		given := keyring.New(id)
		given.Open(epochs, index)
		present, err := c.Holder(ctx, id.String())
		if err == nil && test(given.Holder()) && test(present) {
			return true
		}
	}
	var steps []keyring.Step
	for before := index; before > 0; {
		h, err := c.History(ctx, history.Subject{Holder: id}, before, history.MaxLimit)
		if err != nil {
			return false
		}
		for _, item := range h.Items {
			if item.Change != nil && keyring.BearsOn(item.Change.Op) {
				steps = append(steps, keyring.Step{Index: item.Index, ID: item.ID, Change: item.Change, Signers: item.Signers, SetAside: item.Verdict != nil})
			}
		}
		before = h.Next
	}
	return test(keyring.Before(index, id, epochs, steps).Holder())
}

// isEnough reports whether keys may sign op for a holder.
func isEnough(holder *state.Holder, op entry.Op, keys []sig.PublicKey) bool {
	switch op := op.(type) {
	case *entry.RecordOp, *entry.SetFields, *entry.AddEvidence:
		return countSigned(holder, entry.RoleEdit, keys) > 0
	case *entry.Withdraw:
		return countSigned(holder, entry.RoleTransfer, keys) > 0
	case *entry.Transfer, *entry.AddNumbers:
		return countSigned(holder, entry.RoleTransfer, keys) >= holder.TransferThreshold
	case *entry.SetDetails:
		if slices.Contains(keys, op.Key) {
			return true
		}
	}
	return countSigned(holder, entry.RoleManage, keys) >= holder.ManageThreshold
}

func countSigned(holder *state.Holder, role entry.Roles, keys []sig.PublicKey) (n int) {
	for _, contact := range holder.Contacts {
		if contact.Roles&role != 0 && slices.Contains(keys, contact.Key) {
			n++
		}
	}
	return n
}
