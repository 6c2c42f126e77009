package modeltest

import (
	"math/rand/v2"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/rules"
)

const partsLimit, allowanceLimit = 128 << 10, 2 << 20

// A splinter is a flood that cuts up one record, and steers its size to within a byte of each limit.
type splinter struct {
	flood
	believed *model.State
	name     model.Name
	numbers  int
	buyer    model.Hash
	seen     *tally
}

func newSplinter(seed uint64, numbers int, version uint64, seen *tally) *splinter {
	f := &splinter{flood: flood{newScene(registrar), dice{rand.New(rand.NewPCG(seed, 9))}}, numbers: numbers, seen: seen}
	f.Epochs[0].Version = version
	f.name = model.Name{Assignment: f.percent(50), Range: model.Range{Family: oneOf[byte](f.dice, 1, 4, 6)}}
	f.name.Range = f.run(0, numbers)
	var singles []model.Range
	for i := range numbers {
		singles = append(singles, f.run(i, 1))
	}
	f.believed = model.NewState(model.Cut(singles))
	f.believed.Open(epochOf(f.Epochs[0]))
	f.buyer = f.apply(&entry.Enrol{Fields: entry.Fields{}.With("handle", "buyer"), Setup: everyRole(registrar)}, registrar).ID
	f.apply(&entry.AddNumbers{Range: theirRange(f.name.Range)}, registrar)
	f.apply(f.write(model.CreateRecord, f.name.Range, "a", 2000), registrar)
	return f
}

// run returns up to n of the record's numbers.
func (f *splinter) run(first, n int) model.Range {
	return model.Range{Family: f.name.Range.Family, First: model.Number{}.Plus(int64(first)), Last: model.Number{}.Plus(int64(min(first+n, f.numbers) - 1))}
}

func (f *splinter) owner(r model.Range) model.Hash {
	r.Last = r.First
	return f.believed.Holdings[r].Holder
}

func (f *splinter) write(action entry.Code, r model.Range, field string, length int) entry.Op {
	op := &entry.RecordOp{Action: action, Holder: entry.Hash(f.owner(r)), Name: theirName(f.name), Addresses: theirRange(r)}
	if action != model.DeleteRecord {
		op.Fields = op.Fields.With(field, strings.Repeat("x", length))
	}
	return op
}

func (f *splinter) sell(r model.Range, keep bool) {
	from, to := f.owner(r), f.buyer
	if from == to {
		to = model.Pool
	}
	f.apply(&entry.Transfer{From: entry.Hash(from), To: entry.Hash(to), Range: theirRange(r), KeepAssignments: keep}, registrar)
}

func (f *splinter) act(op entry.Op, k model.Key) model.Act {
	return model.Act{Change: model.ParseChange(signed(f.draft(op), nil)), At: f.Size, Keys: []model.Key{k}}
}

// apply logs op, and counts the edges that it lands on.
func (f *splinter) apply(op entry.Op, k model.Key) model.Act {
	a := f.act(op, k)
	f.do(op, k)
	if a.Op < model.CreateRecord {
		f.believed.Apply(a)
		return a
	}
	before := f.believed.Whole(f.name, a.At)
	f.believed.Apply(a)
	after := f.believed.Whole(f.name, a.At)
	edge := func(decides bool, limit int, what string) {
		if over := after.Size - limit; decides && k == registrar && f.believed.Version >= 4 && (over == 0 || over == 1) {
			f.seen.add(1, "%d over %s", over, what)
		}
	}
	grew, split, allowance := after.Size > before.Size, after.Pieces > before.Pieces, after.Allowance()
	edge(grew && split, partsLimit, "the limit, with more pieces")
	edge(grew && !split && allowance < partsLimit, partsLimit, "the limit, with a lower allowance")
	edge(grew && !split && partsLimit < allowance && allowance < allowanceLimit, allowance, "the allowance")
	edge(grew && !split && allowance == allowanceLimit, allowance, "the highest allowance")
	edge(split && before.Size > partsLimit, before.Size, "its old size, with more pieces")
	return a
}

// steer writes a field at r, of a length that takes the record to one of its limits if any does.
func (f *splinter) steer(r model.Range) {
	action, field := oneOf[entry.Code](f.dice, model.CreateRecord, model.EditRecord, model.EditRecord), oneOf(f.dice, "a", "a", "a", "b")
	goal, over, length := f.IntN(4), f.IntN(3)-1, 2000
	before := f.believed.Whole(f.name, f.Size)
	for range 2 {
		s, _ := f.believed.Trial(f.act(f.write(action, r, field, length), registrar))
		after := s.Whole(f.name, f.Size)
		size := []int{partsLimit, after.Allowance(), after.Allowance(), before.Size}[goal] + over
		length = max(0, min(length+size-after.Size, 8192))
	}
	f.apply(f.write(action, r, field, length), oneOf(f.dice, registrar, registrar, registrar, registrar, registrar, trusteeKeys[0]))
}

func (f *splinter) compare(t *testing.T) {
	l, job := model.Read(f.Entries), f.Job(f.Size, len(f.Epochs))
	kept := agreed(t, "kept", l, job)
	f.seen.add(1, "histories")
	for r := range kept.Remarks(0) {
		f.seen.add(1, "%v", r.Irregular)
	}
	ruling := rules.Ruling{VoidIrregular: &rules.Stretch{First: 1, End: f.Size, Except: []uint64{f.Size - 20}}}
	job.Pending, job.From = ruling, kept
	agreed(t, "voided by a draft", l, job)
	// The recovery's own version has no say in what was irregular.
	f.recover(registrar, ruling)
	f.Epochs[len(f.Epochs)-1].Version = oneOf[uint64](f.dice, 3, 4)
	agreed(t, "voided by a recovery", l, f.Job(f.Size, len(f.Epochs)))
}

func TestTheLimitOnARecordsPartsDoesNotDiffer(t *testing.T) {
	var seen tally
	Seeds(t, 15, func(t *testing.T, seed uint64) {
		version := []uint64{4, 4, 3}[seed%3]
		if seed%15 >= 12 {
			version = 5
		}
		f := newSplinter(seed, 64, version, &seen)
		sales, deletions := oneOf(f.dice, 0, 6, 12), oneOf(f.dice, 1, 8)
		for i := range 400 {
			if i == 150 && f.believed.Version < 4 {
				upkeep := f.Epochs[0]
				upkeep.Index, upkeep.Version, upkeep.Pool = f.Size, 4, nil
				f.Epochs = append(f.Epochs, upkeep)
				f.believed.Open(epochOf(upkeep))
				f.Size++
			}
			// The tombstones so far expire a few changes from here.
			if i == 250 && seed%4 == 1 {
				f.Size = 65<<16 - f.Uint64N(4)
			}
			r := f.run(f.IntN(f.numbers), oneOf(f.dice, 1, 1, 1, 1, 1, 2, 3, 5))
			switch roll := f.IntN(100); {
			case roll < sales:
				f.sell(r, f.percent(30))
			case roll < sales+deletions:
				f.apply(f.write(model.DeleteRecord, r, "", 0), oneOf(f.dice, registrar, registrar, trusteeKeys[0]))
			default:
				f.steer(r)
			}
		}
		f.compare(t)
	})
	seen.require(t, append(bothSides("the limit, with more pieces", "the limit, with a lower allowance", "the allowance"), "too-many-parts")...)
}

func bothSides(edges ...string) (cases []string) {
	for _, edge := range edges {
		cases = append(cases, "0 over "+edge, "1 over "+edge)
	}
	return cases
}

// It takes 960 cuts to reach the highest allowance, which no flood makes.
func TestTheHighestAllowanceDoesNotDiffer(t *testing.T) {
	var seen tally
	f := newSplinter(0, 2*962+1, 4, &seen)
	for i := 1; i < f.numbers; i += 2 {
		f.sell(f.run(i, 1), false)
	}
	lack := func() int { return allowanceLimit - f.believed.Whole(f.name, f.Size).Size }
	at := 0
	for ; lack() > 6000; at += 2 {
		f.apply(f.write(model.EditRecord, f.run(at, 1), "a", 7000), registrar)
	}
	f.apply(f.write(model.EditRecord, f.run(at, 1), "a", 2000), registrar)
	length := 2000 + lack()
	for over := range 2 {
		f.apply(f.write(model.EditRecord, f.run(at, 1), "a", length+over), registrar)
	}
	got := agreed(t, "kept", model.Read(f.Entries), f.Job(f.Size, 1))
	var irregular []uint64
	for r := range got.Remarks(0) {
		if r.Irregular != rules.Regular {
			irregular = append(irregular, r.Index)
		}
	}
	if len(irregular) != 1 || irregular[0] != f.Size-1 || seen.counts["0 over the highest allowance"] != 1 || seen.counts["1 over the highest allowance"] != 1 {
		t.Errorf("only entry %d is over the allowance, but %v are irregular, and the edges were %v", f.Size-1, irregular, seen.counts)
	}
}

// Floods seldom add a piece without adding bytes. Here one piece shrinks by about as much as the new one takes.
func TestGainingAPieceAtTheSameSizeDoesNotDiffer(t *testing.T) {
	var seen tally
	f := newSplinter(0, 100, 4, &seen)
	for at := range 20 {
		f.apply(f.write(model.CreateRecord, f.run(at, 1), "a", 8000), registrar)
	}
	for at := 20; at < f.numbers-4; at += 4 {
		f.apply(f.write(model.CreateRecord, f.run(at, 1), "a", 4000), registrar)
		edit := f.write(model.EditRecord, f.run(at, 2), "a", 2000)
		s, _ := f.believed.Trial(f.act(edit, registrar))
		growth := s.Whole(f.name, f.Size).Size - f.believed.Whole(f.name, f.Size).Size
		f.apply(f.write(model.CreateRecord, f.run(at, 1), "a", 4000+growth-f.IntN(2)), registrar)
		f.apply(edit, registrar)
	}
	f.compare(t)
	for _, edge := range bothSides("its old size, with more pieces") {
		if seen.counts[edge] == 0 {
			t.Errorf("no change was %s", edge)
		}
	}
}

func TestCellsThatDifferOnlyInTheirWritesArePiecesInBoth(t *testing.T) {
	f := newSplinter(0, 20, 4, &tally{})
	stamp := entry.Stamp{Seen: f.Size, Seq: 1}
	for at := range f.numbers {
		c := f.draft(f.write(model.CreateRecord, f.run(at, 1), "a", 8000))
		c.Stamp = stamp
		f.log(signed(c, []model.Key{registrar}))
	}
	f.compare(t)
	if f.seen.counts["too-many-parts"] == 0 {
		t.Error("no change was irregular")
	}
}

func TestATombstoneCountsInBothUntilTheChangeThatLeavesItOut(t *testing.T) {
	for index, want := range map[uint64]int{65<<16 - 1: 1, 65 << 16: 0} {
		f := newSplinter(0, 17, 4, &tally{})
		f.apply(f.write(model.DeleteRecord, f.run(16, 1), "", 0), registrar)
		for at := range 15 {
			f.apply(f.write(model.CreateRecord, f.run(at, 1), "a", 8192), registrar)
		}
		f.Size = index
		s, _ := f.believed.Trial(f.act(f.write(model.EditRecord, f.run(15, 1), "a", 2000), registrar))
		f.apply(f.write(model.EditRecord, f.run(15, 1), "a", 2000+partsLimit-s.Whole(f.name, 65<<16).Size), registrar)
		f.compare(t)
		if got := f.seen.counts["too-many-parts"]; got != want {
			t.Errorf("at entry %d, %d changes were irregular, want %d", index, got, want)
		}
	}
}
