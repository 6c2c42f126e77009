package trust_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// rewound drafts the record after e that keeps the first entries of a log.
func rewound(e *trust.Epoch, kept tt.Log, size uint64, note *checkpoint.Signed, edit func(*trust.Record)) *trust.Record {
	r := tt.Recovery(e, e.Record.Head)
	r.Abandoned, r.Cosigned = []checkpoint.Tree{e.Record.Head}, note
	leaves := make([]merkle.Hash, e.Record.Head.Size+1)
	for i := range size {
		leaves[i], _ = kept.Hash(0, i)
	}
	blanks := merkle.Blanks(size, e.Record.Head.Size+1)
	for _, b := range blanks {
		r.Lost = append(r.Lost, trust.Hole{First: b.First(), End: b.End(), Hash: b.Hash})
	}
	hashes := merkle.NewPyramid(0, 0, leaves, blanks)
	r.Head.Size = e.Record.Head.Size + 1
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
		"too few witnesses":              {log: log, size: 13, note: note(log, 13, 9)},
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
		if (err == nil && weight.Rewind.Word() != "") != c.want || weight.Complete {
			t.Errorf("%s: %+v, %v", name, weight, err)
		}
	}
}

// Nine lie, some are retired, and the honest ones that the closing record did not hear may sign anything afterwards.
// Others were on a fork when they answered.
func TestNoForkOfAClosedEpochIsAPoint(t *testing.T) {
	fork, kept := tt.NewLog(100, 5), 0
	founded := tt.Found(t, tt.Escrowing(40, 25))
	first := founded.Current()
	for seed := range uint64(60) {
		dice := rand.New(rand.NewPCG(seed, 0))
		closing := tt.Recovery(first, log.Tree(20))
		closing.Answers, closing.Config.Witnesses.Members = nil, nil
		var signFork, signTruth []trust.Cosigner
		retired, atHead, unheard := dice.IntN(12), dice.IntN(26), dice.IntN(16)
		for i, role := range dice.Perm(40) {
			w, last := first.Config.Witnesses.Members[i], fork.Tree(15)
			if role < atHead {
				last = log.Tree(20)
			} else if role < 25 {
				last = log.Tree(18)
			}
			if role < 40-unheard {
				a := trust.Answer{Cosigner: w.Name, Tree: last, LogSignature: sig.Signature(tt.Sign(first, last).Signatures[0].Data)}
				a.Sign(closing.Fence, tt.Key(w.Name))
				closing.Answers = append(closing.Answers, a)
			}
			if role >= 25 || role < 9+retired {
				signFork = append(signFork, w)
			}
			if role < 25 {
				signTruth = append(signTruth, w)
			}
			if role < 9 || role >= 9+retired {
				closing.Config.Witnesses.Members = append(closing.Config.Witnesses.Members, w)
			}
		}
		closing.Config.Witnesses.Members = append(closing.Config.Witnesses.Members, tt.Group("new", retired, 1).Members...)
		e := tt.Extend(t, founded, closing).Current()
		if p, ok := e.RewindPointOf(fork.Tree(13), 1, signFork); ok {
			t.Errorf("seed %d: a fork is a point, on the word of %s", seed, p.Word())
		}
		if _, ok := e.RewindPointOf(log.Tree(13), 1, signTruth); ok {
			kept++
		} else if unheard == 15 {
			t.Errorf("seed %d: a bare quorum's answers do not show the true history", seed)
		}
	}
	if kept < 40 {
		t.Errorf("the true history is a point only %d times", kept)
	}
}

func TestARewindsHeadMustEndInItsBlanks(t *testing.T) {
	founded := standard(t)
	e := tt.Extend(t, founded, tt.Recovery(founded.Current(), log.Tree(37))).Current()
	for size := uint64(1); size < 37; size++ {
		r := rewound(e, log, size, nil, nil)
		if w, err := e.CheckDraft(r); err != nil || w.Rewind.Tree != log.Tree(size) || len(r.LostRanges()) != 1 {
			t.Fatalf("a rewind to %d gives %+v, %v", size, w, err)
		}
		other := tt.NewLog(100, size)
		r.Head = other.Tree(r.Head.Size)
		r.Proofs = e.ProveHead(r, other)
		if _, err := e.CheckDraft(r); err == nil || len(r.Proofs) == 0 {
			t.Errorf("entries pass for the blanks after %d", size)
		}
		if _, err := e.CheckHead(r, r.Proofs); err == nil {
			t.Errorf("in a certificate, entries pass for the blanks after %d", size)
		}
	}
}

func TestABlankReplacesAHoleOfTheSameEntries(t *testing.T) {
	founded := standard(t)
	second := tt.Recovery(founded.Current(), log.Tree(32))
	second.Lost = []trust.Hole{{First: 16, End: 32, Hash: checkpoint.Hash{1}}}
	chain := tt.Extend(t, founded, second)
	r := rewound(chain.Current(), log, 13, nil, nil)
	if hole, _ := tt.Extend(t, chain, r).HoleFrom(16); !hole.IsBlank() || !slices.Contains(r.Lost, hole) {
		t.Errorf("entry 16 is in %+v", hole)
	}
}
