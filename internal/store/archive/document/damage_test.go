package document

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/logtest"
)

func docOf(index uint64, data []byte) Document {
	return Document{Key{index, entry.Document(data).Hash()}, data}
}

// breakHeads flips one bit in the head of each document's frame.
func breakHeads(t *testing.T, dir string, docs ...Document) {
	t.Helper()
	logtest.Damage(t, packPath(dir, 0), func(b []byte) []byte {
		for _, d := range docs {
			b[bytes.Index(b, d.Hash[:])] ^= 1
		}
		return b
	})
}

// craftedHead returns a sound head for a document that is not there.
func craftedHead(length int) []byte {
	head := binary.BigEndian.AppendUint32(appendKey(nil, Key{Index: 9}), uint32(length))
	return appendSum(head, headLen-4)
}

// keepsIntact checks that every reader finds the documents, and that no writer drops them.
func keepsIntact(t *testing.T, dir string, intact ...Document) {
	t.Helper()
	scanned := map[Key]bool{}
	must(t, NewDir(dir).Scan(0, 1<<20, func(k Key, _ []byte) { scanned[k] = true }))
	for _, d := range intact {
		if !scanned[d.Key] {
			t.Errorf("a scan misses %v", d.Key)
		}
	}
	s := open(t, dir, doc(100), doc(101), doc(102))
	must(t, errors.Join(s.Erase(doc(100).Key), s.Truncate(102), s.Tidy(0)))
	if n := held(NewDir(dir), intact...); n != len(intact) || held(s, doc(101)) != 1 {
		t.Errorf("%d of %d intact documents are left", n, len(intact))
	}
}

func TestDocumentsAfterLongDamageAreFoundAndKept(t *testing.T) {
	dir := t.TempDir()
	first, second := docOf(1, make([]byte, entry.MaxDocument)), docOf(2, bytes.Repeat([]byte{2}, entry.MaxDocument))
	open(t, dir, first, second, doc(3), doc(4))
	breakHeads(t, dir, first, second)
	keepsIntact(t, dir, doc(3), doc(4))
}

func TestFrameCraftedInsideADocumentSwallowsNoLaterOne(t *testing.T) {
	later := len(appendFrame(nil, doc(2)))
	for name, content := range map[string][]byte{
		"over the next":       craftedHead(later),
		"past the end":        craftedHead(entry.MaxDocument),
		"after a true frame":  append(appendFrame(nil, doc(8)), craftedHead(later)...),
		"into the next frame": craftedHead(headLen / 2),
	} {
		t.Run(name, func(t *testing.T) {
			dir, crafted := t.TempDir(), docOf(1, content)
			open(t, dir, crafted, doc(2), doc(3))
			breakHeads(t, dir, crafted)
			keepsIntact(t, dir, doc(2), doc(3))
		})
	}
}

func TestPackThatIsTooCostlyToReadIsNeverRewritten(t *testing.T) {
	dir, crafted := t.TempDir(), docOf(1, bytes.Repeat(craftedHead(1<<20), 10_000))
	next := docOf(2, bytes.Repeat([]byte{2}, entry.MaxDocument))
	open(t, dir, crafted, next)
	breakHeads(t, dir, crafted)
	if err := NewDir(dir).Scan(0, 1<<20, func(Key, []byte) {}); err == nil {
		t.Error("the scan claims to have read it all")
	}
	s := open(t, dir, doc(3))
	_ = s.Tidy(0) // It may fail, and must not destroy.
	if !onDisk(t, dir, next) || held(NewDir(dir), doc(3)) != 1 {
		t.Error("an unread document was dropped, or a new one cannot be stored")
	}
}

func TestStreamThatIsGivenUpDoesNotPassForWhole(t *testing.T) {
	stream := appendFrame(append([]byte(packHeader), make([]byte, maxSkip+1)...), doc(1))
	if ReadPack(bytes.NewReader(stream), func(Key, []byte) {}) == nil {
		t.Error("the documents after the junk seem to be absent")
	}
}
