package notices

import (
	"context"
	"errors"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/keyring"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/sig"
)

// A partsPast follows one part of a contact through the log, to learn whether it is a notice.Wipe.
type partsPast struct {
	notice.ContactPart
	// given is the entry that stands and gave the part, and hidden the fallen one that then took it. Either may be 0.
	given, hidden uint64
	// wiped says that an addition has since left it out, and may have taken it.
	wiped bool
}

// take follows a change that stands.
func (p *partsPast) take(holder entry.HolderID, index uint64, c *entry.Change) {
	added, adds := c.Op.(*entry.AddContact)
	switch writes, gives := p.WrittenBy(c, holder); {
	case gives:
		*p = partsPast{ContactPart: p.ContactPart, given: index}
	case p.hidden > 0 && adds && added.Contact.Key == p.Key:
		p.wiped = true // a put-contact does that only as an order, which the state will show
	case writes:
		*p = partsPast{ContactPart: p.ContactPart}
	}
}

// hide follows a fallen change that the holder is not seen to have wanted.
func (p *partsPast) hide(holder entry.HolderID, index uint64, c *entry.Change) {
	if writes, _ := p.WrittenBy(c, holder); writes && p.given > 0 && !p.wiped {
		p.hidden = index
	}
}

// findWiped gives each holder's news what its contacts have lost. It reads the whole
// log, but only if a contact was written after a fallen change had removed it or a role.
func (r *Recovery) findWiped(ctx context.Context, t *tally, innocence *Innocence) error {
	pasts, hiding, err := r.findHidden(ctx, t, innocence)
	if err != nil || len(pasts) == 0 {
		return err
	}
	partiesOf := func(c *entry.Change) []entry.HolderID {
		if c.Op.Code() == entry.CodeEnrol {
			return []entry.HolderID{c.ID()}
		}
		return c.Parties()
	}
	err = r.search(ctx, 0, func(c *entry.Change) bool {
		return (keyring.BearsOn(c.Op) || c.Op.Code() == entry.CodeSetDetails) && slices.ContainsFunc(partiesOf(c), func(id entry.HolderID) bool { return pasts[id] != nil })
	}, func(index uint64, c *entry.Change) {
		stands := r.verdicts.Find(index) == nil
		for _, id := range partiesOf(c) {
			for _, p := range pasts[id] {
				if stands {
					p.take(id, index, c)
				} else if hiding[index] {
					p.hide(id, index, c)
				}
			}
		}
	})
	if errors.Is(err, errUnread) { // the notices must still go out, and they show the removals
		r.unread = err
		return nil
	}
	for id, all := range pasts {
		t.holders[id].wiped = slices.DeleteFunc(all, func(p *partsPast) bool { return !p.wiped || !p.IsLackedBy(r.state.Contact(id, p.Key), p.hidden) })
	}
	return err
}

// findHidden returns the parts of the contacts that were written after a fallen removal or revocation, and the indexes of those.
func (r *Recovery) findHidden(ctx context.Context, t *tally, innocence *Innocence) (pasts map[entry.HolderID][]*partsPast, hiding map[uint64]bool, err error) {
	var indexes []uint64
	for _, n := range t.holders {
		for k, at := range n.kinds {
			if k.code == entry.CodeRemoveContact || k.code == entry.CodeSetRole {
				indexes = append(indexes, n.byKind[at]...)
			}
		}
	}
	slices.Sort(indexes)
	pasts, hiding = map[entry.HolderID][]*partsPast{}, map[uint64]bool{}
	err = r.eachChange(ctx, indexes, func(index uint64, c *entry.Change) {
		id, key := c.Parties()[0], sig.PublicKey{}
		switch op := c.Op.(type) {
		case *entry.RemoveContact:
			key = op.Key
		case *entry.SetRole:
			if !op.Grant {
				key = op.Key
			}
		}
		if now := r.state.Contact(id, key); !now.Live || now.Last.Index < index || innocence.Covers(index, r.verdicts.Find(index).Class, c.Op, c.Parties(), signers.Of(c)) {
			return
		}
		if hiding[index] = true; !slices.ContainsFunc(pasts[id], func(p *partsPast) bool { return p.Key == key }) {
			for _, part := range notice.ContactParts(key) {
				pasts[id] = append(pasts[id], &partsPast{ContactPart: part})
			}
		}
	})
	return pasts, hiding, err
}

// proveWipes adds to f those whose hiding change it tells of.
func (r *Recovery) proveWipes(ctx context.Context, f *notice.File, p part) error {
	for _, past := range p.wiped {
		if _, told := slices.BinarySearch(p.undone, past.hidden); !told {
			continue
		}
		given, err := readEach(ctx, r.tree, []uint64{past.given}, r.proveVerdict)
		if err != nil {
			return err
		}
		f.Wipes = append(f.Wipes, notice.Wipe{ContactPart: past.ContactPart, Given: given[0], Hidden: past.hidden})
		raiseFormat(f, notice.FormatWiped)
	}
	return nil
}
