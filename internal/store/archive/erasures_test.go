package archive

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// marking is a state of that size in which the documents are erased.
func marking(chain *trust.Chain, size uint64, keys ...document.Key) erasure.Saved {
	return erasure.Saved{Size: size, Chain: chain, Marked: func(m rules.Mark) bool {
		return slices.Contains(keys, document.Key{Index: m.Index, Hash: m.Hash})
	}}
}

func always(s erasure.Saved) func() erasure.Saved { return func() erasure.Saved { return s } }

// onDisk reports whether a's packs have the document, served or not.
func onDisk(a *Archive, k document.Key) bool {
	_, err := document.NewDir(DocumentDir(a.Dir)).Get(k)
	return err == nil
}

// That is what an intruder leaves, or an erasure that a recovery has since set aside.
func TestListedDocumentThatTheLogDoesNotEraseComesBack(t *testing.T) {
	t.Parallel()
	peer, keys := history(t)
	withState := marking(founded(t), peer.Log.Size())
	for name, saved := range map[string]erasure.Saved{"a replica": withState, "a mirror": {Size: withState.Size, Chain: withState.Chain}} {
		a, _ := history(t)
		must(t, errors.Join(a.Documents.Erase(keys[0]), a.Documents.Withhold(keys[1]), a.Close()))
		a = open(t, a.Dir, Options{Saved: always(saved)})
		if maintain(t, a, func() bool { return a.Incomplete() > 0 || a.Complete() }); a.Complete() || !onDisk(a, keys[1]) {
			t.Errorf("%s with no peer is complete, or has deleted on the list's word", name)
		}
		a.SetPeers([]string{serve(t, peer)}, operator)
		if maintain(t, a, a.Complete); !holds(a, keys[0]) || !holds(a, keys[1]) {
			t.Errorf("%s is complete without the documents", name)
		}
	}
}

func TestListHoldsUntilTheNodeKnowsItsOwnLogToBeSaved(t *testing.T) {
	t.Parallel()
	peer, keys := history(t)
	a, _ := history(t)
	must(t, errors.Join(a.Documents.Erase(keys[1]), a.Close()))
	a = open(t, a.Dir, Options{Peers: []string{serve(t, peer)}, Key: operator, Saved: always(marking(founded(t), 12))})
	_, err := a.Check(t.Context(), 0)
	if must(t, errors.Join(err, a.SettleErasures())); onDisk(a, keys[1]) || !a.Documents.Erased(keys[1]) {
		t.Error("an erased document came back, since the stored checkpoint is older than its erasure")
	}
}

func TestCrashInTheMiddleOfErasingIsFinishedAtTheNextStart(t *testing.T) {
	t.Parallel()
	a, keys := history(t)
	size := a.Log.Size()
	must(t, errors.Join(a.Documents.Withhold(keys[1]), a.Close()))
	a = open(t, a.Dir, Options{Saved: always(marking(founded(t), size, keys[1]))})
	if maintain(t, a, a.Complete); onDisk(a, keys[1]) || !holds(a, keys[0]) {
		t.Error("the erased document is still on the disk, or the other is not")
	}
}

func TestDocumentErasedInAdvanceStaysUntilItsEntryIsSaved(t *testing.T) {
	t.Parallel()
	a, keys := history(t)
	size := a.Log.Size()
	data, err := a.Documents.Get(keys[1])
	must(t, errors.Join(err, a.Documents.Erase(keys[1]), a.Close())) // as release 0.4.0 did
	var saved atomic.Pointer[erasure.Saved]
	saved.Store(new(marking(founded(t), keys[1].Index, keys[1])))
	a = open(t, a.Dir, Options{Saved: func() erasure.Saved { return *saved.Load() }})
	must(t, errors.Join(a.SettleErasures(), a.Documents.Put(document.Document{Key: keys[1], Data: data})))
	if maintain(t, a, a.Complete); !holds(a, keys[1]) {
		t.Fatal("the open round's document is not there for the mirrors")
	}
	saved.Store(new(marking(founded(t), size, keys[1])))
	if must(t, a.SettleErasures()); onDisk(a, keys[1]) {
		t.Error("the document stays, although it and its erasure are saved")
	}
}

// The newest segment is checked first, so the order is read long before the enrolment.
func TestOrderIsNotCarriedOutUntilItsHoldersEnrolmentIsRead(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	chain := founded(t)
	var entries [][]byte
	var docs []document.Document
	var orders [][]byte
	for i, lastResort := range []bool{false, true} {
		contacts := []entry.Contact{{Key: operator.Public(), Roles: entry.AllRoles}}
		enrolment := entry.Change{Op: &entry.Enrol{LastResort: lastResort, Setup: entry.Setup{Contacts: contacts, TransferThreshold: 1, ManageThreshold: 1}}}
		entries = append(entries, enrolment.Bytes())
		data := entry.NewDocument(nil)
		docs = append(docs, document.Document{Key: document.Key{Index: uint64(segment.Size + 2*i), Hash: data.Hash()}, Data: data})
		order := entry.Change{Context: chain.Current().Context, Op: &entry.Erase{Holder: enrolment.ID(), Index: docs[i].Index, Document: data.Hash()}}
		for _, name := range []string{"trustee-0", "trustee-1", "trustee-2"} {
			order.Sign(trusttest.Key(name))
		}
		evidence := entry.Change{Op: &entry.AddEvidence{Holder: enrolment.ID(), Range: number.IPv4.All(), Document: data.Hash()}}
		orders = append(orders, evidence.Bytes(), order.Bytes())
	}
	entries = slices.Concat(entries, logtest.Tiny(0, 2, segment.Size), orders)
	a := open(t, t.TempDir(), Options{Saved: always(erasure.Saved{Size: uint64(len(entries)), Chain: chain})})
	must(t, errors.Join(a.Log.Append(entries), a.Documents.Put(docs...)))
	_, err := a.Check(t.Context(), 1)
	if must(t, err); !onDisk(a, docs[0].Key) || holds(a, docs[1].Key) {
		t.Fatal("before the enrolments are read, evidence is deleted or an ordered erasure is still served")
	}
	_, err = a.Check(t.Context(), 0)
	if must(t, err); !holds(a, docs[0].Key) || onDisk(a, docs[1].Key) {
		t.Error("the order for the holder that refused last resort took effect, or the other did not")
	}
}

func TestQuarantinedEntrysDocumentIsFetchedButNotDemanded(t *testing.T) {
	t.Parallel()
	peer, keys := history(t)
	must(t, peer.Documents.Remove(keys[0]))
	for _, quarantined := range [][]uint64{{10, 11}, {11}} {
		var list verdict.List
		for _, index := range quarantined {
			list = append(list, verdict.Verdict{Index: index, Class: verdict.Unauthorized, Fault: rules.NoAuthority})
		}
		a, _ := history(t)
		size := a.Log.Size()
		record := trusttest.Recovery(founded(t).Current(), checkpoint.Tree{Size: size, Root: skeleton(t, a, size).Root()})
		record.QuarantineRoot = list.Root()
		must(t, errors.Join(PutQuarantine(a.Dir, list), a.Documents.Remove(keys[:]...), a.Close()))
		a = open(t, a.Dir, Options{Peers: []string{serve(t, peer)}, Key: operator, Saved: always(marking(trusttest.Extend(t, founded(t), record), size))})
		missing, err := a.Check(t.Context(), 0)
		if must(t, err); len(missing) != 2-len(quarantined) || !holds(a, keys[1]) {
			t.Errorf("with %v quarantined, %v is missing, and the peer's document is held: %t", quarantined, missing, holds(a, keys[1]))
		}
	}
}

func TestArchiveIsNotCompleteFromACatchUpUntilItsDocumentsCome(t *testing.T) {
	t.Parallel()
	peer, _ := history(t)
	a, _ := history(t)
	a.SetPeers([]string{serve(t, peer)}, operator)
	maintain(t, a, a.Complete)
	done := a.ExpectEntries()
	a.progress.take()
	a.progress.setChecked(true) // as if a check ended while the entries were on their way
	if a.reviewProgress(); a.Complete() {
		t.Error("it is complete while entries are coming")
	}
	done()
	maintain(t, a, a.Complete)

	change, data := logtest.Evidence(2)
	key := document.Key{Index: peer.Log.Size(), Hash: data.Hash()}
	must(t, errors.Join(peer.Documents.Put(document.Document{Key: key, Data: data}), peer.Log.Append([][]byte{change})))
	must(t, a.CatchUp(t.Context(), peer.Log.Size(), skeleton(t, peer, peer.Log.Size()).Root(), nil))
	if maintain(t, a, a.Complete); !holds(a, key) {
		t.Error("it is complete without the new entry's document")
	}
}
