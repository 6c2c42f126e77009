package client

import (
	"context"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// WrittenOver returns the latest entry that may have written over a change which was saved at index, or 0.
// That entry is proven. That there is none is the replicas' word, as for any history.
func (c *Client) WrittenOver(ctx context.Context, saved *Change, index uint64) (uint64, error) {
	later, err := c.LaterWrite(ctx, saved, index, func(history.Item) bool { return true })
	if later == nil {
		return 0, err
	}
	return later.Index, nil
}

// LaterWrite is WrittenOver among the entries that count. It returns the entry, or nil.
func (c *Client) LaterWrite(ctx context.Context, saved *Change, index uint64, counts func(history.Item) bool) (*history.Item, error) {
	for _, subject := range subjectsOf(saved) {
		if later, err := c.laterWriteIn(ctx, subject, saved, index, counts); later != nil || err != nil {
			return later, err
		}
	}
	return nil, nil
}

func (c *Client) laterWriteIn(ctx context.Context, subject history.Subject, saved *Change, index uint64, counts func(history.Item) bool) (*history.Item, error) {
	for before := uint64(history.Newest); before > index; {
		h, err := c.History(ctx, subject, before, history.MaxLimit)
		if err != nil {
			return nil, err
		}
		for _, item := range h.Items {
			isLater := item.Index > index && item.Change != nil && item.ID != saved.ID() && item.Standing != history.SetAside && counts(item)
			if isLater && (overtakes(item.Change.Op, saved.Op) || c.refiles(ctx, item.Change, saved.Op)) {
				return &item, nil
			}
		}
		before = h.Next
	}
	return nil, nil
}

// refiles reports whether a later change may give new details to the contact whose details an erasure erased.
func (c *Client) refiles(ctx context.Context, later *entry.Change, earlier entry.Op) bool {
	erasure, isErasure := earlier.(*entry.Erase)
	key, _ := contactWritten(later.Op)
	if !isErasure || key == nil || len(later.Documents()) == 0 || !sameObject(later.Op, earlier) {
		return false
	}
	// An erasure names only the entry that brought its document. If that cannot be read, it may be this contact's.
	logged, err := c.Entry(ctx, erasure.Index)
	if err != nil {
		return true
	}
	brought, err := entry.ParseChange(logged.Entry)
	if err != nil {
		return true
	}
	erasedKey, _ := contactWritten(brought.Op)
	return erasedKey != nil && *erasedKey == *key || brought.Op.Code() == entry.CodeEnrol
}

// sameObject reports whether two operations are about the same numbers, or about one holder itself.
func sameObject(a, b entry.Op) bool {
	numbersA, hasA := entry.Addresses(a)
	numbersB, hasB := entry.Addresses(b)
	if hasA || hasB {
		return hasA && hasB && numbersA.Overlaps(numbersB)
	}
	return slices.ContainsFunc(a.Parties(), func(id entry.HolderID) bool { return slices.Contains(b.Parties(), id) })
}

// overtakes reports whether the later of two operations may write over what the earlier wrote. Only
// then can a command that is run again mean a new change, and not the one that it sent before.
func overtakes(later, earlier entry.Op) bool {
	if !sameObject(later, earlier) {
		return false
	}
	switch later := later.(type) {
	case *entry.Transfer:
		return earlier.Code() != entry.CodeAddNumbers
	case *entry.RecordOp:
		earlier, ok := earlier.(*entry.RecordOp)
		return ok && earlier.Name == later.Name && overtakesInRecord(later, earlier)
	case *entry.SetFields:
		earlier, ok := earlier.(*entry.SetFields)
		return ok && writeAFieldDifferently(later.Fields, earlier.Fields)
	case *entry.SetThreshold:
		earlier, ok := earlier.(*entry.SetThreshold)
		return ok && earlier.Role == later.Role
	case *entry.Erase:
		return slices.ContainsFunc((&entry.Change{Op: earlier}).Documents(), func(a entry.Attachment) bool { return a.Hash == later.Document })
	}
	laterKey, laterWrites := contactWritten(later)
	earlierKey, earlierWrites := contactWritten(earlier)
	return laterWrites && earlierWrites && (laterKey == nil || earlierKey == nil || *laterKey == *earlierKey)
}

func overtakesInRecord(later, earlier *entry.RecordOp) bool {
	laterSet, laterIsSet := rules.SetChangeOf(rules.SetsVersion, later)
	earlierSet, earlierIsSet := rules.SetChangeOf(rules.SetsVersion, earlier)
	if laterIsSet && earlierIsSet {
		return laterSet.Name == earlierSet.Name && (laterSet.Action != earlierSet.Action || laterSet.Action == rules.SetReplace)
	}
	// Before version 7, the changes of one set lie in several fields.
	bothOfSets := (laterIsSet || hasSetField(later.Fields)) && hasSetField(earlier.Fields)
	return bothOfSets || later.Replaces() || earlier.Replaces() || writeAFieldDifferently(later.Fields, earlier.Fields)
}

func hasSetField(fields entry.Fields) bool {
	for name := range fields.All() {
		if strings.HasPrefix(name, "as-set-") {
			return true
		}
	}
	return false
}

func writeAFieldDifferently(a, b entry.Fields) bool {
	inA := a.Map()
	for name, value := range b.All() {
		if other, named := inA[name]; named && other != value {
			return true
		}
	}
	return false
}

// contactWritten returns the key of the contact that op writes, or nil if it may write any.
func contactWritten(op entry.Op) (key *sig.PublicKey, writes bool) {
	switch op := op.(type) {
	case *entry.AddContact:
		return &op.Contact.Key, true
	case *entry.RemoveContact:
		return &op.Key, true
	case *entry.SetRole:
		return &op.Key, true
	case *entry.SetDetails:
		return &op.Key, true
	}
	return nil, op.Code() == entry.CodeBindKeys
}
