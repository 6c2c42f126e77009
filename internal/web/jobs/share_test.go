package jobs

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/registry/custody"
	"meridian.example/cadastre/internal/registry/headline"
	"meridian.example/cadastre/internal/trusttest"
)

func (s *scene) drafts(signer string, ops ...entry.Op) client.Bundle {
	b := custody.NewDrafter(s.View().State, uint64(s.View().Tree.N), time.Now()).Draft(ops...)
	b.Sign(trusttest.Key(signer))
	return b
}

func TestWhatIsNoGoodDraftIsRefused(t *testing.T) {
	s := newScene(t)
	shared, p := s.sale(), s.as("registrar")
	altered := func(edit func(*client.Change)) []byte {
		change, err := client.ParseChange(shared.File.Data)
		must(t, err)
		edit(change)
		return change.Marshal()
	}
	many := make([]entry.Op, maxChanges+1)
	for i := range many {
		many[i] = &entry.SetFields{Holder: s.alice, Fields: entry.Fields{}.With("remarks", fmt.Sprint(i))}
	}
	ward, thief := s.ward("WARD"), trusttest.Key("thief").Public()
	add := &entry.AddContact{Holder: ward, Contact: entry.Contact{Key: thief, Roles: entry.AllRoles}}
	unmark := &entry.SetFields{Holder: ward, Fields: entry.Fields{}.With("custody", "")}
	theft := &entry.Transfer{From: entry.Pool, To: ward, Range: servertest.Range("10.9.0.0/16")}
	for text, requests := range map[string][]OpenRequest{
		"cut short":        {{Link: shared.Link[:len(shared.Link)-9]}, {Link: "https://example.net/#/"}},
		"longer than any":  {{Link: strings.Repeat("A", 1<<20)}},
		"not the whole":    {{}, {File: shared.File.Data[:200]}, {File: p.secret().File}, {File: bytes.Repeat([]byte("["), 1<<20)}},
		"not UTF-8":        {{File: []byte("\xff\xfe{\x00")}},
		"another registry": {{File: altered(func(c *client.Change) { c.Context[0]++ })}},
		"up to 50 changes": {{File: s.drafts("ALICE", many...).Marshal()}, {File: altered(func(c *client.Change) { c.Documents = make([]entry.Document, maxValues) })}},
		"for the trustees": {{File: s.drafts("thief", &entry.BindKeys{Bindings: []entry.Binding{{Holder: s.alice, Key: thief}}})[0].Marshal()}},
		"do not sign it":   {{File: s.drafts("thief", add, theft, unmark).Marshal()}, {File: s.drafts("thief", theft, add, unmark).Marshal()}, {File: s.drafts("thief", add)[0].Marshal()}},
		"is not signed by": {{File: s.drafts("BOB", add, unmark).Marshal()}},
	} {
		for _, request := range requests {
			p.refuses("openDraft", request, text)
		}
	}
	for text, edit := range map[string]func(*client.Change){
		"post-dated": func(c *client.Change) { c.Stamp.Seen += 1000 },
		"has lapsed": func(c *client.Change) { c.Op.(*entry.Transfer).Expires = 1 },
	} {
		draft := p.draft("openDraft", OpenRequest{File: altered(edit)})
		shows(t, p.review(draft), "altered after signing")
		p.refuses("sign", p.signing(draft), text)
	}
	draft := p.draft("openDraft", OpenRequest{File: slices.Concat([]byte("\ufeff"), bytes.ReplaceAll(shared.File.Data, []byte("\n"), []byte("\r\n")))})
	p.review(draft)
	s.Recover(nil)
	_, err := p.client.Refresh(t.Context())
	must(t, err)
	p.refuses("sign", p.signing(draft), "recovery")
}

func TestAReviewHidesNothingAndBelievesNoNote(t *testing.T) {
	s := newScene(t)
	s.Describe("ALICE", entry.KindAssignment, "10.1.0.0/28", "netname", "CAFE")
	alice := s.as("ALICE")
	remark := "for " + s.alice.Short() + " \u202egnp\u3164"
	b := s.drafts("BOB",
		&entry.SetFields{Holder: s.alice, Fields: entry.NewFields(map[string]string{"remarks": remark, s.alice.Short(): "x"})},
		&entry.Transfer{From: s.alice, To: s.bob, Range: servertest.Range("10.1.0.0/16")})
	b[1].Assignments, b[1].Harms, b[1].Handles, b[1].InDoubt = new(0), []string{"harmless"}, []string{"harmless"}, true
	r := alice.review(alice.draft("openDraft", OpenRequest{File: b.Marshal()}))
	shows(t, r, "which transfers numbers", "Transfer 10.1.0.0/16 from ALICE to BOB", "1 assignment will be deleted")
	shows(t, r.Effects[0].Says, s.alice.Short()+`="x"`, `"for `+s.alice.Short()+` \u202egnp\u3164" on ALICE`)
	if all := fmt.Sprint(r); r.Unsettled || strings.Contains(all, "harmless") || strings.ContainsFunc(all, func(r rune) bool { return r > unicode.MaxASCII }) {
		t.Errorf("the review is %s", all)
	}
}

func TestABundleIsSignedAndSubmittedWhole(t *testing.T) {
	s := newScene(t)
	alice := s.as("ALICE")
	remark := &entry.SetFields{Holder: s.alice, Fields: entry.Fields{}.With("remarks", "one")}
	b := s.drafts("ALICE", remark, &entry.SetThreshold{Holder: s.alice, Role: entry.RoleTransfer, Need: 5})
	draft := alice.open(alice.share(alice.draft("openDraft", OpenRequest{File: b.Marshal()})))
	shows(t, alice.submit(draft, "impaired"), "1 of the 2", "Change 1: Saved as entry")
	alice.unsettled(0)
}

// A link that opens must give the same signed bytes when it is passed on.
func FuzzParseLink(f *testing.F) {
	change := &client.Change{Change: &entry.Change{Op: &entry.Transfer{To: entry.HolderID{1}, Range: servertest.Range("10.1.0.0/16")}}, Assignments: new(1)}
	change.Sign(trusttest.Key("ALICE"))
	other := &client.Change{Change: &entry.Change{Op: &entry.SetFields{Fields: entry.Fields{}.With("name", "é")}}}
	for _, b := range []client.Bundle{{change}, {change, other}} {
		link := linkOf(b)
		file, _ := base64.RawURLEncoding.DecodeString(link)
		f.Add(link, false)
		f.Add(string(file), true)
	}
	f.Fuzz(func(t *testing.T, link string, encode bool) {
		if encode {
			link = base64.RawURLEncoding.EncodeToString([]byte(link))
		}
		opened, err := parseLink(link)
		if err != nil {
			return
		}
		for _, change := range opened {
			_ = headline.WithNames(change.Review().Says, nil, nil)
		}
		again, err := parseLink(linkOf(opened))
		if err != nil || !slices.EqualFunc(opened, again, func(a, b *client.Change) bool { return bytes.Equal(a.Bytes(), b.Bytes()) }) {
			t.Fatalf("passed on, it is another draft: %v", err)
		}
	})
}
