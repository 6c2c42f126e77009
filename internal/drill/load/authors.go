package load

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// authors is what the senders of updates share.
type authors struct {
	// keys has each holder's, or nil if the trustees cannot act for it.
	keys     []*sig.PrivateKey
	writable []int32 // records
	// busy marks the writable records with an update under way. A member waits
	// for one edit of a record before sending the next.
	busy []atomic.Bool

	mu        sync.Mutex
	temporary map[entry.Name]bool // being created, or not yet deleted
	deletable []update
}

// prepareUpdates gives the holders keys, and a small registry more records.
// Both last, so a later run finds nothing to do.
func (r *run) prepareUpdates(ctx context.Context) error {
	if i := slices.IndexFunc(r.catalog.holders, mayBeReal); r.OnlyPopulated && i >= 0 {
		return fmt.Errorf("holder %q does not come from populate, and updates give every holder a key and edit its records for good. "+
			"If this registry exists to be tested, add --write-to %s", r.catalog.holders[i].handle, r.client.Chain().Name())
	}
	r.authors = &authors{temporary: map[entry.Name]bool{}}
	if err := r.bindKeys(ctx); err != nil {
		return err
	}
	const seconds, most = 4, 50_000
	if added := r.moreRecords(min(most, seconds*r.Updates) - len(r.writable())); len(added) > 0 {
		r.Log.Printf("Creating %d records to update.", len(added))
		err := r.save(ctx, added)
		if err == nil {
			r.catalog, err = survey(ctx, r.client, r.Except...)
		}
		if err != nil {
			return err
		}
	}
	r.authors.writable = r.writable()
	if len(r.authors.writable) == 0 {
		return errors.New("no holder for which the trustees may act holds any numbers: import some")
	}
	r.authors.busy = make([]atomic.Bool, len(r.authors.writable))
	return nil
}

var populatedHandle = regexp.MustCompile(`^MEMBER-\d+$`)

func mayBeReal(h holder) bool { return h.id != entry.Pool && !populatedHandle.MatchString(h.handle) }

func (r *run) bindKeys(ctx context.Context) error {
	queries := make([]state.Query, len(r.catalog.holders))
	for i, h := range r.catalog.holders {
		queries[i] = state.Query{Kind: state.QueryHolder, Holder: h.id}
	}
	answers, err := r.client.LookupMany(ctx, queries)
	if err != nil {
		return err
	}
	r.authors.keys = make([]*sig.PrivateKey, len(answers))
	stolen := stolenKeys(r.client.Chain())
	var imported, enrolled []entry.Binding
	for i, a := range answers {
		if a.Holder == nil || !a.Holder.LastResort {
			continue
		}
		key := r.keyOf(a.Holder.ID, stolen)
		r.authors.keys[i] = key
		switch binding := (entry.Binding{Holder: a.Holder.ID, Key: key.Public()}); {
		case slices.ContainsFunc(a.Holder.Contacts, func(c state.Contact) bool { return c.Key == key.Public() }):
		case a.Holder.Imported:
			imported = append(imported, binding)
		default:
			enrolled = append(enrolled, binding)
		}
	}
	// One stolen signature has an order refused, however many others it has.
	trustees := slices.DeleteFunc(slices.Clone(r.Trustees), func(key *sig.PrivateKey) bool { return stolen[key.Public()] })
	var orders []*client.Change
	// Only imported holders may share an order.
	for _, some := range slices.AppendSeq(slices.Collect(slices.Chunk(imported, 256)), slices.Chunk(enrolled, 1)) {
		orders = append(orders, r.signed(&entry.BindKeys{Bindings: some}, trustees...))
	}
	return r.save(ctx, orders)
}

// keyOf returns the same key for a holder in every run, until a ruling calls it stolen. Then the next takes its place.
func (r *run) keyOf(holder entry.HolderID, stolen map[sig.PublicKey]bool) *sig.PrivateKey {
	for seed := r.Trustees[0].Seed(); ; {
		seed = entry.Sum("cadastre/load-key/v1\n", slices.Concat(seed[:], holder[:]))
		if key := sig.KeyFromSeed(seed); !stolen[key.Public()] {
			return key
		}
	}
}

func stolenKeys(chain *trust.Chain) map[sig.PublicKey]bool {
	stolen := map[sig.PublicKey]bool{}
	for _, record := range chain.Records(0) {
		for _, theft := range record.Ruling.Stolen {
			stolen[theft.Key] = true
		}
	}
	return stolen
}

func (r *run) writable() (list []int32) {
	for i, record := range r.catalog.records {
		if record.holder >= 0 && r.authors.keys[record.holder] != nil {
			list = append(list, int32(i))
		}
	}
	return list
}

// moreRecords drafts up to want assignments of one number, from each holding in turn.
func (r *run) moreRecords(want int) (changes []*client.Change) {
	open := slices.Clone(r.catalog.holdings)
	for round := uint64(0); len(changes) < want && len(open) > 0; round++ {
		offset := number.From64(round)
		open = slices.DeleteFunc(open, func(h holding) bool { return r.authors.keys[h.holder] == nil || h.Span().Less(offset) })
		for _, h := range open {
			name := entry.Name{Kind: entry.KindAssignment, Range: number.Single(h.Family, h.Last.Sub(offset))}
			if _, exists := r.catalog.find(name); !exists && len(changes) < want {
				op := r.recordOp(entry.CodeCreateRecord, h.holder, name, "descr", "Created to be updated under load")
				changes = append(changes, r.signed(op, r.authors.keys[h.holder]))
			}
		}
	}
	return changes
}

func (r *run) recordOp(action entry.Code, holder int32, name entry.Name, field, value string) *entry.RecordOp {
	op := &entry.RecordOp{Action: action, Holder: r.catalog.holders[holder].id, Name: name, Addresses: name.Range}
	if field != "" {
		op.Fields = op.Fields.With(field, value)
	}
	return op
}

func (r *run) signed(op entry.Op, keys ...*sig.PrivateKey) *client.Change {
	change := r.client.DraftAt(r.client.Head(), op)
	for _, key := range keys {
		change.Sign(key)
	}
	return change
}

func (r *run) save(ctx context.Context, changes []*client.Change) error {
	for _, result := range r.client.SubmitMany(ctx, changes) {
		if result.Err != nil {
			return result.Err
		}
	}
	return nil
}
