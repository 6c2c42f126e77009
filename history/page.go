package history

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// The sizes of a page.
const (
	DefaultLimit = 20
	MaxLimit     = 1000
)

// A Page is a replica's reply, unchecked.
type Page struct {
	Checkpoint checkpoint.Number `json:"checkpoint"`
	// Entries are newest first.
	Entries []Logged `json:"entries"`
	// Next is the index below which the replica has not looked, and 0 on the last
	// page. A request's work is bounded, so an empty page may not be the last.
	Next uint64 `json:"next"`
}

// Logged is one entry of a Page.
type Logged struct {
	Index uint64            `json:"index"`
	Entry []byte            `json:"entry"`
	Proof []checkpoint.Hash `json:"proof"`
	// Quarantine shows what the latest recovery made of an entry before it.
	Quarantine *Neighbours `json:"quarantine,omitempty"`
}

// Standing says whether a recovery set an entry aside.
type Standing string

// The standings.
const (
	Unaudited Standing = "unaudited" // no recovery came after it
	Kept      Standing = "kept"
	Partly    Standing = "partly-set-aside"
	SetAside  Standing = "set-aside"
	// Unknown means that a recovery came after it, and the replica did not show its verdicts.
	Unknown Standing = "unknown"
	// LeftOut is an entry of a branch that is not in the recovered log. No page has one.
	LeftOut Standing = "left-out"
	// GivenUp is an entry in a range that the trustees went on without. Histories leave those out.
	GivenUp Standing = "given-up"
)

// An Item is a log entry, proven.
type Item struct {
	Index uint64 `json:"index"`
	// Op is the change's operation, or "import".
	Op   string   `json:"op"`
	ID   entry.ID `json:"id,omitzero"`
	Says string   `json:"says"`
	// Signers are the keys whose signatures are good. Trustees means that they
	// include a quorum of the trustees of its day. Order means that those are also a party's
	// last resort. That takes a lookup, so only client.History sets it.
	Signers  []sig.PublicKey  `json:"signers,omitempty"`
	Trustees bool             `json:"trustees,omitempty"`
	Order    bool             `json:"order,omitempty"`
	Imported bool             `json:"imported,omitempty"`
	Standing Standing         `json:"standing"`
	Verdict  *verdict.Verdict `json:"verdict,omitempty"`
	// Stolen are the keys that a recovery ruled stolen, among those that signed the
	// change or that it makes the subject's contacts.
	Stolen []sig.PublicKey `json:"stolen,omitempty"`
	// Causes are the root causes of a change that relied on others. A page has none:
	// see FindCauses.
	Causes []Item `json:"causes,omitempty"`

	// Logged is when the entry was saved, by the witnesses' clocks. No page or saved history
	// proves it, and only the history command sets it.
	Logged Period `json:"logged,omitzero"`

	// Change is nil for an import.
	Change *entry.Change `json:"-"`
	// Imports are the items of an import that concern the subject.
	Imports []entry.Imported `json:"-"`
	// KeptBelow is the first entry that any recovery set aside, if the proof of this one's standing shows that. Otherwise it is 0.
	KeptBelow uint64 `json:"-"`
}

// A Period is bounded by witnesses' timestamps. Either end may be unknown.
type Period struct {
	After  time.Time `json:"after,omitzero"`
	Before time.Time `json:"before,omitzero"`
}

// LatestRecovery returns the last recovery up to an epoch, or nil. Its
// quarantine includes those of all earlier ones.
func LatestRecovery(chain *trust.Chain, epoch uint64) *trust.Record {
	for ; epoch > 1; epoch-- {
		if e := chain.Epoch(epoch); e != nil && e.Record.Kind == trust.Recovery {
			return e.Record
		}
	}
	return nil
}

// Check proves a page of the history of s below index before, at a checkpoint
// that chain has verified.
func (p *Page) Check(chain *trust.Chain, at *trust.Verified, s Subject, before uint64) ([]Item, error) {
	before = min(before, at.Tree.Size)
	if p.Checkpoint != at.Number || p.Next >= before && p.Next > 0 {
		return nil, fmt.Errorf("the page is not one of checkpoint %s below entry %d", at.Number, before)
	}
	var scanner Scanner
	items := make([]Item, 0, len(p.Entries))
	for _, l := range p.Entries {
		if l.Index >= before || l.Index < p.Next {
			return nil, fmt.Errorf("entry %d is out of order", l.Index)
		}
		before = l.Index
		item, err := l.Check(chain, at.Number.Epoch, at.Tree, s)
		if err != nil {
			return nil, err
		}
		if !scanner.Concerns(l.Entry, s) {
			return nil, fmt.Errorf("entry %d is not about %s", l.Index, s)
		}
		if item.Standing != GivenUp { // a follower may still have it, and no replica has
			items = append(items, item)
		}
	}
	return items, nil
}

// Check proves one entry in a tree that the trustees or cosigners of an epoch vouch
// for, and describes it for a history of s.
func (l Logged) Check(chain *trust.Chain, epoch uint64, tree checkpoint.Tree, s Subject) (Item, error) {
	if err := tree.Includes(l.Index, l.Entry, l.Proof); err != nil {
		return Item{}, fmt.Errorf("entry %d: %w", l.Index, err)
	}
	if err := signers.EpochAt(chain, l.Index).CheckRules(); err != nil {
		return Item{}, err
	}
	item := describe(chain, l, s)
	if recovery := LatestRecovery(chain, epoch); recovery != nil && l.Index < recovery.Head.Size {
		if err := item.judge(l.Quarantine, recovery.QuarantineRoot); err != nil {
			return Item{}, fmt.Errorf("entry %d: %w", l.Index, err)
		}
		// A recovery gives no verdict on an entry that it never read.
		if hole, found := chain.UpTo(recovery.Epoch).HoleFrom(l.Index); found && hole.First <= l.Index && item.Verdict == nil {
			item.Standing = GivenUp
		}
	}
	return item, nil
}

func (item *Item) judge(n *Neighbours, root entry.Hash) (err error) {
	if n == nil {
		item.Standing = Unknown
		return nil
	}
	item.Verdict, err = n.Find(root, item.Index)
	if n.From == 0 && len(n.Verdicts) > 0 {
		item.KeptBelow = n.Verdicts[0].Index
	}
	switch {
	case item.Verdict == nil:
		item.Standing = Kept
	case item.Verdict.Partly():
		item.Standing = Partly
	default:
		item.Standing = SetAside
	}
	return err
}

func describe(chain *trust.Chain, l Logged, s Subject) Item {
	item := Item{Index: l.Index, Standing: Unaudited}
	change, err := entry.ParseChange(l.Entry)
	if err != nil { // it concerns s, so it is part of an import
		item.Op = "import"
		item.Imported = true
		item.Imports = importsAbout(l.Entry, s)
		item.Says = describeImports(item.Imports)
		return item
	}
	item.Change, item.Op, item.ID, item.Says = change, change.Op.Code().String(), change.ID(), change.Op.String()
	item.Signers = signers.Of(change)
	item.Trustees = signers.Quorum(signers.EpochAt(chain, l.Index), item.Signers)
	item.Stolen = ruledStolen(chain, slices.Concat(item.Signers, KeysGiven(change, s.Holder)))
	return item
}

func importsAbout(logged []byte, s Subject) []entry.Imported {
	_, items, _ := entry.ParseImport(logged)
	return slices.DeleteFunc(items, func(item entry.Imported) bool {
		return eachImported(item, func(t Subject) bool { return !s.Meets(t) })
	})
}

// describeImports has a line for each item.
func describeImports(items []entry.Imported) (says string) {
	for _, item := range items {
		if says != "" {
			says += "\n"
		}
		switch item.What {
		case entry.ImportHolder:
			says += fmt.Sprintf("import holder %s: %s", item.Holder.Short(), item.Fields)
		case entry.ImportHolding:
			says += fmt.Sprintf("import %s, held by %s", item.Name.Range, item.Holder.Short())
		case entry.ImportSet:
			says += fmt.Sprintf("import as-set %q: %q", item.Set.Name, item.Set.Text)
		default:
			says += fmt.Sprintf("import %s: %s", item.Name, item.Fields)
		}
	}
	return says
}

// Caveats says in plain words what a history at an epoch does not prove.
func Caveats(chain *trust.Chain, epoch uint64) []string {
	caveats := []string{
		"That the history is complete. A replica could leave entries out, and only reading the whole log would show it.",
		"That the signers of an entry had the authority, unless a recovery came after it and kept it.",
	}
	for _, record := range chain.Records(1) {
		if record.Kind == trust.Recovery && record.Epoch > epoch {
			caveats = append(caveats, fmt.Sprintf("What the later recovery, of epoch %d, set aside.", record.Epoch))
		}
		if record.GivesUp() {
			caveats = append(caveats, fmt.Sprintf("What was in the entries that the recovery of epoch %d gave up.", record.Epoch))
		}
	}
	return caveats
}

// AnyUnknown reports whether a replica left out what a recovery made of one of the items.
func AnyUnknown(items []Item) bool {
	return slices.ContainsFunc(items, func(item Item) bool { return item.Standing == Unknown })
}
