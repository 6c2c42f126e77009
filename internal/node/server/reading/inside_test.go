package reading_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/node/server/whois"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// scatter fills 10.2.0.0/24 with records, and cuts them up by orders, edits and deletions. The leader refuses many of its changes.
func scatter(t *testing.T, random *rand.Rand) *servertest.Registry {
	r := servertest.New(t)
	handles := []string{"ALPHA", "BETA"}
	ids := []entry.HolderID{r.Member("ALPHA", "10.2.0.0/24"), r.Member("BETA", "10.3.0.0/24")}
	span := func(first, last int) number.Range {
		return servertest.Range(fmt.Sprintf("10.2.0.%d-10.2.0.%d", first, last))
	}
	some := func(most int) number.Range {
		first := random.IntN(256)
		return span(first, min(255, first+random.IntN(most)))
	}
	try := func(op entry.Op, signers ...string) bool {
		return r.Submit(t.Context(), []server.Submission{{Change: r.Change(op, signers...)}})[0].Reason == ""
	}
	var names []entry.Name
	for step := range 200 {
		who := random.IntN(4) / 3
		op := &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: ids[who], Fields: entry.Fields{}.With("netname", fmt.Sprint("N", step))}
		signers := []string{handles[who]}
		if random.IntN(8) == 0 {
			signers = []string{"trustee-1", "trustee-2", "trustee-3"}
		}
		switch kind := random.IntN(20); {
		case kind < 14 || len(names) == 0:
			op.Name = entry.Name{Kind: entry.KindAssignment, Range: some([]int{1, 1, 1, 4, 40, 120}[random.IntN(6)])}
			if kind == 0 {
				op.Name.Kind = entry.KindHolding
			}
			op.Addresses = op.Name.Range
			if try(op, signers...) && op.Name.Range.First != op.Name.Range.Last {
				names = append(names, op.Name)
			}
		case kind < 19:
			op.Action, op.Name = entry.CodeEditRecord, names[random.IntN(len(names))]
			if kind < 17 {
				op.Action, op.Fields = entry.CodeDeleteRecord, nil
			}
			var overlaps bool
			if op.Addresses, overlaps = op.Name.Range.Intersect(some(60)); overlaps {
				try(op, signers...)
			}
		default:
			try(&entry.Transfer{From: ids[who], To: ids[1-who], Range: some(40), KeepAssignments: random.IntN(2) == 0}, "trustee-1", "trustee-2", "trustee-3")
		}
	}
	return r
}

// allInside returns the ranges on every page, sorted.
func allInside(t *testing.T, s *state.State, within number.Range, limit int, outermost bool) (ranges []number.Range) {
	for q, pages := (&reading.List{Query: state.Query{Kind: state.QueryInside, Range: within, Limit: limit}, Outermost: outermost}), 0; q != nil; pages++ {
		r := reading.Begin(&reading.Head{}, s, "")
		var page []reading.Object
		page, q = r.Inside(*q)
		if r.Err() != nil || pages > 1000 {
			t.Fatalf("page %d of %s: %v", pages, within, r.Err())
		}
		r.Free()
		for _, o := range page {
			ranges = append(ranges, o.Range)
		}
	}
	slices.SortFunc(ranges, number.Range.Compare)
	return ranges
}

// objectsInside finds the objects' ranges by looking up each of scatter's numbers.
func objectsInside(t *testing.T, s *state.State, within number.Range) (ranges []number.Range) {
	isInside := func(r number.Range) bool { return within.Contains(r) && r != within }
	for n := range 256 {
		at := servertest.Range(fmt.Sprint("10.2.0.", n))
		a, err := s.Lookup(state.Query{Kind: state.QueryNumbers, Range: at})
		if err != nil {
			t.Fatal(err)
		}
		isBare := isInside(a.Holding.Range) && a.Holding.Range.First == at.First
		for _, piece := range a.Records {
			if isInside(piece.Range) && piece.Range.First == at.First {
				ranges = append(ranges, piece.Range)
			}
			if piece.Name.Kind == entry.KindHolding && piece.Range.Contains(a.Holding.Range) {
				isBare = false
			}
		}
		if isBare {
			ranges = append(ranges, a.Holding.Range)
		}
	}
	slices.SortFunc(ranges, number.Range.Compare)
	return ranges
}

func TestEveryObjectInsideARangeIsListedOnce(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for seed := range uint64(40) {
		s := scatter(t, rand.New(rand.NewPCG(seed, 0))).View().State
		for _, text := range []string{"10.2.0.0/24", "10.2.0.0/23", "10.2.0.64/26", "10.2.0.20-10.2.0.200"} {
			within := servertest.Range(text)
			all := objectsInside(t, s, within)
			outermost := slices.DeleteFunc(slices.Compact(slices.Clone(all)), func(r number.Range) bool {
				return slices.ContainsFunc(all, func(other number.Range) bool { return other != r && other.Contains(r) })
			})
			for _, limit := range []int{1, 3, 100} {
				for flag, want := range map[string][]number.Range{"-M": all, "-m": outermost} {
					if got := allInside(t, s, within, limit, flag == "-m"); !slices.Equal(got, want) {
						t.Fatalf("seed %d: %s %s limit=%d gives\n%v, want\n%v", seed, flag, within, limit, got, want)
					}
				}
			}
		}
	}
}

// cutAcross has a record that begins in one of BETA's holdings, behind many others, and goes on past a gap in the next.
func cutAcross(t *testing.T) *servertest.Registry {
	r := servertest.Sample(t)
	beta := r.View().State.HoldersByHandle("BETA")[0]
	for _, block := range []string{"10.8.0.0/24", "10.8.1.0/26", "10.8.1.64/26", "10.8.1.128/25"} {
		r.Do(&entry.Transfer{From: entry.Pool, To: beta, Range: servertest.Range(block)}, "BETA", "registrar")
	}
	for i := range 160 {
		r.Describe("BETA", entry.KindAssignment, fmt.Sprint("10.8.0.", i), "netname", "SMALL")
	}
	const across = "10.8.0.192-10.8.1.191"
	r.Describe("BETA", entry.KindAssignment, across, "netname", "ACROSS")
	name := entry.Name{Kind: entry.KindAssignment, Range: servertest.Range(across)}
	r.Do(&entry.RecordOp{Action: entry.CodeDeleteRecord, Holder: beta, Name: name, Addresses: servertest.Range("10.8.1.0/26")}, "BETA")
	return r
}

func TestTheOutermostIncludeAPieceBeyondAGap(t *testing.T) {
	r := cutAcross(t)
	_, text := protocols(t, r)
	want := []string{"10.8.0.0 - 10.8.0.255 BETA", "10.8.1.0 - 10.8.1.63 BETA", "10.8.1.128 - 10.8.1.255 BETA", "10.8.1.64 - 10.8.1.191 BETA"}
	if got := text.listed(t, r, "-m 10.8.0.0/17"); !slices.Equal(got, want) {
		t.Errorf("-m gives %q", got)
	}
}

func TestAPieceIsListedThoughItsRecordReachesOutOfTheRange(t *testing.T) {
	r := servertest.Sample(t)
	r.Describe("BETA", entry.KindAssignment, "10.2.1.0/24", "netname", "MALL")
	r.Do(&entry.RecordOp{
		Action:    entry.CodeEditRecord,
		Holder:    r.View().State.HoldersByHandle("BETA")[0],
		Name:      entry.Name{Kind: entry.KindAssignment, Range: servertest.Range("10.2.1.0/24")},
		Addresses: servertest.Range("10.2.1.128/28"),
		Fields:    entry.Fields{}.With("netname", "SHOP"),
	}, "BETA")
	_, text := protocols(t, r)
	for _, query := range []string{"-M 10.2.1.128/25", "-m 10.2.1.128/25", "-M 10.2.1.0/24", "-M 10.2.1.100-10.2.2.0"} {
		if got := text.listed(t, r, query); !slices.Contains(got, "10.2.1.128 - 10.2.1.143 BETA") {
			t.Errorf("%s gives %q", query, got)
		}
	}
}

// Each proof there has the whole of a record that sales have cut into large pieces.
func TestListsUnderAHugeRecordComeToAnEnd(t *testing.T) {
	r := servertest.Sample(t)
	note := strings.Repeat("x", 8000)
	r.Describe("BETA", entry.KindHolding, "10.2.0.0/16", "a", note, "b", note, "c", note, "d", note)
	for i := range 31 {
		order(r, "BETA", "ALPHA", fmt.Sprintf("10.2.%d.0/24", 130+2*i))
	}
	for i := range 40 {
		r.Describe("BETA", entry.KindAssignment, fmt.Sprint("10.2.0.", i), "netname", "SMALL")
	}
	for _, outermost := range []bool{false, true} {
		if got := allInside(t, r.View().State, servertest.Range("10.2.0.0/17"), 0, outermost); len(got) != 40 {
			t.Errorf("outermost %v: got %v", outermost, got)
		}
	}
}

func TestManyLargeSplitRecordsAcrossAnEdgeLeaveRoomForAnAnswer(t *testing.T) {
	r := servertest.Sample(t)
	note := strings.Repeat("x", 7000)
	const records = 28
	for i := range records {
		last := fmt.Sprint("10.2.1.", 200-i)
		r.Describe("BETA", entry.KindAssignment, "10.2.0.0-"+last, "a", note, "b", note, "c", note, "d", note)
		r.Do(&entry.RecordOp{
			Action:    entry.CodeEditRecord,
			Holder:    r.View().State.HoldersByHandle("BETA")[0],
			Name:      entry.Name{Kind: entry.KindAssignment, Range: servertest.Range("10.2.0.0-" + last)},
			Addresses: servertest.Range(last),
			Fields:    entry.Fields{}.With("netname", "END"),
		}, "BETA")
	}
	for _, outermost := range []bool{false, true} {
		if got := allInside(t, r.View().State, servertest.Range("10.2.1.0/24"), 0, outermost); len(got) != records {
			t.Errorf("outermost %v: got %d objects", outermost, len(got))
		}
	}
}

func TestASplitRecordsPiecesOutliveTheNextProof(t *testing.T) {
	r := servertest.Sample(t)
	name := entry.Name{Kind: entry.KindAssignment, Range: servertest.Range("10.2.0.0/24")}
	r.Describe("BETA", name.Kind, "10.2.0.0/24", "netname", "START")
	r.Do(&entry.RecordOp{
		Action:    entry.CodeEditRecord,
		Holder:    r.View().State.HoldersByHandle("BETA")[0],
		Name:      name,
		Addresses: servertest.Range("10.2.0.128/25"),
		Fields:    entry.Fields{}.With("netname", "END"),
	}, "BETA")
	s := r.View().State
	verified := func(numbers string) (*state.Answer, []byte) {
		q := state.Query{Kind: state.QueryNumbers, Range: servertest.Range(numbers)}
		proof := s.AppendProof(nil, q)
		a, err := state.Verify(s.Root(), q, proof)
		if err != nil {
			t.Fatal(err)
		}
		return a, proof
	}
	a, proof := verified("10.2.0.1")
	clear(proof)
	verified("0.0.0.0/0")
	verified("10.0.0.1")
	var names []string
	for _, piece := range a.Records[0].Pieces(name.Range) {
		names = append(names, piece.Fields["netname"])
	}
	if !slices.Equal(names, []string{"START", "END"}) {
		t.Errorf("its pieces are %q", names)
	}
}

// The proof of each piece has the whole record.
func TestARecordWithManyPiecesIsListedOverSeveralPages(t *testing.T) {
	testenv.Slow(t)
	r := servertest.Sample(t)
	name := entry.Name{Kind: entry.KindAssignment, Range: servertest.Range("10.2.0.0/17")}
	r.Describe("BETA", name.Kind, "10.2.0.0/17", "netname", "WHOLE")
	const edits = 360
	for i := range edits {
		r.Do(&entry.RecordOp{
			Action:    entry.CodeEditRecord,
			Holder:    r.View().State.HoldersByHandle("BETA")[0],
			Name:      name,
			Addresses: servertest.Range(fmt.Sprintf("10.2.%d.%d/31", i/64, i%64*4)),
			Fields:    entry.Fields{}.With("netname", fmt.Sprint("C", i)),
		}, "BETA")
	}
	_, text := protocols(t, r)
	want := text.listed(t, r, "-M 10.2.0.0/16")
	if len(want) < 2*edits {
		t.Fatalf("-M gives %d objects", len(want))
	}
	for _, query := range []string{"-m 10.2.0.0/16 limit=1", "-b -M 10.2.0.0/16"} {
		if got := text.listed(t, r, query); !slices.Equal(got, want) {
			t.Errorf("%s gives %d objects, want %d", query, len(got), len(want))
		}
	}
}

// A recovery's certificate is checked against these answers.
func TestAPieceAtAnEdgeIsAmongWhatAnAnswerRestsOn(t *testing.T) {
	r := servertest.Sample(t)
	name := entry.Name{Kind: entry.KindAssignment, Range: servertest.Range("10.2.0.0-10.2.1.127")}
	piece := servertest.Range("10.2.1.16/28")
	r.Describe("BETA", name.Kind, "10.2.0.0-10.2.1.127", "netname", "GOOD")
	beta := r.View().State.HoldersByHandle("BETA")[0]
	r.Do(&entry.RecordOp{Action: entry.CodeEditRecord, Holder: beta, Name: name, Addresses: piece, Fields: entry.Fields{}.With("netname", "FORGED")}, "BETA")
	_, text := protocols(t, r)
	proven, err := whois.Verify(r.View().Chain, []byte(text.proven(t, r, "-M 10.2.1.0/24")))
	if err != nil {
		t.Fatal(err)
	}
	hasPiece := func(a *state.Answer) bool {
		return slices.ContainsFunc(a.Records, func(record state.Record) bool { return record.Range == piece })
	}
	if !slices.ContainsFunc(proven[0].Answers, hasPiece) {
		t.Errorf("no answer has %s", piece)
	}
}
