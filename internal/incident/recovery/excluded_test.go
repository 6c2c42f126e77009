package recovery_test

import (
	"os"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/trust"
)

// excludedDraft leaves a draft whose head ends in a round that was never saved, as release 0.4.0 could.
func excludedDraft(t *testing.T) (s *scene, saved round, draft []byte) {
	s = startOld(t, history.Standard)
	saved = s.planted()
	open := s.grow(saved, "open", 7, s.witnesses[:20]...)
	s.options.Sources.Locations = []string{open.dir}
	trustees := s.options.Signatures.AtHand
	s.options.Signatures.AtHand = nil
	s.signApart(s.waiting(recovery.FenceFile, 0), 0, 1, 2)
	record := must(trust.ParseRecord(s.waiting(recovery.RecordFile, 0)))
	record.Head, record.Unsaved, record.Branches = open.Tree, nil, nil
	record.Proofs = s.chain.Current().ProveHead(record, must(logstore.OpenCopy(archive.LogDir(open.dir))))
	draft = trust.MarshalDraft(record)
	s.check(os.WriteFile(s.file(recovery.RecordFile), draft, 0o644))
	s.check(os.Rename(s.file("record.ruling"), s.file("drafts/"+record.Digest().String()+".ruling")))
	s.options.Signatures.AtHand = trustees
	return s, saved, draft
}

func TestAnUnsignedDraftThatNoTrusteeCouldSignIsDraftedAgain(t *testing.T) {
	s, saved, _ := excludedDraft(t)
	s.recoverAt(saved)
}

func TestAPartlySignedDraftThatNoTrusteeCanSignNamesAWayOn(t *testing.T) {
	s, saved, draft := excludedDraft(t)
	s.signApart(draft, 3, 4)
	if _, err := recovery.Run(s.Context(), s.options); err == nil || !strings.Contains(err.Error(), "move it and its copies away") {
		t.Fatalf("got %v", err)
	}
	s.options.Signatures.Copies = nil
	s.check(os.Remove(s.file(recovery.RecordFile)))
	s.recoverAt(saved)
}

func TestReturnedCopiesOfADraftThatNoTrusteeCanSignAreCounted(t *testing.T) {
	s, _, draft := excludedDraft(t)
	s.signApart(draft, 0, 1, 2)
	s.options.Signatures.Returned, s.options.Signatures.Copies, s.options.Signatures.AtHand = s.options.Signatures.Copies, nil, nil
	_, _ = recovery.Run(s.Context(), s.options) // It ends at the roots, which are those of the shorter head.
	record := must(trust.ParseRecord(must(os.ReadFile(s.file(recovery.RecordFile)))))
	if record.Digest() != must(trust.ParseRecord(draft)).Digest() {
		t.Fatal("a record that a quorum signed was drafted again")
	}
	s.check(s.chain.Current().Config.Approved(record))
}
