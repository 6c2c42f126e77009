package ceremony_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/testenv"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// hashesOf returns the hashes of the log that tt.NewLog(size, size) stands for, and its entries.
func hashesOf(size int) (*merkle.Pyramid, [][]byte) {
	var leaves []merkle.Hash
	var entries [][]byte
	for i := range size {
		entries = append(entries, fmt.Appendf(nil, "entry %d", i))
		leaves = append(leaves, merkle.Leaf(entries[i]))
	}
	return merkle.NewPyramid(0, 0, leaves, nil), entries
}

// draftOf returns a draft with its proofs. The 7 witnesses and then the 3 mirrors
// answer with log's trees of these sizes, or not at all for 0.
func draftOf(t *testing.T, kind trust.Kind, head uint64, answers ...uint64) (*trust.Chain, *trust.Record) {
	t.Helper()
	chain := tt.Found(t, tt.Founding(7, 5, 3))
	e := chain.Current()
	r := tt.Recovery(e, log.Tree(head))
	r.Kind, r.Answers = kind, nil
	if kind == trust.Upkeep {
		r.Pool, r.StateRoot = entry.Setup{}, trust.Hash{}
	}
	hashes, _ := hashesOf(20)
	for i, size := range answers {
		if size == 0 {
			continue
		}
		a := trust.Answer{Cosigner: e.Config.Cosigners()[i].Name, Tree: log.Tree(size)}
		a.LogSignature, _ = e.CheckLog(tt.Sign(e, a.Tree))
		a.Sign(r.Fence, tt.Key(a.Cosigner))
		r.Answers = append(r.Answers, a)
		if size > head && !slices.ContainsFunc(r.Branches, func(b trust.Branch) bool { return b.Tree == a.Tree }) {
			branch, err := trust.ProveBranch(a.Tree, hashes, head)
			if err != nil {
				t.Fatal(err)
			}
			r.Branches = append(r.Branches, branch)
		}
	}
	r.Proofs = e.ProveHead(r, hashes)
	return chain, r
}

func withEnding(t *testing.T, r *trust.Record, first uint64) {
	t.Helper()
	hashes, entries := hashesOf(20)
	var err error
	if r.Briefing, err = ceremony.BriefEnding(hashes, nil, first, entries[first:r.Head.Size]); err != nil {
		t.Fatal(err)
	}
}

func review(chain *trust.Chain, file []byte) (*ceremony.Review, error) {
	s, err := trust.ParseStatement(file)
	if err != nil {
		return nil, err
	}
	return ceremony.NewReview(s, chain)
}

func TestTrusteeRefusesAHeadThatItsOwnAnswersExclude(t *testing.T) {
	for _, kind := range []trust.Kind{trust.Recovery, trust.Upkeep} {
		// One mirror took a round that no witness saw.
		chain, r := draftOf(t, kind, 12, 10, 10, 10, 10, 10, 10, 10, 12, 10, 10)
		if _, err := review(chain, trust.MarshalDraft(r)); !errors.Is(err, trust.ErrExcluded) {
			t.Errorf("%s: %v", kind, err)
		}
	}
	chain, r := draftOf(t, trust.Recovery, 12, 10, 10, 10, 10, 10, 12, 12, 12, 10, 10)
	r.Abandoned = []checkpoint.Tree{log.Tree(19)}
	if _, err := review(chain, trust.MarshalDraft(r)); !errors.Is(err, trust.ErrExcluded) {
		t.Errorf("with a ruling as an excuse: %v", err)
	}
	chain, r = draftOf(t, trust.Recovery, 12, 10, 10, 10, 12, 12, 12, 12, 10, 10, 10)
	if _, err := review(chain, trust.MarshalDraft(r)); !errors.Is(err, trust.ErrExcluded) {
		t.Errorf("a round that every mirror excludes: %v", err)
	}
}

func TestTrusteeIsToldWhichEntriesAreInDoubt(t *testing.T) {
	chain, r := draftOf(t, trust.Recovery, 12, 10, 10, 10, 12, 12, 12, 12, 12, 12, 10)
	shown, err := review(chain, trust.MarshalDraft(r))
	if err != nil || !strings.Contains(shown.String(), "UNPROVEN: Entries 10 to 11 ") {
		t.Fatalf("%v, %v", shown, err)
	}
}

func TestDrafterCannotCallASavedRoundUnsaved(t *testing.T) {
	for name, c := range map[string]struct {
		mirrors []uint64
		good    bool
	}{
		"no mirror has it":          {[]uint64{10, 10, 9}, true},
		"a mirror has it":           {[]uint64{10, 10, 12}, false},
		"that one's answer is gone": {[]uint64{10, 10, 0}, false},
	} {
		chain, r := draftOf(t, trust.Recovery, 10, append([]uint64{10, 10, 10, 12, 12, 12, 12}, c.mirrors...)...)
		r.Unsaved = []checkpoint.Tree{log.Tree(12)}
		shown, err := review(chain, trust.MarshalDraft(r))
		if (err == nil) != c.good || c.good && (strings.Contains(shown.String(), "GIVES UP") || shown.Statement.(*trust.Record).GivesUp()) {
			t.Errorf("%s: %v, %v", name, shown, err)
		}
	}
}

// The log key can have every witness cosign a hash that stands for no entries.
func TestTrusteeRefusesAnUpkeepWhoseHeadNobodyIsShownToHold(t *testing.T) {
	chain, r := draftOf(t, trust.Upkeep, 12, 12, 12, 12, 12, 12, 12, 12, 12, 10, 9)
	if _, err := review(chain, trust.MarshalDraft(r)); err == nil {
		t.Error("it passes with no entries")
	}
	withEnding(t, r, 11)
	if _, err := review(chain, trust.MarshalDraft(r)); err == nil {
		t.Error("it passes with an entry that only one mirror claims")
	}
	withEnding(t, r, 10)
	if shown, err := review(chain, trust.MarshalDraft(r)); err != nil || len(shown.Ending.Entries) != 2 {
		t.Errorf("with the entries that the mirrors lack: %+v, %v", shown, err)
	}
}

// Whatever a drafter does to a line, the trustee refuses the draft or is shown something else.
func TestNoEditOfADraftGoesUnnoticed(t *testing.T) {
	testenv.Slow(t)
	chain, recovery := draftOf(t, trust.Recovery, 10, 9, 10, 10, 12, 12, 12, 12, 10, 10, 9)
	recovery.Unsaved = []checkpoint.Tree{log.Tree(12)}
	recovery.Abandoned = []checkpoint.Tree{log.Tree(19)}
	recovery.Lost = []trust.Hole{{First: 4, End: 8, Hash: checkpoint.Hash{4}}}
	recovery.QuarantineRoot, recovery.Adopted, recovery.KeptIrregular = trust.Hash{3}, trust.Hash{4}, 2
	recovery.Pool.Contacts = []entry.Contact{{Key: tt.Key("new").Public(), Roles: entry.AllRoles, Details: entry.Hash{5}}}
	recovery.Config.Replicas = []string{"https://r1.example"}
	recovery.Ruling = rules.Ruling{
		Stolen:        []rules.Theft{{Key: tt.Key("thief").Public(), From: 3, Except: []uint64{5}}},
		Void:          []rules.Void{{Index: 2, ID: entry.Hash{7}}},
		VoidIrregular: &rules.Stretch{First: 1, End: 9, Except: []uint64{6}},
	}
	_, upkeep := draftOf(t, trust.Upkeep, 12, 10, 10, 12, 12, 12, 12, 13, 12, 10, 10)
	withEnding(t, upkeep, 10)

	digest := regexp.MustCompile(`Digest: .*`) // comparing it is no help, since every trustee gets the same copy
	for _, draft := range []*trust.Record{recovery, upkeep} {
		file := trust.MarshalDraft(draft)
		honest, err := review(chain, file)
		if err != nil {
			t.Fatal(err)
		}
		lines := slices.Collect(strings.Lines(string(file)))
		for i, line := range lines {
			for _, edited := range editsOf(line) {
				shown, err := review(chain, []byte(strings.Join(slices.Replace(slices.Clone(lines), i, i+1, edited), "")))
				if err != nil || digest.ReplaceAllString(shown.String(), "") != digest.ReplaceAllString(honest.String(), "") {
					continue
				}
				// A proof that is not needed may go, as long as the record stays the same.
				if shown.Statement.Digest() != draft.Digest() {
					t.Errorf("%s: nothing shows that %q became %q", draft.Kind, line, edited)
				}
			}
		}
	}
}

// editsOf drops a line, repeats it, and changes the start of each of its values.
func editsOf(line string) []string {
	edits := []string{"", line + line}
	for _, at := range regexp.MustCompile(`[\w+/]+`).FindAllStringIndex(line, -1) {
		for _, c := range "127" {
			edits = append(edits, line[:at[0]]+string(c)+line[at[0]+1:])
		}
	}
	return edits
}

func TestTwoRecordsSignedAtOnceLeaveOneUnsigned(t *testing.T) {
	chain := tt.Found(t, tt.Founding(4, 3, 1))
	for range 30 {
		ledger := filepath.Join(t.TempDir(), "ledger")
		var asked, signing sync.WaitGroup
		var reviews []*ceremony.Review
		for head := range uint64(4) {
			reviews = append(reviews, recoveryAt(t, chain, 10+head))
		}
		asked.Add(len(reviews))
		for _, r := range reviews {
			signing.Go(func() {
				_ = r.Sign(tt.Key("trustee-0"), ledger, func() error { // all but one must fail
					asked.Done()
					asked.Wait()
					return nil
				})
			})
		}
		signing.Wait()
		if signed := slices.DeleteFunc(reviews, func(r *ceremony.Review) bool { return len(r.Signers()) == 0 }); len(signed) != 1 {
			t.Fatalf("the key signed %d records", len(signed))
		}
	}
}

func TestTrusteeFollowsOnlyOneOfTwoRivalRecords(t *testing.T) {
	founded, ledger := tt.Found(t, tt.Founding(4, 3, 1)), filepath.Join(t.TempDir(), "ledger")
	for i, head := range []uint64{10, 11} {
		chain := tt.Extend(t, founded, tt.Recovery(founded.Current(), log.Tree(head)))
		if err := recoveryAt(t, chain, head).Sign(tt.Key("trustee-0"), ledger, agree); (err == nil) != (i == 0) {
			t.Errorf("the record after rival %d: %v", i, err)
		}
	}
}
