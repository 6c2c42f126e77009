package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// The change to a large AS set carries its pages, so that they are shown, signed, noted and sent with
// it. In a file they are changes of a bundle, before their list, which earlier programs can sign too.

// setChange decodes a change that has the form of a set change, whatever the registry's rules are.
func setChange(c *entry.Change) (rules.SetChange, bool) {
	return rules.SetChangeOf(rules.SetsVersion, c.Op)
}

// Sign signs the change and its pages.
func (c *Change) Sign(key *sig.PrivateKey) {
	for _, page := range c.Pages {
		page.Sign(key)
	}
	c.Change.Sign(key)
}

// SetMembers returns the members that a change to an AS set names, with those on its pages, and whether it is one.
func (c *Change) SetMembers() (members []string, isSetChange bool) {
	for _, part := range append(slices.Clip(c.Pages), c.Change) {
		var decoded rules.SetChange
		decoded, isSetChange = setChange(part)
		members = append(members, strings.Fields(decoded.Text)...)
	}
	return members, isSetChange
}

// checkPages reports a list whose signers would not be shown its members.
func (c *Change) checkPages() error {
	list, _ := setChange(c.Change)
	isListed := func(hash entry.Hash, page *entry.Change) bool {
		decoded, _ := setChange(page)
		return rules.PageHash(decoded.Text) == hash && decoded.For == c.ID() && decoded.Name == list.Name &&
			page.Stamp == c.Stamp && page.Context == c.Context && slices.Equal(page.Parties(), c.Parties())
	}
	if !slices.EqualFunc(list.Pages, c.Pages, isListed) {
		return fmt.Errorf("the change to %q lists %d page(s) of members, which are missing or have been altered: have it drafted again", list.Name, len(list.Pages))
	}
	return nil
}

// withPages returns c's pages as changes of their own, and then c.
func (c *Change) withPages() (all []*Change) {
	for _, page := range c.Pages {
		all = append(all, &Change{Change: page})
	}
	return append(all, c)
}

// attachPages gives each page among some changes to its list, if that is among them too.
func attachPages(all []*Change) Bundle {
	lists := map[entry.ID]*Change{}
	for _, change := range all {
		if decoded, _ := setChange(change.Change); len(decoded.Pages) > 0 {
			lists[change.ID()] = change
		}
	}
	var b Bundle
	for _, change := range all {
		if decoded, _ := setChange(change.Change); lists[decoded.For] != nil {
			lists[decoded.For].Pages = append(lists[decoded.For].Pages, change.Change)
		} else {
			b = append(b, change)
		}
	}
	return b
}

// sendPages gives up w unless all its pages are in full force, since a list that is logged without them
// is spent. A list that may have been sent before still goes, if that is the only way to learn its outcome.
func (s *sender) sendPages(ctx context.Context, w *write) {
	if len(w.change.Pages) == 0 {
		return
	}
	for i, result := range sendInBatches(ctx, w.change.withPages()[:len(w.change.Pages)], s.send) {
		cause, temporary := result.Err, true
		// A page that was set aside is of a past epoch, in which its list can no longer be spent.
		if _, isSetAside := errors.AsType[*SetAsideError](cause); cause == nil || isSetAside {
			continue
		}
		// The page's own outcome must not pass for that of the list.
		if unknown, ok := errors.AsType[*UnknownError](cause); ok {
			cause = unknown.Cause
		} else if refused, ok := errors.AsType[*RefusedError](cause); ok {
			temporary = refused.Temporary
		} else {
			cause, temporary = errors.New(cause.Error()), false
		}
		if temporary || !w.doubt {
			s.giveUp(w, fmt.Errorf("page %d of the members: %w", i+1, cause), temporary)
			return
		}
	}
}
