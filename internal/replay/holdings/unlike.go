package holdings

import (
	"bytes"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// PutUnlike is Put for only what other lacks, or has with another value. The meta is always among that.
func (t *Tables) PutUnlike(other *Tables, to state.UpperWriter) { t.Put(unlike{to, other}) }

// unlike passes on what some tables do not have. It only reads those, so many goroutines may use it.
type unlike struct {
	state.UpperWriter
	tables *Tables
}

func (u unlike) shardOf(id *entry.HolderID) (*holderShard, uint32) {
	hash := hashHolder(id)
	return u.tables.shards[shardOf(id, hash)], hash
}

func (u unlike) PutHolder(id entry.HolderID, h rules.Holder) {
	s, hash := u.shardOf(&id)
	if c := s.holders.Find(hash, &id); c == nil || !sameHolder(&c.Value.Holder, &h) {
		u.UpperWriter.PutHolder(id, h)
	}
}

func (u unlike) PutContact(id entry.HolderID, key sig.PublicKey, c rules.Contact) {
	if s, hash := u.shardOf(&id); s.contact(hash, &contactKey{id, key}) != c {
		u.UpperWriter.PutContact(id, key, c)
	}
}

func (u unlike) PutMark(m rules.Mark) {
	s, _ := u.shardOf(&m.Holder)
	if _, has := s.marks[m]; !has {
		u.UpperWriter.PutMark(m)
	}
}

func (u unlike) PutOrdered(subject rules.Subject, stamp entry.Stamp) {
	if other, has := u.tables.orders[subject]; !has || other != stamp {
		u.UpperWriter.PutOrdered(subject, stamp)
	}
}

func (u unlike) PutHolding(h rules.Holding) {
	for s := range u.tables.holdings[familyOf(h.Range.Family)].Overlapping(h.Range) {
		if sameHolding(unpack(s), h) {
			return
		}
		break
	}
	u.UpperWriter.PutHolding(h)
}

func sameHolder(a, b *rules.Holder) bool {
	return bytes.Equal(a.Fields, b.Fields) && a.Floor == b.Floor && a.Transfer == b.Transfer && a.Manage == b.Manage &&
		a.LastResort == b.LastResort && a.Imported == b.Imported && a.Last == b.Last
}

func sameHolding(a, b rules.Holding) bool {
	return a.Range == b.Range && a.Holder == b.Holder && a.Stamp == b.Stamp && a.Since == b.Since &&
		a.Imported == b.Imported && slices.Equal(a.Evidence, b.Evidence)
}
