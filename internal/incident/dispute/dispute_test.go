package dispute

import (
	"bytes"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

var owner, lost = sig.KeyFromSeed([32]byte{1}), sig.KeyFromSeed([32]byte{2})

func sample() *Dispute {
	d := New(&trust.Epoch{Origin: "registry.example/1/abc"}, entry.HolderID{7})
	d.NotMine, d.Mine = []Entry{{300, entry.ID{3}}}, []Entry{{Index: 400}}
	d.Stolen, d.Note = []Theft{{lost.Public(), 200}}, "a laptop\n\x1b[2J<b>was taken</b>"
	d.Sign(owner)
	return d
}

func TestTheDigestIsAsSpecified(t *testing.T) {
	d, key := sample(), lost.Public()
	spelled := "\x16registry.example/1/abc" + string(d.Holder[:]) + "\x01\xac\x02" + string(d.NotMine[0].ID[:]) +
		"\x01\x90\x03" + strings.Repeat("\x00", 32) + "\x01" + string(key[:]) + "\xc8\x01" + "\x1d" + d.Note
	if d.Digest() != entry.Sum("cadastre/dispute/v1\n", []byte(spelled)) {
		t.Error("the digest has changed, so disputes of earlier releases no longer hold")
	}
}

func TestAFileSurvivesMail(t *testing.T) {
	file := sample().Marshal()
	for _, saved := range [][]byte{file, append([]byte("\ufeff"), bytes.ReplaceAll(file, []byte("\n"), []byte("\r\n"))...), bytes.TrimSpace(file)} {
		if d, err := Parse(saved); err != nil || !bytes.Equal(d.Marshal(), file) {
			t.Errorf("%q gives %v", saved, err)
		}
	}
}

func TestNoPartCanBeAlteredAfterSigning(t *testing.T) {
	for name, alter := range map[string]func(*Dispute){
		"epoch":  func(d *Dispute) { d.Origin = "registry.example/2/abc" },
		"holder": func(d *Dispute) { d.Holder = entry.Pool },
		"index":  func(d *Dispute) { d.NotMine[0].Index++ },
		"id":     func(d *Dispute) { d.NotMine[0].ID = entry.ID{} },
		"list":   func(d *Dispute) { d.NotMine, d.Mine = append(d.NotMine, d.Mine...), nil },
		"key":    func(d *Dispute) { d.Stolen[0].Key = owner.Public() },
		"from":   func(d *Dispute) { d.Stolen[0].From-- },
		"note":   func(d *Dispute) { d.Note = "" },
		"signer": func(d *Dispute) { d.Signatures = append(d.Signatures, Signature{lost.Public(), d.Signatures[0].Value}) },
	} {
		d := sample()
		alter(d)
		if _, err := Parse(d.Marshal()); err == nil || !strings.Contains(err.Error(), "altered") {
			t.Errorf("another %s gives %v", name, err)
		}
	}
}

func TestASignedDisputeMustStillMakeSense(t *testing.T) {
	for words, alter := range map[string]func(*Dispute){
		"names no entry":  func(d *Dispute) { d.NotMine, d.Mine, d.Stolen = nil, nil, nil },
		"entry 300 twice": func(d *Dispute) { d.Mine[0].Index = 300 },
		"stolen twice":    func(d *Dispute) { d.Stolen = append(d.Stolen, Theft{lost.Public(), 1}) },
		"the most is":     func(d *Dispute) { d.Mine = make([]Entry, MaxEntries) },
		"its note":        func(d *Dispute) { d.Note = strings.Repeat("x", MaxNoteBytes+1) },
		"reads only":      func(d *Dispute) { d.Format = "cadastre dispute 2" },
	} {
		d := sample()
		alter(d)
		d.Sign(owner)
		if _, err := Parse(d.Marshal()); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want %q", err, words)
		}
	}
	d := sample()
	d.Signatures = nil
	if _, err := Parse(d.Marshal()); err == nil {
		t.Error("a dispute with no signature was read")
	}
}

func FuzzParse(f *testing.F) {
	signed := sample()
	f.Add(signed.Marshal())
	f.Add([]byte(`{"format":"cadastre dispute 1","mine":[null],"signatures":[{}]}`))
	f.Fuzz(func(t *testing.T, file []byte) {
		d, err := Parse(file)
		if err != nil {
			return
		}
		if again, err := Parse(d.Marshal()); err != nil || again.Digest() != signed.Digest() {
			t.Fatalf("a dispute that nobody signed was read, or one did not read again: %v", err)
		}
	})
}
