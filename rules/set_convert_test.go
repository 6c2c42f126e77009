package rules_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/rules"
)

func newOldSetLeader(t *testing.T) *leader {
	l := newLeader(t).under(6)
	l.allocateSetOwner()
	return l
}

func (l *leader) store(numbers string, values map[string]string) *rules.Act {
	a := l.draft(l.write(entry.CodeEditRecord, entry.KindHolding, numbers, values), alice)
	if out := l.apply(a); !out.Clean() {
		l.t.Fatal(out.Err())
	}
	return a
}

// storePage returns the hash by which a list names the page.
func (l *leader) storePage(at, set, members string) string {
	l.store(at, map[string]string{"as-set-page": set, "as-set-page-1": members})
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(members+"\n\n")))
}

var editedField = routes.Set{Name: editedSet}.Field()

// The conversion is part of validity, so no row here may ever change, whatever else comes to parse.
func TestTheConversionReadsWhatVersion6Read(t *testing.T) {
	const name = editedSet + "\n"
	for _, c := range []struct{ list, first, second, want string }{
		{list: name + "as2,1\u00a0AS1.0 asn3 AS04-4 5–AS5\nas-b 7:aſ-ı", want: "+AS-B AS1 AS2 AS3 AS4 AS5 AS65536 AS7:AS-I"},
		{list: " as 64496 :as-edited\nAS1", want: "+AS1"},
		{list: editedSet, want: "+"},
		{list: name + "seen 5"},
		{list: name + "AS1 RS-OTHER"}, {list: name + "AS1 1.0"}, {list: name + "AS1:AS2"}, {list: name + "AS1 AS-B-"}, {list: name + "AS1-AS2"},
		{list: name + "AS1 +2"}, {list: name + "AS4294967296"}, {list: name + "AS1;AS2"}, {list: name + "AS1\nseen x"}, {list: name + "\ufeffAS1"},
		{list: name + "seen 5\nAS1 AS2", first: "add to " + name + "seen 4\nAS3", second: "remove from " + name + "seen 5\nAS1", want: "+AS2"},
		{first: "remove from " + name + "seen 6\nAS1", second: "add to " + name + "seen 5\nAS1 AS2", want: "+AS2"},
		{list: name + "seen 5", first: "remove from " + name + "seen 6\nAS1", second: "add to " + name + "seen 6\nAS1", want: "+AS1"},
	} {
		l := newOldSetLeader(t)
		l.store(setOwner, map[string]string{editedField: c.list, "as-set-edit-00": c.first, "as-set-edit-01": c.second})
		l.under(7).wantLists(editedSet, c.want)
		if left := l.fieldsOf(entry.Name{Range: block(setOwner)}); left != nil {
			t.Errorf("%+v leaves a record with %v", c, left)
		}
	}
}

func TestAConvertedPageCountsForOneSetAndAMissingOneLeavesAGap(t *testing.T) {
	const rival = setOwner + ":AS-A"
	l := newOldSetLeader(t)
	page := "\npage 10.0.9.9 " + l.storePage("10.0.9.9", editedSet, "AS7 AS8")
	l.store(setOwner, map[string]string{editedField: editedSet + page + page, routes.Set{Name: rival}.Field(): rival + "\nAS1" + page})
	l.under(7).wantLists(editedSet, "+AS7 AS8")
	l.wantLists(rival, "+AS1?")
	l.want("", l.draft(&entry.Transfer{From: l.a, To: l.b, Range: block("10.0.9/24")}, alice, bob, registrar))
	l.want("", l.edit(rules.SetAdd, "AS9", alice))
	l.wantLists(editedSet, "+AS7 AS8+AS9")
	l.want("no-record", l.draftSet(rules.SetChange{Action: rules.SetAdd, Name: rival, Text: "AS2"}, alice))
	l.want("", l.draftSet(rules.SetChange{Action: rules.SetReplace, Name: rival, Text: "AS2"}, alice))
	l.wantLists(rival, "+AS2")
}

func TestTheConversionMakesNoOlderChangeFresh(t *testing.T) {
	l := newOldSetLeader(t)
	kept := map[string]string{"as-name": "OURS", "descr": "x"}
	l.store(setOwner, kept)
	deletion := l.draft(l.write(entry.CodeDeleteRecord, entry.KindHolding, setOwner, nil), alice)
	early := l.draftSet(rules.SetChange{Action: rules.SetAdd, Name: setOwner + ":AS-EARLY", Text: "AS1"}, trustee)
	l.want(rules.RefusedVersion, early)
	list := l.store(setOwner, map[string]string{editedField: editedSet + "\nAS1", routes.FieldAliases: editedSet})
	l.under(7)
	for _, a := range []*rules.Act{deletion, early, list} {
		if l.apply(a).Effect {
			t.Errorf("%s applies after the adoption", a.Op)
		}
	}
	if left := l.fieldsOf(entry.Name{Range: block(setOwner)}); !maps.Equal(left, kept) {
		t.Errorf("the record has %v, want %v", left, kept)
	}
}

func TestAnImportedSetNeedsVersion7AndAnImportedHolding(t *testing.T) {
	for version, want := range map[uint64]string{6: "", 7: "+AS1+AS3"} {
		l, holder := newLeader(t), entry.ImportedHolder("H")
		list := func(name string, position uint32, text string) entry.Imported {
			id, _ := rules.SetIDOf(name)
			return entry.Imported{What: entry.ImportSet, Name: entry.Name{Range: id.Numbers()}, Set: &entry.ImportedSet{Name: name, Position: position, Text: text}}
		}
		var manifest entry.Manifest
		owner := entry.Name{Range: block(setOwner)}
		for _, item := range []entry.Imported{
			{What: entry.ImportHolder, Holder: holder}, {What: entry.ImportHolding, Holder: holder, Name: owner},
			{What: entry.ImportRecord, Name: owner, Fields: entry.Fields{}.With(editedField, editedSet).With("descr", "x")},
			list(editedSet, 0, "AS1"), list(editedSet, 0, "AS2"), list(editedSet, 1, "AS3"), list("AS1:AS-FREE", 0, "AS4"),
		} {
			if err := manifest.Add(item); err != nil {
				t.Fatal(err)
			}
		}
		first, chunks := manifest.Finish()
		l.txn.PutMeta(rules.Meta{Version: version, NextImport: first})
		if fault := rules.Import(l.txn, l.size, chunks[0]); (fault == rules.Malformed) != (version == 6) || l.fieldsOf(owner)[editedField] != "" {
			t.Errorf("under version %d the chunk is %s, and leaves %v", version, fault, l.fieldsOf(owner))
		}
		l.wantLists(editedSet, want)
		l.wantLists("AS1:AS-FREE", "")
	}
}
