package client

import (
	"bytes"
	"context"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/sig"
)

// An Awaited is a change that this memory has sent, and that a draft's checks could not see in the registry.
type Awaited struct {
	*Change
	// Path is the file of its note, and Kind says who wrote that, if it is a Batch.
	Path string
	Kind BatchKind
}

// Awaited returns a noted change to what one of drafts is about, or nil. It passes over the note of request, the drafts'
// own operations, and any change that was saved or written over before the draft was stamped, since its checks saw that.
func (c *Client) Awaited(ctx context.Context, request entry.Hash, drafts ...*Change) (*Awaited, error) {
	return c.awaited(ctx, request, drafts, drafts)
}

// AwaitedIn is Awaited for some changes of a bundle. It passes over the notes of all the others too.
func (c *Client) AwaitedIn(ctx context.Context, b, some Bundle) (*Awaited, error) {
	return c.awaited(ctx, entry.Hash{}, b, some)
}

func (c *Client) awaited(ctx context.Context, request entry.Hash, all, drafts []*Change) (*Awaited, error) {
	noted, err := c.Pending().all()
	if err != nil || len(noted) == 0 {
		return nil, err
	}
	own := map[entry.ID]bool{}
	for _, draft := range all {
		own[draft.ID()] = true
	}
	for _, n := range noted {
		if n.Path == c.Pending().Path(request) || own[n.ID()] {
			continue
		}
		i := slices.IndexFunc(drafts, func(draft *Change) bool {
			return draft.Context == n.Context && (crosses(draft.Op, n.Op) || c.refiles(ctx, n.Change.Change, draft.Op))
		})
		if i < 0 {
			continue
		}
		since, err := c.entriesSince(ctx, n.Change)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(since, func(item history.Item) bool {
			return item.Index < drafts[i].Stamp.Seen && (item.ID == n.ID() || n.Stamp.Less(item.Change.Stamp) && overtakes(item.Change.Op, n.Op))
		}) {
			return &n, nil
		}
	}
	return nil, nil
}

// crosses is overtakes, but two creations of one assignment also mix if they name different fields.
func crosses(draft, noted entry.Op) bool {
	if !sameObject(draft, noted) || bytes.Equal((&entry.Change{Op: draft}).Bytes(), (&entry.Change{Op: noted}).Bytes()) {
		return false
	}
	a, isRecord := draft.(*entry.RecordOp)
	b, wasRecord := noted.(*entry.RecordOp)
	if isRecord && wasRecord && a.Name == b.Name && a.Name.Kind == entry.KindAssignment && a.IsMerge() && b.IsMerge() {
		return true
	}
	return overtakes(draft, noted)
}

// MayRedraft reports whether a change that can no longer be sent may give way to the same operation with a new stamp. That is so if
// it is not in the log, and others about the same thing are, of which none wrote over it, and it would write over only its signers' own.
// Once saved, the new change outranks the old, so the old one's late arrival does nothing.
func (c *Client) MayRedraft(ctx context.Context, change *Change) (bool, error) {
	// A party may have withdrawn a transfer, which the history of its numbers does not show.
	if change.Op.Code() == entry.CodeTransfer {
		return false, nil
	}
	since, err := c.entriesSince(ctx, change)
	own := signers.Of(change.Change)
	return len(since) > 0 && !slices.ContainsFunc(since, func(item history.Item) bool {
		isOwn := slices.ContainsFunc(signers.Of(item.Change), func(key sig.PublicKey) bool { return slices.Contains(own, key) })
		return item.ID == change.ID() || overtakes(item.Change.Op, change.Op) || !isOwn && overtakes(change.Op, item.Change.Op)
	}), err
}

// entriesSince returns the changes to the same object that a change's drafter had not seen. That there are no more is the replicas' word.
func (c *Client) entriesSince(ctx context.Context, change *Change) (items []history.Item, _ error) {
	for _, subject := range subjectsOf(change) {
		for before := uint64(history.Newest); before > change.Stamp.Seen; {
			h, err := c.History(ctx, subject, before, history.MaxLimit)
			if err != nil {
				return nil, err
			}
			for _, item := range h.Items {
				if item.Index >= change.Stamp.Seen && item.Change != nil && sameObject(item.Change.Op, change.Op) {
					items = append(items, item)
				}
			}
			before = h.Next
		}
	}
	return items, nil
}

func subjectsOf(change *Change) (subjects []history.Subject) {
	if numbers, ofNumbers := entry.Addresses(change.Op); ofNumbers {
		return []history.Subject{{Range: numbers}}
	}
	for _, party := range change.Parties() {
		subjects = append(subjects, history.Subject{Holder: party})
	}
	return subjects
}
