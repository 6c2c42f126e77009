package modeltest

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
)

func TestSetChangesDoNotDiffer(t *testing.T) {
	testenv.Slow(t)
	cases := []string{
		"an upkeep from version 6 to 7", "a write overlooked", "link to edit-record", "irregular, too-few-keys",
		"a set's end", "a set's end by order", "a set's page", "a set's page by order",
		"a set change drafted before the adoption", "a set change that does not exceed the floor", "a set change whose list is there",
		"a set change that waits already", "a set change for a number that is not held", "a set change that lacks a page",
		"a list newer than a clearing", "an order's list spared", "a waiting page cleared", "a set cleared by a transfer", "a set cleared by an order to delete",
		"a head left out", "a waiting page left out", "a list imported", "a list not imported",
	}
	for _, action := range []string{"a set's add", "a set's remove", "a set's replace"} {
		cases = append(cases, action, action+" by order", action+" with pages", action+" with pages by order")
	}
	compareTangles(t, 10, func(seed uint64) *History { return TangledWithSetChanges(seed, seed%11 == 2) }, cases)
}

func TestConvertedSetsDoNotDiffer(t *testing.T) {
	var seen tally
	Seeds(t, 200, func(t *testing.T, seed uint64) {
		g := newSetTangle(seed, 6)
		g.open(g.epoch(true))
		g.grow(3, false)
		for range g.IntN(16) {
			g.setStep()
		}
		s := setScene{scene: &scene{g.History}}
		s.upgrade(7)
		seen.add(1, "histories")
		seen.met(s.end(t))
	})
	seen.require(t, "an old set that is ended", "an old set with no members", "an old set with edits",
		"an old page in its place", "an old page that several sets list", "an old page that was moved aside", "an old page that is missing",
		"an old member that is too long", "a cell that the conversion empties", "a cell that the conversion strips")
}

// converted compares the adoption of version 7 over these imported records.
func converted(t *testing.T, records ...oldWrite) *model.State {
	t.Helper()
	s, holder := setScene{scene: newScene(registrar)}, model.Hash{1}
	chunk := theirRange(model.Everything(1)).Append(slices.Concat([]byte{4}, make([]byte, 32), []byte{1}, holder[:], []byte{0, 2}, holder[:]))
	for _, r := range records {
		chunk = append(theirName(model.Name{Range: r.number}).Append(append(chunk, 3)), sized(fieldsOf(r.values))...)
	}
	s.Epochs[0].Version, s.Epochs[0].Import = 6, entry.Hash(model.Digest("cadastre/import/v1", chunk))
	s.log(chunk)
	s.upgrade(7)
	return s.endUnderItsOwnVersions(t)
}

func (s setScene) endUnderItsOwnVersions(t *testing.T) *model.State {
	t.Helper()
	l, job := model.Read(s.Entries), s.Job(s.Size, len(s.Epochs))
	compared(t, "sets", l, job)
	end, _ := expect(l, job)
	return end
}

// In a random history, one odd text often hides another.
func TestEachOddTextIsConvertedAlike(t *testing.T) {
	list := func(set model.Set, value string) oldWrite {
		return oldWrite{set.AS, values{model.FieldFor(set.Name): value}}
	}
	for n, texts := range setNumberTexts {
		for _, text := range texts {
			converted(t, list(model.SetOf(setNumbers[n], "AS-A"), text+":AS-A\nAS2"))
		}
	}
	set := model.SetOf(setNumbers[1], "AS-A")
	for _, text := range memberTexts {
		converted(t, list(set, set.Name+"\n"+text))
	}
	for n, texts := range pageNumberTexts {
		for _, text := range texts {
			converted(t, list(set, fmt.Sprintf("%s\npage %s %.16x", set.Name, text, sha256.Sum256([]byte("AS2\n\n")))), oldWrite{pageNumbers[n], values{model.Page[1]: "AS2"}})
		}
	}
	for over := range 2 {
		long := model.SetOf(setNumbers[0], "AS-"+strings.Repeat("X", 193+over))
		if got := len(converted(t, list(long, long.Name[2:])).Heads); got != 1-over {
			t.Errorf("a name that is spelled in %d bytes gave %d sets", len(long.Name), got)
		}
	}
}

func TestAConvertedListTakesAsManyMembersAsFit(t *testing.T) {
	set := model.SetOf(setNumbers[0], "AS-A")
	for over := range 2 {
		// With the spaces between them, these take 57,344 bytes, or one more.
		members := []string{"AS-" + strings.Repeat("X", 141+over)}
		for i := range 286 {
			members = append(members, fmt.Sprintf("AS-%0196d", i))
		}
		var pages []oldWrite
		list := set.Name
		for some := range slices.Chunk(members, 40) {
			text, number := strings.Join(some, " "), 100+len(pages)
			pages = append(pages, oldWrite{asNumbers(number, number), values{model.Page[1]: text}})
			list += fmt.Sprintf("\npage AS%d %.16x", number, sha256.Sum256([]byte(text+"\n\n")))
		}
		if got := len(converted(t, append(pages, oldWrite{set.AS, values{model.FieldFor(set.Name): list}})...).Lists); got != 1+over {
			t.Errorf("members of %d bytes gave %d lists", 57344+over, got)
		}
	}
}

func newestSetScene(numbers int) setScene {
	s := newSetScene(numbers)
	s.Epochs[0].Version = rules.Version
	return s
}

// isIrregular fails unless just these changes are irregular, each with its kind.
func (s setScene) isIrregular(t *testing.T, want map[uint64]string) {
	t.Helper()
	if got := s.endUnderItsOwnVersions(t).Irregular; fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("both find %v irregular, not %v", got, want)
	}
}

func TestOnlyAMarkerMayGrowAFullRecord(t *testing.T) {
	s, text := newestSetScene(2), strings.Repeat("x", 8192)
	want := map[uint64]string{}
	tooLarge := func(op entry.Op) { want[s.do(op, registrar).Index] = "too-large" }
	tooLarge(s.write(values{"a": text, "b": text, "c": text, "d": text}))
	tooLarge(s.write(values{"sync-marker-5": ""}))
	s.do(s.write(values{"sync-marker": ""}), registrar)
	tooLarge(s.write(values{"sync-marker": "x"}))
	part := s.write(values{"sync-marker-2": ""})
	part.Addresses = theirRange(asNumbers(0, 0))
	tooLarge(part)
	// That has cut the record, so the other number is now a whole piece.
	part.Addresses = theirRange(asNumbers(1, 1))
	part.Fields = fieldsOf(values{"sync-marker-2": "x"})
	tooLarge(part)
	part.Fields = fieldsOf(values{"sync-marker-3": ""})
	s.do(part, registrar)
	part.Fields = fieldsOf(values{"sync-marker-3": "x"})
	tooLarge(part)
	tooLarge(s.write(values{"sync-marker-4": ""}))
	part.Fields = fieldsOf(values{"sync-marker-4": "", "z": ""})
	tooLarge(part)
	s.isIrregular(t, want)
	s.end(t)
}

func TestTheLimitsOnSetsDoNotDiffer(t *testing.T) {
	testenv.Slow(t)
	s, want := newestSetScene(1), map[uint64]string{}
	// grow adds rows of this size in all, and returns the index of the last.
	grow := func(set int, action string, size int) uint64 {
		for ; size > 0; size -= 32 << 10 {
			v := setValues(model.SetOf(s.name.Range, fmt.Sprint("AS-", set)), action)
			if size < 32<<10 {
				putMembers(v, strings.Repeat("x", size-128))
			} else {
				full := strings.Repeat("x", 8191)
				putMembers(v, full, full, full, full[127:])
			}
			if action == "page" {
				v["for"] = model.Hash{}.String()
			}
			s.do(s.write(v), registrar)
		}
		return s.Size - 1
	}
	exceed := func(set int, action string) { want[grow(set, action, 129)] = "too-large" }
	grow(0, "add", 4<<20)
	grow(0, "remove", 1<<20)
	exceed(0, "remove")
	s.do(s.write(setValues(model.SetOf(s.name.Range, "AS-0"), "end")), registrar)
	grow(0, "add", 4<<20)
	exceed(0, "add")
	for set := range 16 {
		grow(set, "replace", 32<<10)
		grow(set, "add", 4<<20-32<<10)
	}
	exceed(16, "replace")
	grow(16, "replace", 129)
	grow(0, "page", 64<<20)
	exceed(1, "page")
	s.isIrregular(t, want)
}

func TestEdgesOfTheFormsOfSetsDoNotDiffer(t *testing.T) {
	s := newestSetScene(1)
	set := model.SetOf(s.name.Range, "AS-A")
	for over := range 2 {
		chunk := append(theirRange(set.AS).Append(slices.Concat([]byte{4}, make([]byte, 32), []byte{4})), sized(set.Name)...)
		chunk = append(binary.AppendUvarint(chunk, 1<<32-1+uint64(over)), 0)
		if sameParse(t, chunk); (model.ParseChunk(chunk) != nil) != (over == 0) {
			t.Error("the limit on an imported list's position is not where it should be")
		}
		var hashes []string
		for i := range 126 + over {
			hashes = append(hashes, model.Hash{byte(i)}.String())
		}
		s.do(s.write(with(setValues(set, "add"), values{"pages": strings.Join(hashes, "\n")})), registrar)
	}
	if s.end(t).Met[model.Case{What: "a set change that lacks a page"}] != 1 {
		t.Error("the limit on pages is not where it should be")
	}
}

func TestNewAliasesNeedARegistrarInBoth(t *testing.T) {
	s, key := newestSetScene(1), spareKeys[0]
	holder := s.do(&entry.Enrol{Fields: fieldsOf(values{"handle": "H"}), Setup: everyRole(key)}, registrar, key).ID
	s.do(&entry.Transfer{To: holder, Range: theirRange(s.name.Range)}, registrar, key)
	write := func(aliases string, keys ...model.Key) uint64 {
		op := s.write(values{"as-set-aliases": aliases})
		op.Holder = holder
		return s.do(op, keys...).Index
	}
	write("AS-A", key, registrar)
	alone, again := write("AS-B", key), write("AS-B", key)
	write("", key)
	s.isIrregular(t, map[uint64]string{alone: "unapproved-fact", again: "unapproved-fact"})
	s.end(t)
}

func TestEvenThePoolsAliasesNeedARegistrar(t *testing.T) {
	s, editor := newestSetScene(1), everyRole(spareKeys[0]).Contacts[0]
	editor.Roles = entry.RoleEdit
	s.do(&entry.AddContact{Contact: editor}, registrar)
	s.do(s.write(values{"as-set-aliases": "AS-A"}), registrar)
	again := s.do(s.write(values{"as-set-aliases": "AS-A"}), spareKeys[0])
	s.do(s.write(values{"as-set-aliases": "", "a": "x"}), spareKeys[0])
	s.isIrregular(t, map[uint64]string{again.Index: "unapproved-fact"})
	s.end(t)
}
