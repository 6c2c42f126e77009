package wire

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func TestNoFieldIsAddedWithoutAnEncoding(t *testing.T) {
	// A chunk's Named is left out: only a replay without workers asks for it.
	for _, c := range []struct {
		value  any
		fields int
	}{{stage.Chunk{}, 16}, {stage.Routine{}, 11}, {stage.Batch{}, 3}, {stage.Tuple{}, 9}, {stage.Skip{}, 6}, {rules.Outcome{}, 7}, {rules.Shortfall{}, 6}} {
		if got := reflect.TypeOf(c.value).NumField(); got != c.fields {
			t.Errorf("%T has %d fields, and this package encodes %d: send the new one, and raise the workers' version", c.value, got, c.fields)
		}
	}
}

func TestTuplesOfEveryLengthSurvivePacking(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	some := func() uint64 { return dice.Uint64() >> dice.IntN(65) << (dice.IntN(2) * dice.IntN(64)) }
	var chunks []*stage.Chunk
	for n := range uint64(4) {
		c := &stage.Chunk{First: n * stage.ChunkSize, Records: make([]stage.Batch, 1), Words: make([]byte, 700*stage.WordSize)}
		_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(c.Words)
		if n == 1 {
			c.Words = chunks[0].Words
		}
		c.Bad = []stage.BadSignature{{Index: c.First + 3}, {Index: c.First + 3, N: 2}}
		for range 2000 * (n % 3) {
			c.Records[0].Tuples = append(c.Records[0].Tuples, stage.Tuple{
				Name: some(), Seq: some(), Age: uint32(some()), Word: dice.Uint32N(700), Place: uint16(some()), Length: uint16(some()),
				Shape: 1 + stage.Shape(dice.IntN(int(stage.ShapeIPv6)+64)), Kind: entry.Kind(dice.IntN(2)), Action: entry.CodeCreateRecord + entry.Code(dice.IntN(3)),
			})
		}
		chunks = append(chunks, c)
	}
	chunks[0].Records[0].Tuples = chunks[1].Records[0].Tuples[:9]
	var got Batches
	if err := got.Read(new(Packer).Append(nil, new(stage.Plan), chunks, 0)); err != nil {
		t.Fatal(err)
	}
	word := func(c *stage.Chunk, t *stage.Tuple) []byte {
		return c.Words[int(t.Word)*stage.WordSize:][:stage.WordSize]
	}
	for n, c := range chunks {
		if !reflect.DeepEqual(got.Chunks[n].Bad, c.Bad) || len(got.Batches[n].Tuples) != len(c.Records[0].Tuples) {
			t.Fatalf("chunk %d differs", n)
		}
		for i, want := range c.Records[0].Tuples {
			tuple := got.Batches[n].Tuples[i]
			sameWord := bytes.Equal(word(&got.Chunks[n], &tuple), word(c, &want))
			if tuple.Word = want.Word; tuple != want || !sameWord {
				t.Fatalf("%+v came back as %+v (same word: %t)", want, tuple, sameWord)
			}
		}
	}
}

func TestSkipKeepsAllThatAJudgeReads(t *testing.T) {
	block := number.IPv4.All()
	op := &entry.RecordOp{Action: entry.CodeEditRecord, Holder: entry.HolderID{1}, Name: entry.Name{Range: block}, Addresses: block, Fields: entry.Fields{}.With("descr", "x")}
	out := rules.Outcome{
		Effect: true, Order: true, Fault: rules.NoAuthority, Misses: []rules.Miss{{Range: block, Fault: rules.Voided}}, Moved: []number.Range{block},
		Shortfalls: []rules.Shortfall{{Holder: op.Holder, Role: entry.RoleEdit, Absent: true, Have: 1, Need: 2, Others: []sig.PublicKey{{9}}}},
	}
	act := &rules.Act{Index: 7, ID: entry.ID{2}, Context: entry.Hash{3}, Stamp: entry.Stamp{Seen: 4, Seq: 5}, Op: op, Signers: []sig.PublicKey{{6}}}
	want := []stage.Skip{{Act: act, Outcome: out, Unruled: &out}, {Act: act, Repair: true, Remark: &stage.Reasons{Voided: true, Rival: entry.HolderID{8}}}}
	got, err := ReadSkips(nil, AppendSkips(nil, want))
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v: %v", got, err)
	}
}

func TestAChunkKeepsItsGaps(t *testing.T) {
	want := stage.Gaps{{First: stage.ChunkSize, End: stage.ChunkSize + 1}, {First: stage.ChunkSize + 256, End: 2 * stage.ChunkSize}}
	names, parts := PackOrdered([]*stage.Chunk{{First: stage.ChunkSize, Gaps: want}})
	got := stage.Chunk{First: stage.ChunkSize, Gaps: stage.Gaps{{First: 1, End: 2}}}
	if err := ReadOrdered(parts[0], names, &got); err != nil || !reflect.DeepEqual(got.Gaps, want) {
		t.Errorf("got %v: %v", got.Gaps, err)
	}
}
