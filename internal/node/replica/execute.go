package replica

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// ErrInvalid means that the log holds something that no honest leader writes.
var ErrInvalid = errors.New("the leader's history breaks the rules, so its keys or its machine may be in other hands: run cadastre audit")

func invalid(index uint64, format string, args ...any) error {
	return fmt.Errorf("entry %d: %s: %w", index, fmt.Sprintf(format, args...), ErrInvalid)
}

// A logged is a change, parsed, and its place in the log.
type logged struct {
	*entry.Change
	id    entry.ID
	index uint64
	// order marks a submission that is one, and so is not the same change as a copy without the trustees' signatures.
	order bool
}

func (c logged) act() *rules.Act {
	return rules.NewAct(c.index, c.id, c.Change, func(int) bool { return true })
}

var verifiers = sync.Pool{New: func() any { return batch.New() }}

// signaturesAtOnce is enough for a sale: the seller, the buyer and the registrar.
const signaturesAtOnce = 4

// badlySigned reports, for each change, whether any of its signatures fails.
func badlySigned(changes []logged) []bool {
	bad := make([]bool, len(changes))
	check := func(first int, part []logged) {
		v, _ := verifiers.Get().(*batch.Verifier)
		defer verifiers.Put(v)
		// Finding a bad signature costs many times as much as checking a good one. So those
		// of a change are checked a few at a time, and none after a bad one.
		for from := 0; ; from += signaturesAtOnce {
			var owners []int
			for i := range part {
				signatures := part[i].Signatures
				for j := from; j < min(from+signaturesAtOnce, len(signatures)) && !bad[first+i]; j++ {
					v.Add(&signatures[j].Key, (*[32]byte)(&part[i].id), &signatures[j].Value)
					owners = append(owners, first+i)
				}
			}
			if len(owners) == 0 {
				return
			}
			for _, position := range v.Verify() {
				bad[owners[position]] = true
			}
		}
	}
	share := max(512, len(changes)/runtime.GOMAXPROCS(0)+1)
	var wg sync.WaitGroup
	for first := share; first < len(changes); first += share {
		wg.Go(func() { check(first, changes[first:min(first+share, len(changes))]) })
	}
	check(0, changes[:min(share, len(changes))])
	wg.Wait()
	return bad
}

// execute checks the entries from index first as a follower must, applies them
// to txn, and returns the changes among them. The seals are the caller's to check.
func execute(txn *state.Txn, chain *trust.Chain, first uint64, entries [][]byte) ([]logged, error) {
	changes := make([]logged, 0, len(entries))
	for i, b := range entries {
		switch index := first + uint64(i); entry.TypeOf(b) {
		case entry.TypeSeal, entry.TypeEpochPart:
		default:
			c, err := entry.ParseChange(b)
			if err != nil {
				return nil, invalid(index, "%v", err)
			}
			changes = append(changes, logged{Change: c, id: c.ID(), index: index})
		}
	}
	if i := slices.Index(badlySigned(changes), true); i >= 0 {
		return nil, invalid(changes[i].index, "a signature is bad")
	}
	epochs := slices.DeleteFunc(slices.Clone(chain.Epochs()), func(e *trust.Epoch) bool {
		return e.Record.Kind != trust.Upkeep || e.Record.Head.Size < first
	})
	openEpochsBefore := func(end uint64) {
		for ; len(epochs) > 0 && epochs[0].Record.Head.Size < end; epochs = epochs[1:] {
			rules.OpenEpoch(txn, epochs[0].Effect())
		}
	}
	for _, c := range changes {
		openEpochsBefore(c.index + 1) // a record takes effect just before the entry at its head
		if out := rules.Apply(txn, c.act()); !out.Clean() {
			return nil, invalid(c.index, "%v", out.Err())
		}
	}
	openEpochsBefore(first + uint64(len(entries)))
	return changes, nil
}

// follow checks a leader's round against the sealed state before it, and returns the sealed state after.
func follow(from *sealedState, chain *trust.Chain, rd *round) (*sealedState, error) {
	txn := from.state.Begin()
	changes, err := execute(txn, chain, from.size(), rd.entries)
	if err != nil {
		return nil, err
	}
	want := [][]byte{entry.Seal(txn.Root())}
	if len(rd.record) > 0 {
		if len(changes) > 0 {
			return nil, invalid(changes[0].index, "it is a change, in the round that opens an epoch")
		}
		want = append(entry.EpochParts(rd.record), want...)
	}
	if !slices.EqualFunc(rd.entries[len(changes):], want, bytes.Equal) {
		return nil, invalid(rd.to.Size-1, "the round does not end in the seal of the state that its changes give")
	}
	p := &sealedState{chain: chain, tree: rd.to, state: txn.Commit(), round: rd, changes: make(map[entry.ID]uint64, len(changes))}
	brought := map[document.Key]bool{}
	for _, d := range rd.documents {
		brought[d.Key] = entry.Document(d.Data).Hash() == d.Hash
	}
	for _, c := range changes {
		p.changes[c.keyIn(from.epoch())] = c.index
		for _, needed := range c.Documents() {
			if !brought[document.Key{Index: c.index, Hash: needed.Hash}] {
				return nil, invalid(c.index, "its document %s is missing", needed.Hash)
			}
		}
	}
	return p, nil
}

// grow returns the tree that entries make when they follow the log's first size.
func grow(log *logstore.Log, size uint64, entries [][]byte) (checkpoint.Tree, error) {
	edge, err := merkle.EdgeOf(log, 0, size)
	for _, b := range entries {
		edge.Append(merkle.Leaf(b))
	}
	return checkpoint.Tree{Size: edge.Size(), Root: edge.Root()}, err
}

// replay advances s, the state at size first, over the log up to the seal at end-1.
func replay(log *logstore.Log, chain *trust.Chain, s *state.State, first, end uint64) (*state.State, error) {
	txn := s.Begin()
	for at := first; at < end; {
		// The state may keep slices of the entries, so each read gets its own buffer.
		entries, err := log.Read(at, step(at, end), new(segment.Buffer))
		if err == nil {
			_, err = execute(txn, chain, at, entries)
		}
		if err != nil {
			return nil, err
		}
		at += uint64(len(entries))
	}
	s = txn.Commit()
	return s, checkSeal(log, s, end)
}

// checkSeal checks that the log's entry before end seals s.
func checkSeal(log *logstore.Log, s *state.State, end uint64) error {
	seal, err := log.Entry(end - 1)
	if err == nil && !bytes.Equal(seal, entry.Seal(s.Root())) {
		return invalid(end-1, "it is not the seal of the state there")
	}
	return err
}

// step is how many entries to read from at, so as to stop at a block's end or at end. A whole chunk may be huge.
func step(at, end uint64) int {
	return int(min(end-at, segment.BlockSize-at%segment.BlockSize))
}
