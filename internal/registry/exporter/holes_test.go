package exporter

import (
	"testing"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestAGivenUpEntryOfTheFoundingEndsNoExport(t *testing.T) {
	r := newRegistry(t, samples...)
	entries := must(r.archive.Log.Read(0, int(r.tree.Size), new(segment.Buffer)))
	for index := range r.tree.Size - 2 { // the record, the import and the first seal
		hole := trust.Hole{First: index, End: index + 1, Hash: merkle.Leaf(entries[index])}
		record := trusttest.Recovery(r.chain.Current(), r.tree)
		record.Lost = []trust.Hole{hole}
		held := stitch.NewSparse("copy")
		held.AddEntries(0, entries[:index]...)
		held.AddHash(stitch.Span{First: hole.First, End: hole.End}, hole.Hash)
		held.AddEntries(index+1, entries[index+1:]...)
		l := r.open()
		l.chain = trusttest.Extend(t, r.chain, record)
		l.proven = provenlog.NewLog(stitch.NewPool(t.Context(), held).Prove(r.tree.Size, r.tree.Root, stitch.Exhaustive), provenlog.Lost(record))
		replayed := must(replay.Replay(t.Context(), replay.Log{Size: r.tree.Size, Epochs: r.chain.Effects(), NewReader: l.proven.NewWholeReader}, replay.Options{}))
		founded, err := l.readFounding(replayed)
		if err != nil {
			t.Errorf("without entry %d: %v", index, err)
		}
		for name, id := range founded.names {
			if _, ok := replayed.State.Holder(id); !ok {
				t.Errorf("without entry %d, %s names a holder that was never imported", index, name)
			}
		}
	}
}

func (r *registry) founded() founding {
	l := r.open()
	return must(l.readFounding(must(l.replay(r.t.Context(), l.head.Number))))
}
