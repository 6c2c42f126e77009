// Package notices writes, from a finished recovery, a notice for each holder that it affects.
package notices

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/signers"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// maxUndone is the most changes of its holder's that one notice lists.
const maxUndone = 10_000

// A Recovery is a finished one, with all that its notices are made from.
type Recovery struct {
	*certificate.Verified
	bare     *certificate.Certificate
	verdicts *history.Quarantine
	state    *state.State
	tree     *stitch.Tree
	// earlier holds the indexes of the verdicts that an earlier recovery's notices told of.
	earlier map[uint64]bool
	// forgers are those that the findings list. After a flood, the verdicts show more.
	forgers       map[sig.PublicKey]bool
	provesForgery func(index uint64, fault rules.Fault) bool
}

// A Letter is one holder's notice, with the changes that it offers for signing.
type Letter struct {
	*notice.Notice
	File   []byte
	Drafts []*entry.Change
}

// a tally is what one pass over the verdicts finds.
type tally struct {
	undone map[entry.HolderID][]uint64
	more   map[entry.HolderID]bool
	// forgers are the keys that signed a proven forgery.
	forgers map[sig.PublicKey]bool
}

// Write calls send with each affected holder's letter, in order of id. It has checked each as its reader will.
func (r *Recovery) Write(ctx context.Context, send func(*Letter) error) error {
	t, err := r.count(ctx)
	if err != nil {
		return err
	}
	drafted, err := r.redraft(ctx, t)
	if err != nil {
		return err
	}
	for _, id := range slices.SortedFunc(maps.Keys(t.undone), func(a, b entry.HolderID) int { return slices.Compare(a[:], b[:]) }) {
		if err := ctx.Err(); err != nil {
			return err
		}
		letter, err := r.letter(ctx, id, t, drafted)
		if err != nil {
			return fmt.Errorf("the notice for holder %s: %w", id, err)
		}
		if err := send(letter); err != nil {
			return err
		}
	}
	return nil
}

func (r *Recovery) count(ctx context.Context) (*tally, error) {
	t := &tally{map[entry.HolderID][]uint64{}, map[entry.HolderID]bool{}, maps.Clone(r.forgers)}
	var fresh []uint64
	for v := range r.verdicts.All() {
		if !r.earlier[v.Index] {
			fresh = append(fresh, v.Index)
		}
	}
	verdicts := r.verdicts.Finder()
	err := r.eachChange(ctx, fresh, func(index uint64, change *entry.Change) {
		t.add(change, index)
		if v := verdicts.Find(index); v.Class == verdict.Unauthorized && r.provesForgery(index, v.Fault) {
			for _, key := range signers.Of(change) {
				t.forgers[key] = true
			}
		}
	})
	if err != nil {
		return nil, err
	}
	for _, record := range notice.Untold(r.Chain, r.Record.Epoch) {
		removal := entry.Stamp{Seen: record.Head.Size}
		for id := range r.state.Holders() {
			for _, theft := range record.Ruling.Stolen {
				if c := r.state.Contact(id, theft.Key); !c.Live && c.Floor == removal && t.undone[id] == nil {
					t.undone[id] = []uint64{}
				}
			}
		}
	}
	return t, r.verdicts.Err()
}

func (t *tally) add(change *entry.Change, index uint64) {
	for _, id := range change.Parties() {
		list := t.undone[id]
		if len(list) == maxUndone {
			t.more[id] = true
		} else if len(list) == 0 || list[len(list)-1] != index { // a change may name a holder twice
			t.undone[id] = append(list, index)
		}
	}
}

func (r *Recovery) isLost(index uint64) bool {
	for _, record := range r.Chain.Records(1) {
		for _, hole := range record.Lost {
			if hole.First <= index && index < hole.End {
				return true
			}
		}
	}
	return false
}

func (r *Recovery) letter(ctx context.Context, id entry.HolderID, t *tally, drafted map[uint64][]*entry.Change) (_ *Letter, err error) {
	f := &notice.File{Format: notice.Format, Holder: id, Certificate: r.bare, Roster: r.state.ProveRoster(id), More: t.more[id]}
	letter := new(Letter)
	needed := map[uint64]bool{}
	need := func(index uint64) (*history.Item, error) {
		if r.isLost(index) {
			return nil, nil
		}
		needed[index] = true
		return &history.Item{Index: index, Verdict: r.verdicts.Find(index)}, nil
	}
	for _, index := range t.undone[id] {
		needed[index] = true
		_, _ = history.FindCauses(r.verdicts.Find(index), need) // need never fails
		if drafts := drafted[index]; drafts != nil {
			f.Drafted, letter.Drafts = append(f.Drafted, index), append(letter.Drafts, drafts...)
		}
	}
	f.Entries, err = readEach(ctx, r.tree, slices.Sorted(maps.Keys(needed)), r.prove)
	if err != nil {
		return nil, err
	}
	if letter.Notice, err = f.Check(r.Verified); err != nil {
		return nil, err
	}
	letter.File, err = f.Marshal()
	return letter, err
}

func (r *Recovery) prove(reader *stitch.Reader, index uint64) (history.Logged, error) {
	proof, err := merkle.ProveInclusion(r.tree, index, r.tree.Size())
	if err != nil {
		return history.Logged{}, fmt.Errorf("proving entry %d: %w", index, err)
	}
	return history.Logged{Index: index, Entry: reader.Entry(index), Proof: proof, Quarantine: r.verdicts.Around(index)}, nil
}
