package replica

import (
	"bytes"
	"slices"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/store/archive/document"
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

func FuzzReadParcel(f *testing.F) {
	change := &entry.Change{Op: &entry.Withdraw{}}
	change.Sign(registrarKey)
	encode := func(a attempt, batches ...[]server.Submission) []byte {
		b := appendRequests(a)
		for _, batch := range batches {
			b = appendBatch(b, batch)
		}
		return b
	}
	batch := []server.Submission{{Change: change, Documents: [][]byte{make([]byte, entry.SaltSize), {1}}}}
	f.Add(encode(attempt{7, 8, 9}, batch, batch))
	cut := []server.Submission{{Change: change, Documents: [][]byte{{1}, make([]byte, entry.SaltSize)}}}
	f.Add(encode(attempt{7, 8, 9}, cut, batch))
	f.Fuzz(func(t *testing.T, body []byte) {
		p, err := readParcel(bytes.NewReader(body), parcelChanges)
		if err != nil {
			return
		}
		// Only the documents after a short one may be missing. With those put back, it must encode as it came.
		in := codec.NewReader(body)
		_, _, _ = in.Uint(), in.Uint(), in.Uint()
		for _, batch := range p.batches {
			in.Uint()
			for i, s := range batch {
				in.Bytes()
				sent := readList(&in)
				if short := slices.IndexFunc(sent, func(d []byte) bool { return len(d) < entry.SaltSize }); short >= 0 {
					batch[i].Documents = append(s.Documents, sent[short+1:]...)
				}
			}
		}
		if !bytes.Equal(encode(p.attempt, p.batches...), body) {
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

func TestNoLeaderRefusesAChangeInDoubt(t *testing.T) {
	for _, refusal := range []decision{undone(errOverloaded), undone(errBadSignature), undone(errNoLeader)} {
		var history lead.Doubt
		weigh(&history, lead.Moment{}, undone(errNotLeading))
		if got := weigh(&history, lead.Moment{}, refusal); got != refusal {
			t.Errorf("with no attempt lost, %+v became %+v", refusal, got)
		}
		weigh(&history, lead.Moment{}, inDoubt(errTooSlow))
		weigh(&history, lead.Moment{}, undone(errNotLeading))
		if got := weigh(&history, lead.Moment{}, refusal); got.Outcome != api.Unknown {
			t.Errorf("after a lost attempt, %+v became %+v", refusal, got)
		}
		if saved := (decision{Outcome: api.Saved, Index: 7}); weigh(&history, lead.Moment{}, saved) != saved {
			t.Error("a doubt hides that the change was saved")
		}
	}
}
