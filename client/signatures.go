package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/keyring"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A change's ID does not cover its signatures, and no change is logged twice. So the log's
// copy may have other signatures than were sent, and sending it again cannot alter that.
// It is harmless if a colleague submitted first. It is not if the copy lacks a signature
// that counts: an order is then no order, or the next recovery finds it unauthorized.

// An UndersignedError comes with the receipt of a change that is in the log
// without signatures that were sent, and those that it has are not enough.
type UndersignedError struct {
	Index   uint64
	Missing []sig.PublicKey
}

func (e *UndersignedError) Error() string {
	return fmt.Sprintf("entry %d is the change, but lacks the signature of %s, and may not have its full force without: look at what it did, and draft and sign afresh whatever is still wanted",
		e.Index, e.Missing)
}

// A loggedCopy is the log's copy of a write, if that has other bytes.
type loggedCopy struct {
	head   *Head
	index  uint64
	change *entry.Change
}

// judgeCopy takes back the receipt of a write, unless it can tell whether the log's copy is in full force.
func (s *sender) judgeCopy(ctx context.Context, w *write) {
	err := s.checkSigners(ctx, w.copy.head, w.copy.index, w, w.copy.change)
	if _, undersigned := errors.AsType[*UndersignedError](err); undersigned || err == nil {
		w.result.Err = err
		return
	}
	w.result.Receipt, w.doubt = nil, true
	s.giveUp(w, fmt.Errorf("entry %d is the change with other signatures, and only the log before it shows whether those were enough: %w", w.copy.index, err), true)
}

// checkSigners returns an *UndersignedError if logged, the entry at index, lacks signatures of w and has
// too little authority without them. Any other error means that it cannot tell.
func (s *sender) checkSigners(ctx context.Context, head *Head, index uint64, w *write, logged *entry.Change) error {
	have := signers.Of(logged)
	missing := slices.DeleteFunc(signers.Of(w.change.Change), func(key sig.PublicKey) bool { return slices.Contains(have, key) })
	if len(missing) == 0 {
		return nil
	}
	undersigned := &UndersignedError{index, missing}
	byTrustees := signers.Quorum(signers.EpochAt(head.chain, index), have)
	if !byTrustees && signers.AddsOrder(head.chain, logged.Context, slices.Concat(have, missing), have) {
		return undersigned
	}
	steps, err := s.client.stepsUpTo(ctx, head, index+1, append(slices.Clip(logged.Parties()), entry.Pool))
	if err != nil {
		return err
	}
	before := index
	if logged.Op.Code() == entry.CodeEnrol { // which is signed by the contacts that it brings
		before++
	}
	holderThen := func(id entry.HolderID) *state.Holder {
		earlier := slices.DeleteFunc(slices.Clone(steps[id]), func(s keyring.Step) bool { return s.Index >= before })
		return keyring.Before(before, id, head.chain.Effects(), earlier).Holder()
	}
	past, isOrder := pastKeys{map[entry.HolderID]*state.Holder{entry.Pool: holderThen(entry.Pool)}, map[entry.HolderID]int{}}, false
	for _, id := range logged.Parties() {
		holder := holderThen(id)
		past.holders[id], past.demands[id] = holder, demandBefore(index, id, head.chain, steps[id])
		if byTrustees && holder.LastResort && logged.Op.Code() != entry.CodeEnrol {
			isOrder = true
		} else if !holder.Authorizes(logged.Op, have) {
			return undersigned
		}
	}
	version := uint64(signers.EpochAt(head.chain, index).Config.Rules)
	if !isOrder && (rules.Copy{Op: logged.Op, Have: have, Missing: missing}).MayLackKeys(version, past, past.holders[entry.Pool].TransferThreshold) {
		return undersigned
	}
	return nil
}

// pastKeys is the rules.Keyring of a change's parties and the pool, at its place in the log.
type pastKeys struct {
	holders map[entry.HolderID]*state.Holder
	demands map[entry.HolderID]int
}

func (p pastKeys) HasRole(id entry.HolderID, key sig.PublicKey, roles entry.Roles) bool {
	return countSigned(p.holders[id], roles, []sig.PublicKey{key}) > 0
}

func (p pastKeys) EditRange(id entry.HolderID, key sig.PublicKey) number.Range {
	return p.holders[id].Contact(key).EditRange()
}

func (p pastKeys) Demand(id entry.HolderID) int { return p.demands[id] }

// countSigned leaves out the keys that have a range.
func countSigned(holder *state.Holder, role entry.Roles, keys []sig.PublicKey) (n int) {
	for _, contact := range holder.Contacts {
		if contact.Roles&role != 0 && contact.Range.IsZero() && slices.Contains(keys, contact.Key) {
			n++
		}
	}
	return n
}
