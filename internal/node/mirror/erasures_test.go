package mirror

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// member saves an enrolment.
func (f *fixture) member(handle string, lastResort bool) entry.HolderID {
	contacts := []entry.Contact{{Key: trusttest.Key(handle).Public(), Roles: entry.AllRoles}}
	c := entry.Change{Op: &entry.Enrol{LastResort: lastResort, Setup: entry.Setup{Contacts: contacts, TransferThreshold: 1, ManageThreshold: 1}}}
	f.save(c.Bytes())
	return c.ID()
}

// attach saves a document as a holder's evidence.
func (f *fixture) attach(holder entry.HolderID, data entry.Document) document.Key {
	k := document.Key{Index: f.leader.Log.Size(), Hash: data.Hash()}
	must(f.t, f.leader.Documents.Put(document.Document{Key: k, Data: data}))
	f.save((&entry.Change{Op: &entry.AddEvidence{Holder: holder, Range: number.IPv4.All(), Document: k.Hash}}).Bytes())
	return k
}

// byTrustees returns an erasure that a quorum of the trustees signed.
func (f *fixture) byTrustees(holder entry.HolderID, k document.Key) *entry.Change {
	c := &entry.Change{Context: f.chain.Current().Context, Op: &entry.Erase{Holder: holder, Index: k.Index, Document: k.Hash}}
	for _, name := range []string{"trustee-0", "trustee-1", "trustee-2"} {
		c.Sign(trusttest.Key(name))
	}
	return c
}

// copiesOnDisk counts a document's copies in the mirror's pack.
func (f *fixture) copiesOnDisk(data []byte) int {
	pack, err := os.ReadFile(filepath.Join(archive.DocumentDir(f.config.Dir), document.PackName(0)))
	must(f.t, err)
	return bytes.Count(pack, data)
}

func (f *fixture) eventually(what string, done func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("it never happens that %s", what)
		}
	}
}

func TestTrusteesSignaturesThatAreNoOrderEraseNothing(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	refuser, party, stranger := f.member("refuser", false), f.member("party", true), f.member("stranger", true)
	refused, foreign, ordered := f.attach(refuser, entry.NewDocument(nil)), f.attach(party, entry.NewDocument(nil)), f.attach(party, entry.NewDocument(nil))
	f.restart(func() {})
	f.save(f.byTrustees(refuser, refused).Bytes(), f.byTrustees(stranger, foreign).Bytes(), f.byTrustees(party, ordered).Bytes())
	f.save()
	f.eventually("the true order is carried out", func() bool { return !f.holds(ordered) && f.mirror.archive.Complete() })
	if !f.keeps(refused) || !f.keeps(foreign) {
		t.Errorf("held are the evidence of the holder that refused last resort: %t, and of another holder: %t", f.holds(refused), f.holds(foreign))
	}
}

func TestRestartBeforeAnOrderIsKnownToBeSavedDoesNotForgetIt(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	data := entry.NewDocument([]byte("a passport"))
	f.save(f.byTrustees(entry.Pool, f.attach(entry.Pool, data)).Bytes())
	f.restart(func() {})
	f.eventually("the start's check is over", f.mirror.archive.Complete)
	f.save()
	f.eventually("the order is carried out", func() bool { return f.copiesOnDisk(data) == 0 })
}

func TestOrderRemovesADroppedRoundsCopyAndNoOtherEntrysEvidence(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	data, unrelated := entry.NewDocument([]byte("a passport")), entry.NewDocument([]byte("a dead branch's evidence"))
	f.save([]byte("what was saved in the dropped round's place"))
	must(t, f.mirror.archive.Documents.Put(
		document.Document{Key: document.Key{Hash: data.Hash()}, Data: data},
		document.Document{Key: document.Key{Hash: unrelated.Hash()}, Data: unrelated}))
	ordered, again := f.attach(entry.Pool, data), f.attach(entry.Pool, data)
	f.save(f.byTrustees(entry.Pool, ordered).Bytes())
	f.save()
	f.eventually("only the other entry's copy is left", func() bool { return !f.holds(ordered) && f.copiesOnDisk(data) <= 1 })
	if !f.keeps(again) || f.copiesOnDisk(unrelated) != 1 {
		t.Error("the order took a document that it does not name")
	}
}

func TestOrderThatARecoveryVoidsIsUndone(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	data := entry.NewDocument([]byte("a contract"))
	key := f.attach(entry.Pool, data)
	order, index := f.byTrustees(entry.Pool, key), f.leader.Log.Size()
	f.save(order.Bytes())
	f.save()
	f.eventually("the order is carried out", func() bool { return f.copiesOnDisk(data) == 0 })
	must(t, f.mirror.archive.SetCopies([]string{f.leader.Dir}))

	record := trusttest.Recovery(f.chain.Current(), f.signed().Tree)
	record.Ruling.Void = []rules.Void{{Index: index, ID: order.ID()}}
	f.chain = trusttest.Extend(t, f.chain, record)
	f.pusher, f.previous = NewPusher(f.url, trusttest.Key("log-2"), nil), nil
	f.save([]byte("the record"))
	f.save()
	f.eventually("the document is fetched again", func() bool { return f.holds(key) })
}

// person saves the enrolment of a holder that refuses the trustees as its last resort, with personal data.
func (f *fixture) person(handle string) (entry.HolderID, document.Key, entry.Document) {
	data := entry.NewDocument([]byte("the address of " + handle))
	k := document.Key{Index: f.leader.Log.Size(), Hash: data.Hash()}
	must(f.t, f.leader.Documents.Put(document.Document{Key: k, Data: data}))
	contacts := []entry.Contact{{Key: trusttest.Key(handle).Public(), Roles: entry.AllRoles, Details: k.Hash}}
	c := entry.Change{Op: &entry.Enrol{Setup: entry.Setup{Contacts: contacts, TransferThreshold: 1, ManageThreshold: 1}}}
	f.save(c.Bytes())
	return c.ID(), k, data
}

// erase saves a member's own erasure.
func (f *fixture) erase(holder entry.HolderID, k document.Key) trust.Erasure {
	c := &entry.Change{Context: f.chain.Current().Context, Op: &entry.Erase{Holder: holder, Index: k.Index, Document: k.Hash}}
	c.Sign(trusttest.Key("a member"))
	f.save(c.Bytes())
	return trust.Erasure{By: f.leader.Log.Size() - 1, Index: k.Index, Document: k.Hash}
}

func TestMirrorErasesWhatBothAMemberAndTheTrusteesAskFor(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	ann, annKey, annData := f.person("ann")
	bob, bobKey, _ := f.person("bob")
	_, unasked, _ := f.person("cy")
	evidence := f.attach(ann, entry.NewDocument(nil))
	own, later := f.erase(ann, annKey), f.erase(bob, bobKey)
	ofEvidence, ofAnother := f.erase(ann, evidence), f.erase(ann, unasked)
	f.save()
	waiting := func(signed *trust.Erasures) (list []trust.Erasure) {
		f.eventually("the log is read", func() bool {
			s, err := AskErasures(t.Context(), f.url, signed)
			if err == nil {
				list = s.List
			}
			return err == nil
		})
		return list
	}
	if list := waiting(nil); !slices.Equal(list, []trust.Erasure{own, later}) || !f.keeps(annKey) {
		t.Fatalf("there wait %v", list)
	}
	invented := trust.Erasure{By: own.By, Index: unasked.Index, Document: unasked.Hash}
	statement := f.chain.Current().Erasures([]trust.Erasure{own, ofEvidence, ofAnother, invented})
	statement.Sign(trusttest.Key("trustee-0"))
	_, err := AskErasures(t.Context(), f.url, statement)
	wantStatus(t, refusal(err), http.StatusForbidden)

	if list := waiting(trusttest.Approve(statement)); !slices.Equal(list, []trust.Erasure{later}) || f.copiesOnDisk(annData) > 0 {
		t.Fatalf("there wait %v, and the disk has %d copies", list, f.copiesOnDisk(annData))
	}
	f.restart(func() {})
	must(t, f.mirror.archive.SetCopies([]string{f.leader.Dir})) // which still has it
	f.eventually("the start's check is over", f.mirror.archive.Complete)
	if f.keeps(annKey) || !f.mirror.archive.Documents.Erased(annKey) || !f.keeps(bobKey) || !f.keeps(evidence) || !f.keeps(unasked) {
		t.Error("after a restart, it has not erased exactly what was passed on")
	}

	statement = trusttest.Approve(f.chain.Current().Erasures([]trust.Erasure{later}))
	f.upkeep()
	_, err = AskErasures(t.Context(), f.url, statement)
	wantStatus(t, refusal(err), http.StatusGone)
}

func TestMirrorThatIsBehindDoesNotSayThatNoErasureWaits(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	ann, key, data := f.person("ann")
	f.save()
	f.restart(func() {}) // a mirror that starts with an empty log has nothing to check
	f.eventually("the start's check is over", f.mirror.archive.Complete)
	ahead := trust.Erasure{By: f.leader.Log.Size(), Index: key.Index, Document: key.Hash}
	_, err := AskErasures(t.Context(), f.url, trusttest.Approve(f.chain.Current().Erasures([]trust.Erasure{ahead})))
	wantStatus(t, refusal(err), http.StatusServiceUnavailable)
	f.erase(ann, key)
	f.save()
	if must(t, f.passOn(ahead)); f.copiesOnDisk(data) > 0 {
		t.Error("it has caught up, and does not erase")
	}
}

// Its party may not exist, so nobody else could.
func TestOrderForThePoolErasesOnlyWhatARecoverySetAside(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	f := setUp(t)
	_, voided, data := f.person("ann")
	_, standing, _ := f.person("bob")
	list := verdict.List{{Index: voided.Index, Class: verdict.Unauthorized, Fault: rules.NoAuthority}}
	record := trusttest.Recovery(f.chain.Current(), f.signed().Tree)
	record.QuarantineRoot = list.Root()
	f.chain = trusttest.Extend(t, f.chain, record)
	f.pusher, f.previous = NewPusher(f.url, trusttest.Key("log-2"), nil), nil
	f.save([]byte("the record"))
	f.save(f.byTrustees(entry.Pool, standing).Bytes(), f.byTrustees(entry.Pool, voided).Bytes())
	f.save()
	f.eventually("the data is withheld", func() bool { return !f.keeps(voided) })
	if f.copiesOnDisk(data) == 0 {
		t.Fatal("it deleted without the recovery's verdicts")
	}
	must(t, archive.PutQuarantine(f.config.Dir, list))
	f.eventually("only the voided enrolment's data is erased", func() bool { return f.copiesOnDisk(data) == 0 && f.holds(standing) })
}
