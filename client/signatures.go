package client

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/signers"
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

// checkSigners returns an *UndersignedError if logged, the entry at index, has less authority
// than sent. Any other error means that it could not tell.
func (c *Client) checkSigners(ctx context.Context, head *Head, index uint64, sent, logged *entry.Change) error {
	have, all := signers.Of(logged), signers.Of(logged)
	var missing []sig.PublicKey
	for _, key := range signers.Of(sent) {
		if !slices.Contains(have, key) {
			missing, all = append(missing, key), append(all, key)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	undersigned := &UndersignedError{index, missing}
	byTrustees := signers.Quorum(signers.EpochAt(head.chain, index), have)
	if !byTrustees && signers.Quorum(head.chain.Current(), all) {
		return undersigned
	}
	// The pool's contacts are the registrars, of whom one approves a transfer or a handle.
	for _, id := range append(sent.Parties(), entry.Pool) {
		holder, err := c.Holder(ctx, id.String())
		if err != nil {
			return fmt.Errorf("entry %d is the change, with other signatures, which could not be checked: %w", index, err)
		}
		if !slices.Contains(sent.Parties(), id) {
			if !byTrustees && countSigned(holder, entry.RoleTransfer, have) == 0 && countSigned(holder, entry.RoleTransfer, missing) > 0 {
				return undersigned
			}
			continue
		}
		if ordered := byTrustees && holder.LastResort; !ordered && !isEnough(holder, sent.Op, have) {
			return undersigned
		}
	}
	return nil
}

// isEnough reports whether keys may sign op for a holder, as its contacts are today.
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
