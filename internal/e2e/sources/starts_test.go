package sources

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A saleScene has an unapproved enrolment and a lapsed sale before two bases. After those, ALPHA sells to BETA in a tile that can be lost, and BETA to GAMMA.
type saleScene struct {
	*boardScene
	lapsed uint64
	tile   merkle.Subtree
	voids  []rules.Void
}

const firstBase, secondBase = chunk + 100, 2*chunk + 100

func newSaleScene(t *testing.T) *saleScene {
	s := &saleScene{boardScene: &boardScene{registry: found(t), pieces: basestore.Folder(t.TempDir())}, tile: merkle.Subtree{Level: segment.TileLevel, N: 3 * chunk >> segment.TileLevel}}
	s.approvers = []string{"registrar-1"}
	alpha, beta, gamma := s.enrol("ALPHA"), s.enrol("BETA"), s.enrol("GAMMA")
	s.do(&entry.AddNumbers{Range: block}, "registrar-1")
	s.do(&entry.Transfer{From: entry.Pool, To: alpha, Range: block}, "registrar-1", "ALPHA")
	enrolAt := func(index int) {
		s.sealUpTo(index)
		s.voids = append(s.voids, rules.Void{Index: uint64(index), ID: s.enrol(fmt.Sprint("AT-", index))})
	}
	enrolAt(500)
	s.lapsed = uint64(len(s.log))
	s.do(&entry.Transfer{From: alpha, To: beta, Range: must(number.Parse("10.0.1.0/24")), Expires: 1_000_000}, "registrar-1", "ALPHA", "BETA")
	enrolAt(firstBase + 10)
	s.do(&entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, "UNAPPROVED"), Setup: setup("UNAPPROVED")}, "UNAPPROVED")
	enrolAt(secondBase + 10)
	sold := must(number.Parse("10.0.0.0/24"))
	s.sealUpTo(int(s.tile.First()))
	s.do(&entry.Transfer{From: alpha, To: beta, Range: sold}, "registrar-1", "ALPHA", "BETA")
	enrolAt(5 * chunk)
	s.do(&entry.Transfer{From: beta, To: gamma, Range: sold}, "registrar-1", "BETA", "GAMMA")
	s.sealUpTo(coldHead)
	s.tile.Hash = segment.HashTiles(s.log[s.tile.First():s.tile.End()], s.tile.First(), nil)[0]
	s.node = s.liar()
	s.lose(false)
	s.made = s.makeBases(s.log, firstBase, secondBase)
	return s
}

func (s *saleScene) lose(isLost bool) {
	if s.holes = nil; isLost {
		s.holes = merkle.Holes{s.tile}
	}
	s.hold(s.node)
	s.node.behave(true, never)
}

// randomDraft always decides on the lapsed sale, which a check from a base says that it does not examine.
func (s *saleScene) randomDraft(rng *rand.Rand) ruling.Draft {
	var d ruling.Draft
	if n := rng.IntN(2 * len(s.voids)); n < len(s.voids) {
		d = ruling.DraftOf(rules.Ruling{Void: s.voids[n : n+1]})
	}
	d.Keep, d.Irregular = []uint64{s.lapsed}, []findings.Decision{"", findings.Keep, findings.Void}[rng.IntN(3)]
	if s.holes != nil {
		d.GiveUp.Entries, d.ReviveUntried = []stitch.Span{stitch.SpanOf(s.tile)}, true
	}
	return d
}

// told is what a trustee learns from some findings.
func (s *saleScene) told(f *findings.Findings) string {
	var text strings.Builder
	explain.NewCase(f).Impact().WriteText(&text, 0)
	fmt.Fprintln(&text, f.HeadStateRoot, f.QuarantineRoot, f.Missing, f.OnRegistrarsWord(), "on the registrar's word")
	for _, c := range f.Irregular {
		if c.Index != s.lapsed {
			fmt.Fprintln(&text, c.Index, c.Irregular, c.Decision)
		}
	}
	if f.Refusal != nil {
		fmt.Fprintln(&text, f.Refusal.Reason)
	}
	return text.String()
}

func (l *laptop) checkDraft(d ruling.Draft) *audit.Auditor {
	a := l.trustee()
	a.Draft, a.Irregular = d, ""
	return a
}

// One trustee checks one draft after another, with whatever bases and progress it has, and the entries are lost on the way.
func TestATrusteeIsToldTheSameFromEveryStart(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := newSaleScene(t)
	fromStart := map[string]string{}
	for seed := range uint64(6) {
		rng := rand.New(rand.NewPCG(seed, 0))
		vouched := slices.DeleteFunc([]*bases.Base{s.made[firstBase], s.made[secondBase]}, func(*bases.Base) bool { return rng.IntN(4) == 0 })
		l, lostAt := s.laptop(t, vouched...), 1+rng.IntN(2)
		s.lose(false)
		for step := range 3 {
			if step == lostAt {
				s.lose(true)
				ok(os.RemoveAll(filepath.Join(l.dir, workdir.CopyDir)))
			}
			draft := s.randomDraft(rng)
			name := fmt.Sprintf("%+v", draft)
			if fromStart[name] == "" {
				fresh := s.laptop(t)
				fromStart[name] = s.told(fresh.check(fresh.checkDraft(draft)))
			}
			if f := l.check(l.checkDraft(draft)); s.told(f) != fromStart[name] {
				t.Fatalf("seed %d, step %d, draft %s: from the base at %d and progress up to %d it is told\n%s\nand from entry 0\n%s",
					seed, step, name, f.BaseSize(), f.Resumed, s.told(f), fromStart[name])
			}
		}
	}
}

func TestACheckAfterALoss(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := newSaleScene(t)
	for _, decision := range []findings.Decision{findings.Keep, findings.Void} {
		l := s.laptop(t, s.made[firstBase], s.made[secondBase])
		s.lose(false)
		kept := ruling.Draft{Keep: []uint64{s.lapsed}, Irregular: findings.Keep}
		if f := l.check(l.checkDraft(kept)); f.BaseSize() != secondBase || f.Refusal != nil || f.ReviewableBeforeBase == 0 {
			t.Fatalf("from the base at %d, it counts %d earlier actions of the registrar, and a draft that keeps a lapsed sale meets: %v", f.BaseSize(), f.ReviewableBeforeBase, f.Refusal)
		}
		s.lose(true)
		ok(os.RemoveAll(filepath.Join(l.dir, workdir.CopyDir)))
		kept.Irregular, kept.GiveUp.Entries, kept.ReviveUntried = decision, []stitch.Span{stitch.SpanOf(s.tile)}, true
		// To void, it must both give up its progress and go back before the base.
		impact := explain.NewCase(l.check(l.checkDraft(kept))).Impact()
		var text strings.Builder
		if impact.WriteText(&text, 0); impact.InDoubt != 1 || impact.Proven != 0 || !strings.Contains(text.String(), `"GAMMA": 1 change undone; gives up`) {
			t.Errorf("with the irregular changes to %s, GAMMA's honest purchase falls, and the trustee is told:\n%s", decision, text.String())
		}
	}
}

// A check from a base does not look for earlier lapsed sales, so the decision to void must never take one.
func TestVoidingTheIrregularUndoesNoLapsedSaleFromAnyStart(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := newSaleScene(t)
	for _, l := range []*laptop{s.laptop(t), s.laptop(t, s.made[firstBase], s.made[secondBase])} {
		f := l.check(l.checkDraft(ruling.Draft{Irregular: findings.Void}))
		if f.Irregulars.Voided != 1 || f.Skipped(s.lapsed) != nil || f.BaseSize() == 0 && f.Refusal == nil {
			t.Errorf("from the base at %d, a trustee is told\n%s", f.BaseSize(), s.told(f))
		}
	}
}
