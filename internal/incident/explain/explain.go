// Package explain answers questions about an audit's findings: why a change
// was skipped, how a resource changed hands, and what a holder lost or got back.
package explain

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/registry/headline"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// Case is an audit's findings, arranged for questions.
type Case struct {
	*findings.Findings
	chain func() *trust.Chain
}

// NewCase arranges findings for questions.
func NewCase(f *findings.Findings) Case { return Case{f, sync.OnceValue(f.Chain)} }

// Chain is Findings.Chain, read once.
func (c Case) Chain() *trust.Chain { return c.chain() }

// Name is how a holder is shown: its handle, where it has one.
func (c Case) Name(id entry.HolderID) string { return nameOf(id, c.Holders[id].Handle) }

// Says is what a change does, in words, with handles for its parties.
func (c Case) Says(change *findings.Change) string {
	return headline.Renamed(cmp.Or(change.Says, "an entry that is not a change"), change.Parties, c.Name)
}

// When is the period in which a change of the head was logged.
func (c Case) When(change *findings.Change) dating.Period {
	return cmp.Or(change.When, c.Calendar.When(change.Index))
}

// Why is the ground of a change's verdict, in words.
func (c Case) Why(change *findings.Change) string {
	if change.Irregular != rules.Regular {
		return whyIrregular(change)
	}
	if find(c.Revived, change.Index) == change {
		if change.Class == 0 {
			return "it stands under the ruling, and may be a forgery without it"
		}
		return "it stands only under the ruling, and may be a forgery: without the ruling, " + change.Class.Reason(change.Fault)
	}
	why := change.Class.Reason(change.Fault)
	if change.Forged != rules.None {
		why += ", and it is a proven forgery even without the ruling: " + change.Forged.Meaning()
	}
	switch change.Class {
	case 0:
		if change.StolenApproval {
			return "it stands, but a key that is ruled stolen approved it"
		}
		if change.LacksKeys {
			return "it stands, but lacks keys that every leader since release 0.9.0 asks for, unless it sets the country of a holder with no numbers yet"
		}
		return "it stands"
	case verdict.Unwitnessed:
		return "it is in " + strings.Join(change.Sources, ", ") + ", but not in the head: no quorum of witnesses is shown to vouch for it, or a ruling gave its branch up"
	case verdict.Dependent:
		why += ", because it relied on " + Entries(change.ReliedOn)
	}
	if doubt := c.Doubt(change); doubt != nil {
		why += ", but its signers may be honest: " + doubt.String()
	}
	if c.lacksLostAuthority(change) {
		why += ", unless an entry that is lost made its signers contacts"
	}
	if len(change.Skipped) > 0 {
		return fmt.Sprintf("applied except at %s, where %s", strings.Trim(fmt.Sprint(change.Skipped), "[]"), why)
	}
	return why
}

func whyIrregular(change *findings.Change) string {
	why := "it is irregular, since " + change.Irregular.Meaning()
	if change.Doubtful {
		why += ", but " + change.Doubt.Meaning()
	}
	switch change.Decision {
	case findings.Keep:
		return why + "; it is kept"
	case findings.Void:
		return why + "; it is voided"
	}
	return why + "; it stands until the trustees decide"
}

// questioned is the change at index if it was applied, and is revived, irregular or has a stolen key's approval.
func (c Case) questioned(index uint64) *findings.Change {
	if change := find(c.Revived, index); change != nil {
		return change
	}
	if change := find(c.Irregular, index); change != nil && change.Decision != findings.Void {
		return change
	}
	if change := c.Reviewed(index); change != nil && (change.StolenApproval || change.LacksKeys) {
		return change
	}
	return nil
}

// find looks in a list that is in order of index.
func find(list []findings.Change, index uint64) *findings.Change {
	i, found := slices.BinarySearchFunc(list, index, func(c findings.Change, index uint64) int { return cmp.Compare(c.Index, index) })
	if !found {
		return nil
	}
	return &list[i]
}

// Entries names the first few of some entries.
func Entries(indexes []uint64) string {
	const most = 8
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(indexes[:min(most, len(indexes))]), "[]"), " ", ", ")
	switch {
	case len(indexes) == 1:
		return "entry " + list
	case len(indexes) > most:
		return fmt.Sprintf("entries %s and %d more", list, len(indexes)-most)
	}
	return "entries " + list
}

// Story is the answer about one change.
type Story struct {
	Index uint64 `json:"index"`
	// Change is nil for an entry in the head that was applied in full and is not under review.
	Change *findings.Change `json:"change,omitempty"`
	// Stands describes such an entry, if it is a change. Unread says why that could not be learned.
	Stands *findings.Change `json:"stands,omitempty"`
	Unread string           `json:"unread,omitempty"`
	// Roles says whose the signers' keys are.
	Roles map[sig.PublicKey]string `json:"roles,omitempty"`
	// Doubt is set if the change may have rested on a false seal.
	Doubt *Doubt `json:"doubt,omitempty"`
	// Lost is set if the entry is in no source, so that nothing is known of it.
	Lost bool `json:"lost,omitempty"`
	// Path is every skipped change that it relied on, however indirectly, newest first.
	Path []*findings.Change `json:"path,omitempty"`
	// More is set if Path was cut short.
	More bool `json:"more,omitempty"`
	// Causes are the root causes in Path.
	Causes []uint64 `json:"causes,omitempty"`
	// Dependents counts the changes that relied on it, however indirectly.
	Dependents int `json:"dependents"`
}

// Entry explains the entry at index in the head.
func (c Case) Entry(index uint64) (*Story, error) {
	if change := c.Skipped(index); change != nil {
		return c.story(change), nil
	}
	if change := c.questioned(index); change != nil {
		return c.story(change), nil
	}
	if change := c.Reviewed(index); change != nil {
		return c.story(change), nil
	}
	if i := slices.IndexFunc(c.Unwitnessed, func(change findings.Change) bool { return change.Index == index }); i >= 0 && index >= c.Head.Size {
		return c.story(&c.Unwitnessed[i]), nil
	}
	if index >= c.Head.Size {
		return nil, fmt.Errorf("the audited log has %d entries, and no source had a change at %d", c.Head.Size, index)
	}
	return &Story{Index: index, Lost: c.isLost(index)}, nil
}

// matching returns the findings that match: the quarantined, and then those in
// the other lists. It stops after most, and reports whether there are more.
func matching(where func(func(*findings.Change) bool) iter.Seq[*findings.Change], most int, match func(*findings.Change) bool, others ...[]findings.Change) (found []*findings.Change, more bool) {
	for change := range where(match) {
		more = len(found) == most
		if more {
			break
		}
		found = append(found, change)
	}
	for _, list := range others {
		for i := range list {
			if match(&list[i]) {
				found = append(found, &list[i])
			}
		}
	}
	return found, more
}

// mostCopies bounds the stories of one ID, since each takes a pass over the verdicts.
const mostCopies = 16

// WithID explains each finding whose ID begins with prefix. A change that was
// logged again has one for each copy that was skipped, up to mostCopies.
func (c Case) WithID(prefix string) (stories []*Story, more bool) {
	if _, err := hex.DecodeString(prefix[:len(prefix)&^1]); err != nil {
		return nil, false
	}
	prefix = strings.ToLower(prefix)
	found, more := matching(c.WhereID, mostCopies, func(change *findings.Change) bool { return strings.HasPrefix(change.ID.String(), prefix) },
		c.Unwitnessed, c.Irregular, c.Review, c.UnlistedWithID(prefix, mostCopies))
	for _, change := range found {
		stories = append(stories, c.story(change))
	}
	return stories, more
}

// longPath is the length from which decoding all the findings is quicker than searching them for each link.
const longPath = 1000

func (c Case) story(change *findings.Change) *Story {
	s := &Story{Index: change.Index, Change: change, Doubt: c.Doubt(change), Causes: change.Causes}
	if change.Class == verdict.Unwitnessed {
		return s
	}
	if find(c.Revived, change.Index) == change { // its links are to verdicts without the ruling
		return &Story{Index: change.Index, Change: change}
	}
	// Links only point back, so the newest is always the one to follow next.
	for links := slices.Clone(change.ReliedOn); len(links) > 0; {
		s.More = len(s.Path) == verdict.MaxListed
		if s.More {
			break
		}
		if len(s.Path) == longPath {
			_ = c.Unfold() // which only saves time
		}
		earlier := c.Skipped(links[len(links)-1])
		links = links[:len(links)-1]
		if earlier == nil {
			continue
		}
		s.Path = append(s.Path, earlier)
		for _, link := range earlier.ReliedOn {
			if i, known := slices.BinarySearch(links, link); !known {
				links = slices.Insert(links, i, link)
			}
		}
	}
	relying := make([]uint64, (c.Head.Size-min(change.Index, c.Head.Size))/64+1) // a bit for each entry from this one
	relying[0] = 1
	relies := func(link uint64) bool {
		return link >= change.Index && relying[(link-change.Index)/64]>>((link-change.Index)%64)&1 != 0
	}
	for v := range c.All() {
		if slices.ContainsFunc(v.ReliedOn, relies) {
			relying[(v.Index-change.Index)/64] |= 1 << ((v.Index - change.Index) % 64)
			s.Dependents++
		}
	}
	return s
}
