package rules_test

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

// Apply would rank it as an order, and not mark it as one.
func TestDetailsSignedByTheirOwnKeyAndTheTrusteesAreRefused(t *testing.T) {
	l := newLeader(t)
	details := &entry.SetDetails{Holder: l.a, Key: alice, Details: entry.Hash{1}}
	l.want(rules.RefusedHalfOrder, l.draft(details, alice, trustee))
	l.want("", l.draft(details, trustee))
	l.want("", l.draft(details, anna, trustee))
	l.want("", l.draft(details, alice))
}
