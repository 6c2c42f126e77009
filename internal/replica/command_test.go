package replica

import (
	"bytes"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/server"
)

func FuzzParseRound(f *testing.F) {
	rd := round{to: checkpoint.Tree{Size: 1}, entries: [][]byte{{1}}, documents: []document.Document{{Data: []byte("x")}}}
	f.Add(rd.command()[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		if rd, err := parseRound(body); err == nil && !bytes.Equal(rd.command()[1:], body) {
			t.Fatalf("%x is another encoding of %x", body, rd.command()[1:])
		}
	})
}

func FuzzParseForward(f *testing.F) {
	change := &entry.Change{Op: &entry.Withdraw{}}
	change.Sign(registrarKey)
	f.Add(appendForward(attempt{7, 8, 9}, []server.Submission{{Change: change, Documents: [][]byte{{1}}}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		if a, batch, err := parseForward(body); err == nil && !bytes.Equal(appendForward(a, batch), body) {
			t.Fatalf("%x is not the one encoding of its batch", body)
		}
	})
}

func TestRecentChangesNeverClaimWhatTheyDropped(t *testing.T) {
	var recent recentChanges
	recent.reset(10)
	id := func(index uint64) entry.ID { return entry.ID{byte(index), byte(index >> 8), byte(index >> 16)} }
	const stride = generation / 3
	for index := uint64(10); index < 4*generation; index += stride {
		recent.add(map[entry.ID]uint64{id(index): index}, index+stride)
	}
	for index := uint64(10); index < 4*generation; index += stride {
		if got, ok, from := recent.search(id(index)); ok != (index >= from) || ok && got != index || from == 10 {
			t.Fatalf("entry %d: found %v at %d, complete from %d", index, ok, got, from)
		}
	}
}

func TestChangeInDoubtIsRefusedOnlyByALeaderThatKnows(t *testing.T) {
	const leapt = 5 + 1<<20
	stall, fault := undone(errOverloaded), undone(errBadSignature)
	for _, c := range []struct {
		lostIn  []uint64
		term    uint64
		refusal decision
		stands  bool
	}{
		{nil, leapt, stall, true},
		{[]uint64{5}, 5, fault, true},
		{[]uint64{5}, 5, stall, true},
		{[]uint64{6}, 5, fault, false},
		{[]uint64{6}, 5, stall, false},
		{[]uint64{5, 7}, 6, stall, false},
		{[]uint64{5}, 6, stall, true},
		{[]uint64{5}, leapt, stall, false},
		{[]uint64{5}, leapt, fault, true},
		{[]uint64{5, leapt}, leapt + 1, stall, false},
		{[]uint64{leapt}, leapt + 1, stall, true},
	} {
		var history doubt
		for _, term := range c.lostIn {
			history.weigh(inDoubt(errTooSlow), term)
		}
		if got := history.weigh(c.refusal, c.term); (got == c.refusal) != c.stands {
			t.Errorf("lost in terms %v and refused in %d, it is %+v", c.lostIn, c.term, got)
		}
	}
}
