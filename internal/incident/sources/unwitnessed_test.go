package sources

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
)

// An invented log has whatever entry a function gives, and stores no hash.
type invented struct {
	logstore.Source
	size  uint64
	entry func(index uint64) []byte
}

func (l invented) Size() uint64 { return l.size }

func (invented) Hash(int, uint64) (merkle.Hash, error) { return merkle.Hash{}, nil }

func (invented) Hashes(int, uint64, int) ([]merkle.Hash, error) { return nil, nil }

func (l invented) Read(first uint64, count int, _ *segment.Buffer) ([][]byte, error) {
	entries := make([][]byte, count)
	for i := range entries {
		entries[i] = l.entry(first + uint64(i))
	}
	return entries, nil
}

func TestAMovedChangeIsNotCalledUnwitnessedWhenTooManyMovedToRemember(t *testing.T) {
	testenv.Slow(t)
	const size = maxMoved + segment.ChunkSize
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	change := func(n uint64) []byte {
		return (&entry.Change{Context: chain.Current().Context, Stamp: entry.Stamp{Seq: n}, Op: &entry.Erase{Index: 1}}).Bytes()
	}
	// The copy has lost the whole head, and far beyond it holds its last change and a new one.
	const far = size + 8*segment.ChunkSize
	forked := invented{size: logstore.MaxSize, entry: func(index uint64) []byte {
		if index != far && index != far+1 {
			return nil
		}
		return change(index - far + size - 1)
	}}
	c, edge := new(provenlog.Copies), new(merkle.Edge)
	for n := range uint64(size) {
		edge.Append(merkle.Leaf(change(n)))
	}
	for _, log := range []invented{{size: size, entry: change}, forked} {
		c.Opened = append(c.Opened, provenlog.NewSource(t.Context(), &archive.Copy{Log: log}))
	}
	tree := stitch.NewPool(t.Context(), c.Opened[0]).Prove(size, edge.Root(), stitch.Quick)
	found, more := unwitnessed(t.Context(), c, chain, tree, []uint64{size, 0})
	if len(found) != 1 || found[0].Index != far+1 || !more {
		t.Errorf("found %+v; more: %t", found, more)
	}
}
