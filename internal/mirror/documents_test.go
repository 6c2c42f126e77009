package mirror

import (
	"bytes"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/number"
)

// offer sends the mirror a document for each index, whatever entries may be there.
func (f *fixture) offer(size int, indexes ...uint64) (keys []document.Key) {
	f.t.Helper()
	var body bytes.Buffer
	pack := document.NewWriter(&body)
	for _, index := range indexes {
		data := entry.NewDocument(make([]byte, size))
		keys = append(keys, document.Key{Index: index, Hash: data.Hash()})
		pack.Add(document.Document{Key: keys[len(keys)-1], Data: data})
	}
	must(f.t, pack.Flush())
	_, err := f.pusher.post(f.t.Context(), addDocumentsPath, body.Bytes())
	must(f.t, err)
	return keys
}

func TestDocumentsThatNoEntryNamesAreNotStored(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save(logtest.Tiny(0, 0, 3)...)
	junk := f.offer(100, 1, 3, 4, 1000*segment.Size)
	change, named := f.evidence()
	f.save(change)
	f.save(logtest.Tiny(0, 4, 6)...)
	for _, k := range junk {
		if f.holds(k) {
			t.Errorf("%v is stored", k)
		}
	}
	f.restart(func() {})
	if !f.holds(named) {
		t.Error("the document that an entry names is not stored")
	}
}

func TestFeedGetsPastMoreDocumentsThanCanWait(t *testing.T) {
	t.Parallel()
	const size = entry.MaxDocument - entry.SaltSize
	const count = waitingRoom/size + 2
	f := setUp(t)
	for range count { // as dropped rounds might leave
		f.offer(size, 0)
	}
	f.mirror.mu.Lock()
	waiting := f.mirror.waiting.bytes
	f.mirror.mu.Unlock()
	if waiting > waitingRoom {
		t.Fatalf("%d bytes wait", waiting)
	}
	data := entry.NewDocument(make([]byte, size))
	change := (&entry.Change{Op: &entry.AddEvidence{Range: number.IPv4.All(), Document: data.Hash()}}).Bytes()
	for i := range uint64(count) {
		must(t, f.leader.Documents.Put(document.Document{Key: document.Key{Index: i, Hash: data.Hash()}, Data: data}))
		must(t, f.leader.Log.Append([][]byte{change}))
	}
	// One try clears out the junk, one fills the room, and one brings the rest.
	for range 2 {
		if _, err := f.try(); err != nil && gate.StatusOf(err) != statusNeedsDocument {
			t.Fatal(err)
		}
	}
	f.save()
	for i := range uint64(count) {
		if !f.holds(document.Key{Index: i, Hash: data.Hash()}) {
			t.Fatalf("the document of entry %d is not stored", i)
		}
	}
}
