package wire

import (
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// randomRoutines returns chunks with so many routines each, and the changes that those stand for.
func randomRoutines(t *testing.T, counts ...int) (chunks []*stage.Chunk, changes [][]*entry.Change) {
	dice := rand.New(rand.NewPCG(3, 4))
	some := func() uint64 { return dice.Uint64() >> dice.IntN(65) }
	name := func() (h entry.Hash) {
		binary.BigEndian.PutUint64(h[1:], some())
		h[0] = 1
		return h
	}
	key := func() sig.PublicKey { return sig.PublicKey(name()) }
	plan := (&stage.Plan{Ruled: []rules.Epoch{{}}, Shards: 1}).Prepare()
	for n, count := range counts {
		c := &stage.Chunk{First: uint64(n+1) * stage.ChunkSize, Ordered: stage.Entries{}.AddOther(0, []byte("other"))}
		var list []*entry.Change
		for place := uint16(1); len(list) < count; place++ {
			transfer := &entry.Transfer{From: name(), To: name(), KeepAssignments: dice.IntN(2) == 0, Expires: some()}
			transfer.Range = []number.Range{
				number.Prefix(number.IPv6, number.Number{Hi: dice.Uint64()}, dice.IntN(65)),
				number.Prefix(number.IPv4, number.From64(uint64(dice.Uint32())), dice.IntN(33)),
				number.Single(number.ASN, number.From64(uint64(dice.Uint32()))),
			}[dice.IntN(3)]
			for range dice.IntN(4) {
				transfer.Evidence = append(transfer.Evidence, name())
			}
			details := []entry.Hash{{}, name()}[dice.IntN(2)]
			change := &entry.Change{Stamp: entry.Stamp{Seen: dice.Uint64N(c.Index(place) + 1), Seq: some()}, Op: []entry.Op{
				transfer,
				&entry.AddContact{Holder: name(), Contact: entry.Contact{Key: key(), Roles: entry.Roles(dice.IntN(8)), Details: details}},
				&entry.RemoveContact{Holder: name(), Key: key()},
				&entry.SetRole{Holder: name(), Key: key(), Role: 1 << dice.IntN(3), Grant: dice.IntN(2) == 0},
				&entry.SetDetails{Holder: name(), Key: key(), Details: details},
			}[dice.IntN(5)]}
			for i := range 1 + dice.IntN(5) {
				change.Signatures = append(change.Signatures, entry.Signature{Key: key()})
				change.Signatures[i].Key[31] = byte(i)
			}
			if !c.AddRoutine(plan, place, change) {
				t.Fatalf("%v is no routine", change.Op)
			}
			for _, document := range change.Documents() {
				c.Documents = append(c.Documents, stage.Document{Index: c.Index(place), Attachment: document})
			}
			list = append(list, change)
		}
		chunks, changes = append(chunks, c), append(changes, list)
	}
	return chunks, changes
}

func TestRoutinesComeBackAsTheChangesThatTheyStandFor(t *testing.T) {
	// The names' numbers take no byte, and then one, two and three.
	chunks, changes := randomRoutines(t, 0, 5, 500, 30_000, 1)
	names, parts := PackOrdered(chunks)
	var got stage.Chunk
	for n, c := range chunks {
		got.First = c.First
		if err := ReadOrdered(parts[n], names, &got); err != nil {
			t.Fatal(err)
		}
		if len(got.Routines.List) != len(changes[n]) || !slices.Equal(got.Documents, c.Documents) || !reflect.DeepEqual(got.Ordered, c.Ordered) {
			t.Fatalf("chunk %d differs", n)
		}
		for i, change := range changes[n] {
			want := rules.NewAct(c.First+uint64(1+i), change.ID(), change, func(int) bool { return true })
			if act := got.Act(&got.Routines.List[i]); !reflect.DeepEqual(act, want) {
				t.Fatalf("%+v came back as %+v", want, act)
			}
		}
	}
}

func TestOrderedEntriesThatAreCutShortAreRefused(t *testing.T) {
	chunks, _ := randomRoutines(t, 20)
	names, parts := PackOrdered(chunks)
	for length := range parts[0] {
		if ReadOrdered(parts[0][:length], names, &stage.Chunk{First: chunks[0].First}) == nil {
			t.Fatalf("%d of %d bytes passed for a chunk", length, len(parts[0]))
		}
	}
	if ReadOrdered(parts[0], names[:len(names)-1], &stage.Chunk{First: chunks[0].First}) == nil {
		t.Fatal("a name was missing, and the chunk was read")
	}
}
