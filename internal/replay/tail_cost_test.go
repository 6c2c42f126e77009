package replay

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
)

// costlyOnTheTrie are lines that each take hundreds of megabytes there, or as much work.
func costlyOnTheTrie() map[string]string {
	const pieces = 10000
	create := wholeBlock + "a create alpha 10.0.0.0/16" + largeFields + "\n"
	scatter := eachAddress("a+b transfer alpha beta", pieces, 2)
	keeping := strings.ReplaceAll(scatter, "\n", " keep\n")
	manyRecords, crowd := wholeBlock, wholeBlock
	for i := range 200 {
		manyRecords += fmt.Sprintf("a create alpha 10.0.0.0/%d%s\n", 16+i%8, largeFields)
	}
	for i := range 2000 {
		crowd += fmt.Sprintf("a create alpha 10.0.0.0-10.0.%d.%d descr=x\n", 128+i/256, i%256)
	}
	return map[string]string{
		"an edit of a large record over many holdings": create + keeping + "a edit alpha 10.0.0.0/16 descr=x",
		"one sale that cuts a record many times":       create + keeping + "a+b transfer beta alpha 10.0.0.0/16",
		"a record that is cut and then dropped":        create + scatter + "a+b transfer alpha beta 10.0.0.0/16",
		"sales that cut several records":               manyRecords + scatter,
		"wide sales":                                   eachAddress("registrar+a transfer pool alpha", scattered, 2) + wideChanges["sales"],
		"a crowd":                                      crowd,
	}
}

func TestCheckingSealsStopsAtItsAllowanceAndKeepsWhatItFound(t *testing.T) {
	checkWithinAllowance(t, 0, 256<<20)
}

// The tables count less than the trie, and so may get to the end.
func TestCheckingSealsInTablesKeepsToItsAllowanceToo(t *testing.T) { checkWithinAllowance(t, 2, 1<<30) }

func checkWithinAllowance(t *testing.T, shards int, most uint64) {
	testenv.Slow(t)
	for name, lines := range costlyOnTheTrie() {
		t.Run(name, func(t *testing.T) {
			s := parseScript(t, twoHolders+"early: registrar add 11/8\npass 1\n"+lines+"\npass 1")
			job := s.job(s.size())
			job.Shards = shards
			var found FalseSeals
			var end uint64
			var err error
			cost := allocatedBy(func() {
				found, end, err = job.CheckSealsWithin(t.Context(), 0, Cost{Reads: 1 << 17, Bytes: 32 << 20})
			})
			// Both seals are false, but the state at the second is not known.
			early := s.labels["early"] + 1
			if shards > 0 && end == s.size() && found == (FalseSeals{early, end - 1, 2}) && cost <= most {
				return
			}
			if err != nil || found != (FalseSeals{early, early, 1}) || end <= early || end >= s.size()-1 || cost > most {
				t.Errorf("it allocates %d MiB, finds %+v up to entry %d of %d, and ends with %v", cost>>20, found, end, s.size(), err)
			}
		})
	}
}

func TestAChangeOverOthersHoldingsHidesNoFalseSeal(t *testing.T) {
	testenv.Slow(t)
	const whole, one = " 10.0.0.0/16", " 10.0.255.255/32"
	cut := wholeBlock + "a create alpha" + whole + " descr=x\n" + eachAddress("a+b transfer alpha beta", 2000, 2) + "c enrol gamma c\n"
	buy := "a+c transfer alpha gamma" + one + "\n"
	for name, lines := range map[string]string{
		"by one who holds nothing":    "c create gamma 10.0.0.0/15" + largeFields,
		"by a key without authority":  "c edit alpha" + whole + largeFields,
		"by one who holds one number": buy + "c create gamma" + whole + largeFields,
		"a sale of that one number":   buy + "c create gamma 10.0.0.0/15" + largeFields + "\nc+a transfer gamma alpha" + whole,
	} {
		t.Run(name, func(t *testing.T) {
			s := parseScript(t, twoHolders+cut+lines+"\npass 1")
			last := s.size() - 1
			job := s.job(s.size())
			job.CountFrom = last - 3
			found, end, err := job.CheckSealsWithin(t.Context(), job.CountFrom, Cost{Reads: ample.Reads, Bytes: 8 << 20})
			if err != nil || found != (FalseSeals{last, last, 1}) || end != s.size() {
				t.Errorf("it finds %+v up to entry %d of %d, and ends with %v", found, end, s.size(), err)
			}
		})
	}
}

func TestAWriteTakesNoMemoryForThePiecesThatItMisses(t *testing.T) {
	cut := wholeBlock + "a create alpha 10.0.0.0/16 descr=x\n" + eachAddress("a+b transfer alpha beta", 4000, 2) + "c enrol gamma c\n"
	s := parseScript(t, twoHolders+cut+"c create gamma 10.0.0.0/16"+largeFields)
	txn := s.run(s.job(s.size() - 1)).State.Begin()
	c := must(entry.ParseChange(s.log[s.size()-1]))
	act := rules.NewAct(s.size()-1, c.ID(), c, func(int) bool { return true })
	// A copy of the fields for each piece takes 300 MiB, as the buffer grows.
	if cost := allocatedBy(func() { rules.Apply(txn, act) }); cost > 64<<20 {
		t.Errorf("it allocates %d MiB", cost>>20)
	}
}

func TestManySmallCutsByOneSaleAreCounted(t *testing.T) {
	lines := wholeBlock
	for bits := 9; bits <= 24; bits++ {
		lines += fmt.Sprintf("a create alpha 10.0.0.0/%d remarks=%s\n", bits, strings.Repeat("x", 900))
	}
	s := parseScript(t, twoHolders+lines+eachAddress("a+b transfer alpha beta", 100, 2)+"pass 1")
	found, end, err := s.job(s.size()).CheckSealsWithin(t.Context(), 0, Cost{Reads: ample.Reads, Bytes: 512 << 10})
	if err != nil || found.Count > 0 || end >= s.size()-1 {
		t.Errorf("the records grow by 1.5 MB, and it finds %+v up to entry %d of %d, and ends with %v", found, end, s.size(), err)
	}
}

func TestAFloodOfSmallCutsIsCounted(t *testing.T) {
	record := "a create alpha 10.0.0.0/16 remarks=" + strings.Repeat("x", 700) + "\n"
	s := parseScript(t, twoHolders+wholeBlock+record+eachAddress("a+b transfer alpha beta", 400, 2)+"pass 1")
	found, end, err := s.job(s.size()).CheckSealsWithin(t.Context(), 0, Cost{Reads: ample.Reads, Bytes: 128 << 10})
	if err != nil || found.Count > 0 || end >= s.size()-1 {
		t.Errorf("the record grows by 300 kB, and it finds %+v up to entry %d of %d, and ends with %v", found, end, s.size(), err)
	}
}

func TestAStepThatTheTablesRefuseLeavesNoSealUncheckedIfMemorySuffices(t *testing.T) {
	testenv.Slow(t)
	keeping := strings.ReplaceAll(eachAddress("a+b transfer alpha beta", 4500, 2), "\n", " keep\n")
	s := parseScript(t, twoHolders+"pass 1\n"+wholeBlock+"a create alpha 10.0.0.0/16"+largeFields+"\n"+keeping+"a edit alpha 10.0.0.0/16 descr=x")
	s.log = append(s.log, entry.Seal(s.run(s.job(s.size())).State.Root()), entry.Seal(entry.Hash{1}))
	last := s.size() - 1
	// An earlier audit has counted the first false seal.
	found, end, err := s.job(s.size()).CheckSealsWithin(t.Context(), last-1, Cost{Reads: 1 << 40, Bytes: 1 << 30})
	if err != nil || found != (FalseSeals{last, last, 1}) || end != s.size() {
		t.Errorf("it finds %+v up to entry %d of %d, and ends with %v", found, end, s.size(), err)
	}
}

func TestTheStateThatASealCheckStartsFromHasAnAllowanceToo(t *testing.T) {
	testenv.Slow(t)
	s := parseScript(t, twoHolders+costlyOnTheTrie()["an edit of a large record over many holdings"]+"\npass 1")
	found, end, err := s.job(s.size()).CheckSealsWithin(t.Context(), s.size()-1, Cost{Reads: ample.Reads, Bytes: 32 << 20})
	if err != nil || found.Count > 0 || end != s.size()-1 {
		t.Errorf("it finds %+v up to entry %d of %d, and ends with %v", found, end, s.size(), err)
	}
}

func TestAnAllowanceThatLastsChangesNoSeal(t *testing.T) {
	s := parseScript(t, twoHolders+wholeBlock+"a create alpha 10.0.0.0/16"+largeFields+"\n"+eachAddress("a+b transfer alpha beta", 50, 2)+"a edit alpha 10.0.0.0/16 descr=x")
	s.log = append(s.log, entry.Seal(s.run(s.job(s.size())).State.Root()), entry.Seal(entry.Hash{1}))
	last := s.size() - 1
	for _, first := range []uint64{0, last - 10} {
		found, end, err := s.job(s.size()).CheckSealsWithin(t.Context(), first, ample)
		if err != nil || found != (FalseSeals{last, last, 1}) || end != s.size() {
			t.Errorf("from %d it finds %+v up to entry %d of %d, and ends with %v", first, found, end, s.size(), err)
		}
	}
}
