package history

import (
	"cmp"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// MaxTraced is the most changes that FindCauses looks at for one verdict, since an
// intruder chooses how long a chain of resales is.
const MaxTraced = 64

// FindCauses follows v's links back to the changes that relied on no other, in order
// of index. find returns the proven item at an index, or nil if it has none. Causes
// that lie beyond MaxTraced changes are left out.
func FindCauses(v *verdict.Verdict, find func(index uint64) (*Item, error)) (causes []Item, err error) {
	if v == nil {
		return nil, nil
	}
	links := slices.Clone(v.ReliedOn)
	for i := 0; i < min(len(links), MaxTraced); i++ {
		item, err := find(links[i])
		if err != nil {
			return nil, err
		}
		if item == nil || item.Verdict == nil {
			continue
		}
		if item.Verdict.Class != verdict.Dependent {
			causes = append(causes, *item)
		}
		for _, index := range item.Verdict.ReliedOn {
			if !slices.Contains(links, index) {
				links = append(links, index)
			}
		}
	}
	slices.SortFunc(causes, func(a, b Item) int { return cmp.Compare(a.Index, b.Index) })
	return causes, nil
}

// AsCause is a line for an item that FindCauses returned.
func (item Item) AsCause() string {
	return fmt.Sprintf("root cause: entry %d, %s (%s: %s)", item.Index, item.Says, item.Verdict.Class, item.Verdict.Fault.Meaning()+item.Verdict.Caveat())
}

// KeysGiven returns the keys that a change would make a holder's contacts.
func KeysGiven(c *entry.Change, holder entry.HolderID) (keys []sig.PublicKey) {
	if !slices.Contains(c.Parties(), holder) {
		return nil
	}
	switch op := c.Op.(type) {
	case *entry.Enrol:
		for _, contact := range op.Setup.Contacts {
			keys = append(keys, contact.Key)
		}
	case *entry.AddContact:
		keys = append(keys, op.Contact.Key)
	case *entry.BindKeys:
		for _, b := range op.Bindings {
			if b.Holder == holder && !b.Replaces() {
				keys = append(keys, b.Key)
			}
		}
	}
	return keys
}

// ruledStolen returns those of the keys that some recovery ruled stolen, each once.
func ruledStolen(chain *trust.Chain, keys []sig.PublicKey) (stolen []sig.PublicKey) {
	for _, e := range chain.Epochs() {
		for _, theft := range e.Record.Ruling.Stolen {
			if slices.Contains(keys, theft.Key) && !slices.Contains(stolen, theft.Key) {
				stolen = append(stolen, theft.Key)
			}
		}
	}
	return stolen
}
