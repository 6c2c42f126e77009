package precheck

import (
	"context"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/state"
)

// PutApprovalsLast moves the registrar's signatures behind the others. The leader takes a change's first signer for
// its writer, and lets a writer overwrite itself unseen, so the registrar's would make two contacts one, or one two.
// If the registrar's keys cannot be read, the order stays: that is no reason to hold a change back.
func PutApprovalsLast(ctx context.Context, c *client.Client, b client.Bundle) {
	if !slices.ContainsFunc(b, func(change *client.Change) bool { return len(change.Signatures) > 1 }) {
		return
	}
	pool, err := c.Holder(ctx, "pool")
	if err != nil {
		return
	}
	rank := func(s entry.Signature) int {
		if slices.ContainsFunc(pool.Contacts, func(contact state.Contact) bool { return contact.Key == s.Key }) {
			return 1
		}
		return 0
	}
	for _, change := range b {
		change.Signatures = slices.SortedStableFunc(slices.Values(change.Signatures), func(x, y entry.Signature) int { return rank(x) - rank(y) })
	}
}
