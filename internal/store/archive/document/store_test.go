package document

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

var must = logtest.Must

func doc(index int) Document {
	_, data := logtest.Evidence(index)
	return Document{Key{uint64(index), data.Hash()}, data}
}

func open(t *testing.T, dir string, docs ...Document) *Store {
	t.Helper()
	s, err := Open(dir)
	must(t, err)
	must(t, s.Put(docs...))
	return s
}

func held(s interface{ Get(Key) ([]byte, error) }, docs ...Document) (n int) {
	for _, d := range docs {
		if data, err := s.Get(d.Key); err == nil && bytes.Equal(data, d.Data) {
			n++
		}
	}
	return n
}

func onDisk(t *testing.T, dir string, d Document) bool {
	t.Helper()
	files, err := os.ReadDir(dir)
	must(t, err)
	for _, f := range files {
		if b, _ := os.ReadFile(filepath.Join(dir, f.Name())); bytes.Contains(b, d.Data) {
			return true
		}
	}
	return false
}

func TestErasedDocumentLeavesTheDiskAndNeverReturns(t *testing.T) {
	dir, shared := t.TempDir(), t.TempDir()
	secret, neighbor, far := doc(1), doc(2), doc(segment.Size+1)
	s := open(t, dir, secret, neighbor, far)
	must(t, open(t, shared).Merge(dir, 2*segment.Size))
	must(t, errors.Join(s.Erase(secret.Key), s.Put(secret)))
	s = open(t, dir, secret)
	must(t, s.Merge(shared, 2*segment.Size))
	if _, err := s.Get(secret.Key); !errors.Is(err, ErrNotHeld) || onDisk(t, dir, secret) {
		t.Fatalf("the erased document survives: %v", err)
	}
	if held(s, neighbor, far) != 2 || held(NewDir(shared), secret, neighbor, far) != 3 {
		t.Fatal("erasing took other documents, or reached another copy")
	}
}

func TestCrashInTheMiddleOfErasingIsFinished(t *testing.T) {
	dir, pack := t.TempDir(), filepath.Join(t.TempDir(), "pack")
	s := open(t, dir, doc(1))
	must(t, errors.Join(durable.Copy(packPath(dir, 0), pack), s.Erase(doc(1).Key), durable.Copy(pack, packPath(dir, 0))))
	s = open(t, dir)
	must(t, s.Scan(0, 9, func(k Key, _ []byte) { t.Errorf("%v was served", k) }))
	if must(t, s.Erase(doc(1).Key)); onDisk(t, dir, doc(1)) { // as the next start does, once the log bears the list out
		t.Fatal("the erased document is still on the disk")
	}
}

func TestPutDoesNotReachAHardLinkedCopy(t *testing.T) {
	dir, shared := t.TempDir(), t.TempDir()
	s := open(t, dir, doc(1))
	must(t, errors.Join(open(t, shared).Merge(dir, 2*segment.Size), s.Put(doc(2))))
	if held(s, doc(1), doc(2)) != 2 || onDisk(t, shared, doc(2)) {
		t.Fatal("the two copies were not kept apart")
	}
}

func TestDamageCostsOneDocumentAndPutRestoresIt(t *testing.T) {
	dir, docs := t.TempDir(), []Document{doc(1), doc(2), doc(3)}
	open(t, dir, docs...)
	file, err := os.ReadFile(packPath(dir, 0))
	must(t, err)
	for at := 0; at < len(file); at += 5 {
		flipped := bytes.Clone(file)
		flipped[at] ^= 1
		for least, damaged := range map[int][]byte{2: flipped, 0: file[:at]} {
			logtest.Damage(t, packPath(dir, 0), func([]byte) []byte { return damaged })
			if n := held(NewDir(dir), docs...); n < least {
				t.Fatalf("a bit flipped at %d left %d documents", at, n)
			}
			if open(t, dir, docs...); held(NewDir(dir), docs...) != 3 {
				t.Fatalf("damage at %d was not repaired", at)
			}
		}
	}
}

func TestAlteredDocumentIsNeitherTakenNorServed(t *testing.T) {
	dir, altered := t.TempDir(), Document{doc(1).Key, doc(2).Data}
	s := open(t, dir)
	if err := s.Put(doc(3), altered); err == nil || held(s, doc(3)) != 0 {
		t.Fatalf("Put: %v", err)
	}
	must(t, WritePack(dir, 0, []Document{altered}))
	must(t, s.Scan(0, 9, func(k Key, _ []byte) { t.Errorf("%v was served", k) }))
	if _, err := s.Get(altered.Key); !errors.Is(err, ErrNotHeld) {
		t.Fatalf("Get: %v", err)
	}
}

func TestOtherVersionIsRefused(t *testing.T) {
	if ReadPack(bytes.NewBufferString(durable.Stamp("cadastre documents 2")), func(Key, []byte) {}) == nil {
		t.Fatal("it was read")
	}
}

func FuzzPack(f *testing.F) {
	f.Add(appendFrame(appendFrame([]byte(packHeader), doc(1)), doc(2)))
	f.Fuzz(func(t *testing.T, file []byte) {
		_ = scan(bytes.NewReader(file), func(_ Key, offset int64, data []byte) {
			if !bytes.HasPrefix(file[offset:], data) {
				t.Fatalf("the document at %d is not there", offset)
			}
		})
	})
}

func TestWritingAPackCopiesNoDocument(t *testing.T) {
	w, large := NewWriter(io.Discard), Document{Data: make([]byte, entry.MaxDocument)}
	if allocations := testing.AllocsPerRun(10, func() { w.Add(large) }); allocations > 0 {
		t.Errorf("each document takes %v allocations", allocations)
	}
}

func BenchmarkWriteLargeDocuments(b *testing.B) {
	w, large := NewWriter(io.Discard), Document{Data: make([]byte, entry.MaxDocument)}
	b.ReportAllocs()
	for b.Loop() {
		w.Add(large)
	}
}
