package state

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

// putLists stores a set of so many lists with one text.
func putLists(txn *Txn, random *rand.Rand, name string, count int, text string) {
	id, _ := rules.SetIDOf(name)
	head := rules.SetHead{Name: name, Last: rules.Write{Index: 1}}
	for i := range uint64(count) {
		stamp := entry.Stamp{Seen: 1<<40 + i, Seq: random.Uint64()}
		list := rules.SetList{ListKey: rules.ListKey{Stamp: stamp, ID: entry.ID{1}}, Verb: rules.ListAdds, Index: stamp.Seen, Signed: stamp, Text: []byte(text)}
		txn.PutSetList(id, list)
		head.Size += list.Size()
	}
	txn.PutSetHead(id, head)
}

// provenPages returns each page of a query, as a verifier has it who is sent the query as text.
func provenPages(t *testing.T, s *State, text string) (pages []*Answer) {
	t.Helper()
	for {
		q, err := ParseQuery(text)
		if err != nil {
			t.Fatal(err)
		}
		proof := s.AppendProof(nil, q)
		page, err := Verify(s.Root(), q, proof)
		if plain, _ := s.Lookup(q); err != nil || len(proof) > mostWholePage || !reflect.DeepEqual(page, plain) {
			t.Fatalf("%s has a proof of %d bytes, or another answer than its lookup: %v", q, len(proof), err)
		}
		if pages = append(pages, page); page.Next == nil {
			return pages
		}
		text = page.Next.String()
	}
}

func TestPagesOfSetsAndOfListsHaveEachOnce(t *testing.T) {
	random, txn := rand.New(rand.NewPCG(1, 1)), Empty().Begin()
	owners, names := []uint32{0, 1, 255, 256, 257, 1<<32 - 1}, map[uint32][]string{}
	for i := range 40 {
		owner := owners[random.IntN(len(owners))]
		names[owner] = append(names[owner], fmt.Sprintf("AS%d:AS-%d", owner, i))
		putLists(txn, random, names[owner][len(names[owner])-1], 1+random.IntN(7), "AS1")
	}
	s := txn.Commit()
	for i, first := range owners {
		var want []string
		for _, last := range owners[i:] {
			want = append(want, names[last]...)
			var got []string
			for _, page := range provenPages(t, s, fmt.Sprintf("sets:AS%d-AS%d limit=%d", first, last, 1+random.IntN(9))) {
				for _, head := range page.Sets {
					got = append(got, head.Name)
				}
			}
			if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
				t.Errorf("AS%d-AS%d has %v, want %v", first, last, got, want)
			}
		}
		for _, name := range names[first] {
			var lists []SetList
			for _, page := range provenPages(t, s, "set:"+strings.ToLower(name)+" limit=2") {
				lists = append(lists, page.Set.Lists...)
			}
			if !slices.Equal(lists, s.ShowSet(name).Lists) {
				t.Errorf("%s has the lists %v", name, lists)
			}
			short, whole := Query{Kind: QuerySet, Set: name, Limit: 1}, Query{Kind: QuerySet, Set: name}
			if _, err := Verify(s.Root(), whole, s.AppendProof(nil, short)); err == nil && len(lists) > 2 {
				t.Errorf("a part of %s passes for all of it", name)
			}
		}
	}
	if provenPages(t, s, "set:AS1:AS-ABSENT")[0].Set != nil || provenPages(t, s, "sets:AS2")[0].Sets != nil {
		t.Error("an absent set is found")
	}
	for _, bad := range []string{"set:", "set:AS-SHORT", "sets:", "sets:HANDLE", "sets:10.0.0.0/8", "sets:AS1 after=00", "set:AS1:AS-A after=00"} {
		if _, err := ParseQuery(bad); err == nil {
			t.Errorf("%q is taken for a query", bad)
		}
	}
}

func TestEverySetThatALeaderAdmitsIsOneProofThatClientsRead(t *testing.T) {
	for _, text := range []string{"AS1", strings.Repeat("AS1 ", 14_000)} {
		txn, size := Empty().Begin(), int(rules.SetList{Text: []byte(text)}.Size())
		putLists(txn, rand.New(rand.NewPCG(1, 1)), "AS1:AS-FULL", rules.MaxSetAfterRemoval/size, text)
		putLists(txn, rand.New(rand.NewPCG(1, 1)), "AS1:AS-ORDERED", 7<<20/size, text)
		s := txn.Commit()
		if full, ordered := provenPages(t, s, "set:AS1:AS-FULL"), provenPages(t, s, "set:AS1:AS-ORDERED"); len(full) != 1 || len(ordered) != 2 {
			t.Errorf("lists of size %d take %d and %d pages", size, len(full), len(ordered))
		}
	}
}

func TestListsGiveASetItsMembers(t *testing.T) {
	add := func(text string, order uint64) SetList {
		return SetList{Verb: rules.ListAdds, Text: text, Signed: entry.Stamp{Seen: order}}
	}
	remove := func(text string, order uint64) SetList {
		return SetList{Verb: rules.ListRemoves, Text: text, Signed: entry.Stamp{Seen: order}}
	}
	for name, c := range map[string]struct {
		lists []SetList
		want  string
		err   error
	}{
		"in order":               {[]SetList{add("AS2 AS1\nAS3", 0), remove("AS1 AS2", 0), add("AS1", 0)}, "AS1 AS3", nil},
		"empty":                  {[]SetList{add("", 0)}, "", nil},
		"only removals":          {[]SetList{remove("AS1", 0)}, "", ErrNoSet},
		"misspelt":               {[]SetList{add("AS1", 0), add("AS2 as3", 0), remove("AS1,AS2", 0), add("AS4\u00a0AS5", 0)}, "AS1", nil},
		"with a gap":             {[]SetList{add("AS1", 0), {Verb: rules.ListGap}, add("AS2", 0)}, "AS1 AS2", ErrIncompleteSet},
		"an order held back":     {[]SetList{remove("AS1", 9), add("AS1 AS2", 5)}, "AS2", nil},
		"a key after that order": {[]SetList{remove("AS1", 9), add("AS1", 0), remove("AS1", 5)}, "AS1", nil},
	} {
		members, err := (&Set{SetHead{Name: "AS1:AS-A"}, c.lists}).Members()
		if strings.Join(members, " ") != c.want || !errors.Is(err, c.err) {
			t.Errorf("%s: got %v, %v", name, members, err)
		}
	}
	if _, err := (&Set{SetHead{Name: "AS1:as-a"}, []SetList{add("AS1", 0)}}).Members(); !errors.Is(err, ErrNoSet) {
		t.Error("a misspelt name counts:", err)
	}
}
