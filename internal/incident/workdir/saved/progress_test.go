package saved

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/documents"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
)

func TestTheWrongTrustFileReplacesNoAudit(t *testing.T) {
	dir, ours, theirs := t.TempDir(), entry.Hash{1}, entry.Hash{2}
	if err := CheckDir(dir, ours); err != nil {
		t.Fatalf("a new directory: %v", err)
	}
	line, _ := json.Marshal(Progress{Registry: ours})
	if err := os.WriteFile(filepath.Join(dir, workdir.ProgressFile), []byte(progressHeader+string(line)+"\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	if same, other := CheckDir(dir, ours), CheckDir(dir, theirs); same != nil || other == nil {
		t.Errorf("the same registry gives %v, and another %v", same, other)
	}
}

func TestNoFlippedBitInTheProgressIsBelieved(t *testing.T) {
	line, _ := json.Marshal(Progress{Registry: entry.Hash{1}, Documents: findings.Documents{Checked: 7}})
	whole := []byte(progressHeader + durable.Stamp(string(line)))
	if _, err := readHeader(bufio.NewReader(bytes.NewReader(whole))); err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(whole) {
		damaged := bytes.Clone(whole)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := readHeader(bufio.NewReader(bytes.NewReader(damaged))); err == nil {
			t.Fatalf("it believed %s", damaged)
		}
	}
}

func TestProgressThatForgotAMissingDocumentIsSetAside(t *testing.T) {
	forgetful := Progress{Registry: entry.Hash{1}, Tally: documents.Tally{MoreMissing: 1}}
	if err := forgetful.Fits(entry.Hash{2}, nil); err == nil || !strings.Contains(err.Error(), "documents") {
		t.Errorf("progress of release 0.3.0 that forgot a missing document is not set aside for that: %v", err)
	}
}

func TestALossKeepsTheLastProgressInThePlaceOfOneFromAnEarlierOutage(t *testing.T) {
	dir := t.TempDir()
	kept, root := workdir.ProgressBeforeLoss(dir, 1), merkle.Leaf([]byte("entry"))
	for folder, tree := range map[string]checkpoint.Tree{kept: {Size: 1, Root: root}, dir: {Size: 3}} {
		line, _ := json.Marshal(Progress{Tree: tree})
		if err := errors.Join(os.MkdirAll(folder, 0o755), os.WriteFile(filepath.Join(folder, workdir.ProgressFile), []byte(progressHeader+durable.Stamp(string(line))), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	source := stitch.NewSparse("copy")
	source.AddEntries(0, []byte("entry"))
	head := stitch.NewPool(t.Context(), source).Prove(1, root, stitch.Exhaustive)
	f := new(findings.Findings)
	f.Audited, f.Head = 1, checkpoint.Tree{Size: 1, Root: root}
	if err := (&Progress{Replay: new(replay.Result)}).KeepBeforeLoss(dir, f, head); err != nil || Size(kept) != 3 {
		t.Errorf("the progress from before the loss has %d entries: %v", Size(kept), err)
	}
}
