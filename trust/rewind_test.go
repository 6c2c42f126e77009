package trust_test

import (
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// rewound drafts the record after e that keeps the first entries of a log.
func rewound(e *trust.Epoch, kept tt.Log, size uint64, note *checkpoint.Signed, edit func(*trust.Record)) *trust.Record {
	r := tt.Recovery(e, e.Record.Head)
	r.Abandoned, r.Cosigned = []checkpoint.Tree{e.Record.Head}, note
	leaves := make([]merkle.Hash, e.RewoundSize())
	for i := range size {
		leaves[i], _ = kept.Hash(0, i)
	}
	blanks := merkle.Blanks(size, e.RewoundSize())
	for _, b := range blanks {
		r.Lost = append(r.Lost, trust.Hole{First: b.First(), End: b.End(), Hash: b.Hash})
	}
	hashes := merkle.NewPyramid(0, 0, leaves, blanks)
	r.Head.Size = e.RewoundSize()
	r.Head.Root, _ = merkle.Root(hashes, r.Head.Size)
	if edit != nil {
		edit(r)
	}
	r.Proofs = e.ProveHead(r, hashes)
	return r
}

func TestARewindKeepsOnlyAHistoryThatWasSaved(t *testing.T) {
	founded, fork := standard(t), tt.NewLog(100, 5)
	first := founded.Current()
	note := func(l tt.Log, size uint64, witnesses int) *checkpoint.Signed {
		return tt.Cosign(tt.Sign(first, l.Tree(size)), time.Unix(1e9, 0), first.Config.Witnesses.Members[:witnesses]...)
	}
	replace := func(witnesses int) func(*trust.Record) {
		return func(r *trust.Record) {
			r.Config.Witnesses.Members = append(tt.Group("new", witnesses, 1).Members, r.Config.Witnesses.Members[witnesses:]...)
		}
	}
	for name, c := range map[string]struct {
		log           tt.Log
		size          uint64
		note          *checkpoint.Signed
		second, draft func(*trust.Record)
		want          bool
	}{
		"a witnessed backup":             {log: log, size: 13, note: note(log, 13, 25), want: true},
		"the head of a record":           {log: log, size: 20, want: true},
		"no note":                        {log: log, size: 13},
		"too few witnesses":              {log: log, size: 13, note: note(log, 13, 24)},
		"other entries than the note's":  {log: fork, size: 13, note: note(log, 13, 25)},
		"more entries than the note's":   {log: log, size: 14, note: note(log, 13, 25)},
		"past the end of its epoch":      {log: log, size: 21, note: note(log, 21, 25)},
		"another tree than the record's": {log: fork, size: 20, note: note(fork, 20, 25)},
		"ten signers are in office":      {log: log, size: 13, note: note(log, 13, 25), second: replace(15), want: true},
		"nine signers are in office":     {log: log, size: 13, note: note(log, 13, 25), second: replace(16)},
		"its end was given up":           {log: log, size: 13, note: note(log, 13, 25), second: func(r *trust.Record) { r.Lost = []trust.Hole{{First: 12, End: 16}} }},
		"its branch was given up":        {log: log, size: 13, note: note(log, 13, 25), second: func(r *trust.Record) { r.Abandoned = []checkpoint.Tree{log.Tree(13)} }},
		"a blank is not declared":        {log: log, size: 13, note: note(log, 13, 25), draft: func(r *trust.Record) { r.Lost = r.Lost[1:] }},
		"no branch is declared":          {log: log, size: 13, note: note(log, 13, 25), draft: func(r *trust.Record) { r.Abandoned = nil }},
	} {
		second := tt.Recovery(first, log.Tree(20))
		if c.second != nil {
			c.second(second)
		}
		chain := tt.Extend(t, founded, second)
		e := tt.Extend(t, chain, tt.Recovery(chain.Current(), log.Tree(32))).Current()
		r := rewound(e, c.log, c.size, c.note, c.draft)
		weight, err := e.CheckDraft(r)
		if err == nil {
			err = e.CheckNext(r)
		}
		if (err == nil) != c.want || weight.Complete {
			t.Errorf("%s: %+v, %v", name, weight, err)
		}
	}
}
