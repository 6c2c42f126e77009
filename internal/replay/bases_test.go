package replay

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

const beforeTheBase = `
	registrar add 10/8
	a+registrar enrol alpha a
	b+registrar enrol beta b
	registrar+a transfer pool alpha 10.1/16
`

// A madeBase has its pieces.
type madeBase struct {
	*bases.Base
	pieces sync.Map
}

func (b *madeBase) keep(p bases.Piece, plain []byte) error {
	b.pieces.Store(p, bytes.Clone(plain))
	return nil
}

func (b *madeBase) fetch(_ context.Context, p bases.Piece) ([]byte, error) {
	plain, _ := b.pieces.Load(p)
	return plain.([]byte), nil
}

func recordsOf(job Job) (r bases.Records) {
	for i, e := range job.Epochs {
		r.Epochs = append(r.Epochs, bases.Bearing{Head: e.Index, Reach: e.Ruling.Reach(), IsRecovery: i > 0 && e.IsRecovery()})
	}
	return r
}

func (s *script) making(job Job, size uint64, into *madeBase) *Bases {
	rootAt := func(size uint64) (checkpoint.Hash, error) {
		var edge merkle.Edge
		for _, e := range s.log[:size] {
			edge.Append(merkle.Leaf(e))
		}
		return edge.Root(), nil
	}
	return &Bases{
		Records: recordsOf(job), Sizes: []uint64{size}, RootAt: rootAt,
		Keep: func(uint64) bases.Keep { return into.keep }, Made: func(b *bases.Base) error { into.Base = b; return nil },
	}
}

// base makes the one before the entry with this label, or of the whole job if there is none.
func (s *script) base(job Job, label string) *madeBase {
	s.t.Helper()
	size, found := s.labels[label]
	if !found {
		size = job.Size
	}
	b := new(madeBase)
	if err := MakeBases(s.t.Context(), job.log(), Options{Bases: s.making(job, size, b), Prior: job.Prior}); err != nil {
		s.t.Fatal(err)
	}
	return b
}

func (s *script) from(job Job, b *madeBase) Job {
	job.From = must(FromBase(s.t.Context(), job.log(), recordsOf(job), b.Base, b.fetch))
	return job
}

func (s *script) voiding(label string) rules.Ruling {
	return rules.Ruling{Void: []rules.Void{{Index: s.labels[label], ID: s.change(label).ID()}}}
}

// certified is the whole script, with the verdicts of its one recovery.
func (s *script) certified() Job {
	first, job := s.job(s.epochs[1].Index), s.job(s.size())
	first.Epochs, first.Pending = s.epochs[:1], s.epochs[1].Ruling
	job.Earlier = append(verdict.List{}, s.run(first).Quarantine...)
	return job
}

func TestABaseInsideARecoverysHeadKeepsTheClaimsAndChangesOfItsVerdicts(t *testing.T) {
	s := parseScript(t, beforeTheBase+`
		forged: x contact alpha x edit
		base: a contact alpha k edit
		both: k+x create alpha 10.1.1/24 descr=x
		recover registrar2
		pass 1`)
	job := s.certified()
	job = s.from(job, s.base(job, "base"))
	job.Pending = s.voiding("base")
	got := s.run(job)
	if links := got.Quarantine.Find(s.labels["both"]).ReliedOn; got.Origin.Size == 0 || !slices.Equal(links, []uint64{s.labels["forged"], s.labels["base"]}) {
		t.Errorf("from %v, the change relies on %v", got.Origin, links)
	}
	if code := got.Ledger.LineFinder()(s.labels["forged"]).Code(); code != entry.CodeAddContact {
		t.Errorf("the forgery's operation is %v", code)
	}
}

func TestAClaimThatLapsedBeforeABaseExplainsNothingAfterIt(t *testing.T) {
	s := parseScript(t, beforeTheBase+`
		x contact alpha x edit => unauthorized no-authority
		a remove alpha x
		base: x create alpha 10.1.1/24 descr=x => unauthorized no-authority`)
	job := s.job(s.size())
	s.check(s.run(s.from(job, s.base(job, "base"))))
}

func TestABaseHasNoRepairThatOnlyTheFilterLetThrough(t *testing.T) {
	s := parseScript(t, beforeTheBase+`
		x contact alpha x edit
		later: b contact beta k edit`)
	job := s.job(s.size())
	want := s.base(job, "").ID()
	job.From = s.run(s.job(s.labels["later"]))
	for i := range job.From.Disputes {
		job.From.Disputes[i] = math.MaxUint64
	}
	if s.run(job).repairs.Len() != 1 || s.base(job, "").ID() != want {
		t.Error("the filter let nothing through, or the base differs")
	}
}

func TestAChangeAfterABaseIsIrregularForWhatCameBeforeIt(t *testing.T) {
	late := parseScript(t, beforeTheBase+`
		a create alpha 10.1/24 descr=first
		draft held t1+t2 create alpha 10.1/24 descr=earlier
		a+b+registrar transfer alpha beta 10.1/24 keep
		t1+t2 edit beta 10.1/24 descr=later
		a+b+registrar transfer beta alpha 10.1/24 keep
		base: send held`)
	late.epochs[0].Version = 4
	claim := parseScript(t, beforeTheBase+`
		draft sale registrar+b transfer pool beta 10.2/16
		b set beta country=XX
		base: send sale`)
	for name, s := range map[string]*script{"late order": late, "false claim": claim} {
		job, listed := s.job(s.size()), 0
		got := s.run(s.from(job, s.base(job, "base")))
		for remark := range got.Remarks(0) {
			if remark.FalseClaim || got.LateOrders()(remark) {
				listed++
			}
		}
		if listed != 1 {
			t.Errorf("%s: %d are listed", name, listed)
		}
	}
}

func TestAReplayThatStartsBeforeItsBaseChecksEverySignature(t *testing.T) {
	s := parseScript(t, beforeTheBase+`
		early: a create alpha 10.1.1/24 descr=x => voided voided
		older: a! create alpha 10.1.9/24 descr=forged => unauthorized unsigned
		base: a! create alpha 10.1.2/24 descr=forged => unauthorized unsigned
		a create alpha 10.1.3/24 descr=y`)
	job := s.job(s.size())
	atBase := s.from(job, s.base(job, "base"))
	later := s.run(atBase)
	for _, from := range []*Result{atBase.From, later, later.OnlySignatures(), must(Load(bytes.NewReader(s.saved(later))))} {
		job.From, job.Pending = from, s.voiding("early")
		s.check(s.run(job))
		// An older base is no better.
		job.Fallback = s.from(s.job(s.size()), s.base(s.job(s.size()), "early")).From
		s.check(s.run(job))
		job.Fallback = nil
	}
}

func TestABaseIsRefusedIfALaterReplayWouldDiffer(t *testing.T) {
	s := parseScript(t, beforeTheBase+`
		early: a create alpha 10.1.1/24 descr=x
		x create alpha 10.1.9/24 descr=forged
		base: a create alpha 10.1.2/24 descr=y`)
	job := s.job(s.size())
	b, clean, size := s.base(job, "base").Base, s.base(job, "early").Base, s.labels["base"]
	draft := func(head, reach uint64) bases.Records {
		r := recordsOf(job)
		r.Epochs = append(r.Epochs, bases.Bearing{Head: head, Reach: reach, IsRecovery: true})
		return r
	}
	older := job.Log
	older.Rules = rules.Version - 1
	for words, err := range map[string]error{
		"the ruling reaches":  CheckBase(job.Log, recordsOf(job), s.voiding("early"), b),
		"epoch 2 reaches":     CheckBase(job.Log, draft(job.Size, size-1), rules.Ruling{}, b),
		"2 reaches back":      CheckBase(job.Log, draft(size-1, job.Size), rules.Ruling{}, b),
		"is to judge them":    CheckBase(older, recordsOf(job), rules.Ruling{}, b),
		"has only":            CheckBase(job.Log.EndingAt(size-1), recordsOf(job), rules.Ruling{}, b),
		"base of the registr": CheckBase(job.Log, bases.Records{Registry: trust.Hash{1}, Epochs: recordsOf(job).Epochs}, rules.Ruling{}, b),
	} {
		if err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("want %q, and got %v", words, err)
		}
	}
	if err := errors.Join(CheckBase(job.Log, draft(size, size), s.voiding("base"), b), CheckBase(older, recordsOf(job), rules.Ruling{}, clean)); err != nil {
		t.Error(err)
	}
}

func TestABaseThatLacksACertifiedVerdictIsRefused(t *testing.T) {
	s := parseScript(t, beforeTheBase+`
		x contact alpha x edit
		recover registrar2
		pass 1`)
	job := s.certified()
	honest, lie := s.base(job, ""), new(madeBase)
	lie.Base = &bases.Base{Epoch: honest.Epoch, Tree: honest.Tree}
	ctx := t.Context()
	must(0, lie.WriteState(ctx, must(honest.ReadState(ctx, honest.fetch)), lie.keep))
	must(0, lie.WriteCarry(ctx, bases.Totals{}, slices.Values([]*bases.Item{}), lie.keep))
	must(0, lie.WriteCounts(ctx, must(honest.ReadCounts(ctx, honest.fetch)), lie.keep))
	if _, err := FromBase(ctx, job.log(), recordsOf(job), lie.Base, lie.fetch); err == nil || !strings.Contains(err.Error(), "other verdicts") {
		t.Errorf("it is taken: %v", err)
	}
}

func TestEntriesThatNamedAHolderBeforeItExistedCountFromABaseToo(t *testing.T) {
	s := parseScript(t, beforeTheBase+`
		draft later c+registrar enrol gamma c
		c contact gamma x edit
		stray: junk import
		base: send later`)
	var m entry.Manifest
	must(0, m.Add(entry.Imported{What: entry.ImportHolder, Holder: s.holders["gamma"]}))
	_, chunks := m.Finish()
	s.log[s.labels["stray"]] = chunks[0]
	job := s.job(s.size())
	before := s.base(job, "base")
	after := s.base(s.from(job, before), "")
	countIn := func(b *madeBase) *bases.HolderCount {
		return must(b.ReadCounts(t.Context(), b.fetch)).Find(s.holders["gamma"])
	}
	if countIn(before) != nil || countIn(after).Entries != 3 || after.ID() != s.base(job, "").ID() {
		t.Errorf("the counts are %v and %v", countIn(before), countIn(after))
	}
}

func TestProgressWithoutCountsServesAReplayAndNoBase(t *testing.T) {
	s := parseScript(t, beforeTheBase+"base: a create alpha 10.1.2/24 descr=y")
	job := s.job(s.size())
	want := s.base(job, "").ID()
	job.From = must(Load(bytes.NewReader(s.savedUncounted(s.run(s.job(s.labels["base"]))))))
	if !must(job.newRun()).fits(job.From) {
		t.Error("it is not built on")
	}
	made := new(madeBase)
	job.Bases = s.making(job, job.Size, made)
	if s.run(job); made.ID() != want {
		t.Error("the base differs")
	}
	made.Base, job.Bases.IfPassed = nil, true
	if s.run(job); made.Base != nil {
		t.Error("a replay was spent on a base that was only wanted in passing")
	}
}

func TestNoBaseIsMadeWithoutAnEntryThatNoRecordGaveUp(t *testing.T) {
	s := parseScript(t, beforeTheBase+"lost: a create alpha 10.1.2/24 descr=y\npass 1")
	lost, job, made := s.labels["lost"], s.job(s.size()), new(madeBase)
	s.log[lost], job.Bases = nil, s.making(job, job.Size, made)
	if _, err := job.Replay(t.Context()); !errors.Is(err, ErrGap) {
		t.Errorf("the replay gives %v", err)
	}
	if job.Bases.IfPassed = true; s.run(job) == nil || made.Base != nil {
		t.Error("it is made in passing")
	}
	job.Bases.Records.Epochs[0].Lost = []trust.Hole{{First: lost, End: lost + 1}}
	s.run(job)
	if got := must(FromBase(t.Context(), job.Log, job.Bases.Records, made.Base, made.fetch)).Gaps; !slices.Equal(got, Gaps{{First: lost, End: lost + 1}}) {
		t.Errorf("once it is given up, the base lacks %v", got)
	}
}

var rewriteSample = flag.Bool("rewrite-sample", false, "write the sample of a base anew, which no release may need")

// Trustees have signed such bytes, so every later release must give the same.
func TestTheSampleBaseIsAsStored(t *testing.T) {
	s := parseScript(t, beforeTheBase+`
		a create alpha 10.1.1/24 descr=x
		x contact alpha x edit
		x+y edit alpha 10.1.1/24 descr=forged
		a remove alpha x
		b set beta country=XX
		t1+t2 edit alpha 10.1.1/24 descr=ordered
		c+registrar enrol alpha c
		junk nonsense
		stray: junk import`)
	var m entry.Manifest
	must(0, m.Add(entry.Imported{What: entry.ImportHolder, Holder: s.holders["beta"]}))
	_, chunks := m.Finish()
	s.log[s.labels["stray"]] = chunks[0]
	s.epochs[0].Version = 7
	job := s.job(s.size())
	job.Rules = 8
	b := s.base(job, "")
	files := map[string][]byte{"description": b.Text()}
	for _, p := range b.Pieces {
		files[string(p.Kind)] = must(b.fetch(t.Context(), p))
	}
	for name, got := range files {
		path := filepath.Join("../../bases/testdata/v1", name)
		if *rewriteSample {
			must(0, os.WriteFile(path, got, 0o644))
		}
		if !bytes.Equal(got, must(os.ReadFile(path))) {
			t.Errorf("its %s differs", name)
		}
	}
}
