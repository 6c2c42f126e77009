package replica

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/testenv"
)

func (g *registry) raftLogHas(i int, data []byte) bool {
	file, _ := os.ReadFile(filepath.Join(g.data(i), "raft", "wal"))
	return bytes.Contains(file, data)
}

// eraseAt saves an erasure of a holder's details, and waits until some replicas have stored it and carried it out.
func (g *registry) eraseAt(holder savedChange, details entry.Document, places ...int) savedChange {
	key := document.Key{Index: uint64(holder.index), Hash: details.Hash()}
	erasure := g.save(places[0], g.sign(&entry.Erase{Holder: holder.Change.ID(), Index: key.Index, Document: key.Hash}, testKey("ACME")))
	for _, i := range places {
		g.eventually("it is erased", func() bool {
			stored := storedCheckpoint(g.chain, g.at(i).archive)
			return g.at(i).archive.Documents.Erased(key) && stored.note != nil && stored.note.Size > uint64(erasure.index)
		})
	}
	return erasure
}

func TestAReplicaThatRejoinsIsNotSentAnErasedDocument(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	away := g.follower()
	g.stop(away)
	a, b := (away+1)%3, (away+2)%3
	details := entry.NewDocument([]byte("a home address"))
	acme := g.save(a, g.enrol("ACME", details))
	g.eraseAt(acme, details, a, b)
	g.start(away)
	g.stop(a) // so that the next round needs it
	g.hold(acme, g.save(away, g.fresh()))
	if g.raftLogHas(away, details) {
		t.Error("its Raft log has the document")
	}
}

func TestABlankedRoundKeepsItsLengthAndParses(t *testing.T) {
	for _, around := range []int{200, 1<<14 + 70, 1<<21 + 70} { // where a length's prefix grows
		for length := around - 10; length < around+10; length++ {
			command := blankRound(length)
			if rd, err := parseRound(command[1:]); err != nil || len(command) != length || rd.from.Size != 0 {
				t.Fatalf("%d bytes gave %d: %v", length, len(command), err)
			}
		}
	}
}

func TestOnlyAStoredRoundWithAnErasedDocumentIsBlanked(t *testing.T) {
	details := []byte("a home address")
	rd := &round{entries: [][]byte{{1}, {2}}, documents: []document.Document{{Data: details}}}
	rd.from.Size, rd.to.Size = 5, 7
	snapshot := appendList(nil, [][]byte{{commandHolds}, rd.command()})
	for _, c := range []struct {
		erased, want bool
		stored       checkpoint.Tree
	}{
		{true, true, checkpoint.Tree{Size: 9}}, {false, false, checkpoint.Tree{Size: 9}}, {true, false, checkpoint.Tree{Size: 5}},
		{true, true, rd.to}, // the erasure's own checkpoint may have found no room
		{true, false, checkpoint.Tree{Size: 6}}, {true, false, checkpoint.Tree{Size: 7, Root: checkpoint.Hash{1}}},
	} {
		b := blanker{erased: func(document.Key) bool { return c.erased }, saved: func() checkpoint.Tree { return c.stored }}
		got := b.Snapshot(snapshot)
		if (got != nil) != c.want || c.want && (len(got) != len(snapshot) || bytes.Contains(got, details)) {
			t.Errorf("%+v gives %q", c, got)
		}
	}
}
