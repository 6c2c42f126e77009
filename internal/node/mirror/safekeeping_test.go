package mirror

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A reader gives up on a node that sends much and nothing that is wanted.
func TestPaddingIsNotSentBeforeEvidence(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save([]byte("an entry with no document"))
	for index := range uint64(3) {
		_, err := f.tryOffer(1000, index)
		must(t, err)
	}
	change, named := f.evidence()
	f.save(change)
	c, err := archive.OpenCopy(t.Context(), f.url, trusttest.Key("trustee-0"))
	must(t, err)
	for _, end := range []uint64{3, segment.Size} {
		var sent []document.Key
		must(t, c.ScanDocuments(0, end, func(k document.Key, _ []byte) { sent = append(sent, k) }))
		if !slices.Equal(sent, []document.Key{named}) {
			t.Errorf("the first %d entries name one document, and %d were sent", end, len(sent))
		}
	}
}

func TestAReadersListTakesThePlaceOfTheLogOnlyIfThePackIsJustThat(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save([]byte("an entry with no document"))
	_, err := f.tryOffer(1000, 0)
	must(t, err)
	change, named := f.evidence()
	f.save(change)
	c, err := archive.OpenCopy(t.Context(), f.url, trusttest.Key("trustee-0"))
	must(t, err)
	padded, err := f.mirror.archive.Documents.Keys(0)
	if must(t, err); len(padded) < 2 {
		t.Fatalf("the pack has no padding: %v", padded)
	}
	// No true list has the padding, but only that shows that the log was not asked.
	for _, list := range [][]document.Key{{named}, document.Sorted(padded)} {
		var sent []document.Key
		must(t, c.DocumentSource().Scan(document.WithList(t.Context(), list), 0, segment.Size, func(k document.Key, _ []byte) { sent = append(sent, k) }))
		if !slices.Equal(document.Sorted(sent), list) {
			t.Errorf("it sent %v for the list %v", sent, list)
		}
	}
}

func TestMirrorWantsTheDocumentsOfEntriesThatItStartedWith(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save([]byte("a saved entry"))
	change, key := f.evidence()
	data, err := f.leader.Documents.Get(key)
	// The seed lacks the document, and its list of erasures names it.
	must(t, errors.Join(err, f.leader.Documents.Erase(key), f.leader.Log.Append([][]byte{change}),
		f.leader.PutRecords(f.chain.Files()), f.leader.PutCheckpoint(f.previous)))
	f.restart(func() {
		f.config.Seed = t.TempDir()
		must(t, errors.Join(archive.Clone(f.leader.Dir, f.config.Seed), os.RemoveAll(f.config.Dir)))
	})
	_, err = f.try()
	wantStatus(t, err, statusNeedsDocument)

	must(t, errors.Join(f.mirror.archive.Documents.Release(key), f.leader.Documents.Release(key), f.leader.Documents.Put(document.Document{Key: key, Data: data})))
	if f.save(); !f.holds(key) {
		t.Error("it cosigned without the evidence")
	}
}

func (f *fixture) passOn(list ...trust.Erasure) error {
	_, err := AskErasures(f.t.Context(), f.url, trusttest.Approve(f.chain.Current().Erasures(list)))
	return refusal(err)
}

// recoverWithout has the mirror take the record of a recovery that sets entries aside, and not its verdicts.
func (f *fixture) recoverWithout(indexes ...uint64) *verdict.Store {
	var list verdict.List
	for _, index := range indexes {
		list = append(list, verdict.Verdict{Index: index, Class: verdict.Unauthorized, Fault: rules.NoAuthority})
	}
	record := trusttest.Recovery(f.chain.Current(), f.signed().Tree)
	record.QuarantineRoot, record.Pool = list.Root(), f.chain.Registrars()
	f.chain = trusttest.Extend(f.t, f.chain, record)
	must(f.t, f.mirror.store.Learn(trust.Bundle{Records: []*trust.Record{record}}))
	f.mirror.catchUpEpoch()
	return list.Store()
}

func TestMirrorDeletesNothingUntilItHasTheRecoverysVerdicts(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	f := setUp(t)
	ann, key, data := f.person("ann")
	bob, bobKey, bobData := f.person("bob")
	forged, honest := f.erase(ann, key), f.erase(bob, bobKey)
	f.save()
	readLog := func() {
		_, _ = f.mirror.archive.Check(t.Context(), 0) // only what it erases matters
		must(t, f.mirror.archive.SettleErasures())
	}
	must(t, archive.KeepQuarantine(f.config.Dir, f.recoverWithout(forged.By)))
	f.eventually("it takes the statement", func() bool { return f.passOn(forged) == nil })

	second := f.recoverWithout(0, forged.By)
	if readLog(); f.copiesOnDisk(data) != 1 || !f.holds(key) {
		t.Fatal("it acted on an erasure that the first recovery set aside")
	}
	wantStatus(t, f.passOn(honest), http.StatusServiceUnavailable)
	if readLog(); f.copiesOnDisk(bobData) != 1 || f.holds(bobKey) {
		t.Fatal("a document whose erasure may stand is to be kept, and not served")
	}
	must(t, archive.KeepQuarantine(f.config.Dir, second))
	f.eventually("the erasure that stands is carried out", func() bool { return f.copiesOnDisk(bobData) == 0 })
	if !f.keeps(key) {
		t.Error("it acted on an erasure that both recoveries set aside")
	}
}

func TestStatementLicensesNoErasureThatIsLoggedLater(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	ann, key, _ := f.person("ann")
	f.save()
	wantStatus(t, f.passOn(trust.Erasure{By: f.leader.Log.Size(), Index: key.Index, Document: key.Hash}), http.StatusServiceUnavailable)
	f.erase(ann, key)
	f.save()
	kept := f.keeps(key)
	f.restart(func() {})
	if f.eventually("the start's check is over", f.mirror.archive.Complete); !kept || !f.keeps(key) {
		t.Error("it erased on a statement that was signed before the erasure")
	}
}

func TestStatementLicensesNoErasureThatReplacesADroppedEntry(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	f := setUp(t)
	ann, key, _ := f.person("ann")
	f.save([]byte("dropped"), []byte("dropped too"))
	f.save()
	line := trust.Erasure{By: 2, Index: key.Index, Document: key.Hash}
	f.eventually("it takes the statement", func() bool { return f.passOn(line) == nil })
	f.recoverAt(1)
	f.save([]byte("the record"))
	forged := f.erase(ann, key)
	if f.save(); forged != line || !f.keeps(key) {
		t.Errorf("the statement on %v passed for one on %v of the next epoch", line, forged)
	}
}
