package ceremony_test

import (
	"crypto"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/testenv"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func recoveryAt(t *testing.T, chain *trust.Chain, head uint64) *ceremony.Review {
	t.Helper()
	r, err := ceremony.NewReview(tt.Recovery(chain.Current(), log.Tree(head)), chain)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func agree() error { return nil }

func TestRecordSignedWhileAnotherWaitsAtItsPromptStopsThatOne(t *testing.T) {
	chain := tt.Found(t, tt.Founding(4, 3, 1))
	key, ledger := tt.Key("trustee-0"), filepath.Join(t.TempDir(), "ledger")
	waiting, meanwhile := recoveryAt(t, chain, 10), recoveryAt(t, chain, 11)
	err := waiting.Sign(key, ledger, func() error { return meanwhile.Sign(key, ledger, agree) })
	if len(meanwhile.Signers()) != 1 || len(waiting.Signers()) != 0 || err == nil {
		t.Fatalf("the first has %v and the second %v: %v", waiting.Signers(), meanwhile.Signers(), err)
	}
}

func TestLedgerSavedWithoutItsLastLineEndKeepsALineForEachRecord(t *testing.T) {
	ledger := filepath.Join(t.TempDir(), "ledger")
	if err := os.WriteFile(ledger, []byte("cadastre ledger v1"), 0o644); err != nil {
		t.Fatal(err)
	}
	r := recoveryAt(t, tt.Found(t, tt.Founding(4, 3, 1)), 10)
	if err := r.Sign(tt.Key("trustee-0"), ledger, agree); err != nil {
		t.Fatal(err)
	}
	if file, _ := os.ReadFile(ledger); !strings.HasPrefix(string(file), "cadastre ledger v1\nepoch 2 ") {
		t.Errorf("the ledger is %q", file)
	}
}

// eachFlip calls check with each single bit of a file flipped in turn.
func eachFlip(t *testing.T, path string, check func(damaged []byte)) {
	file, err := os.ReadFile(path)
	for bit := 0; err == nil && bit < 8*len(file); bit++ {
		file[bit/8] ^= 1 << (bit % 8)
		err = os.WriteFile(path, file, 0o644)
		check(file)
		file[bit/8] ^= 1 << (bit % 8)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestNoFlippedBitInALedgerLetsATrusteeSignASecondRecord(t *testing.T) {
	testenv.Slow(t)
	chain := tt.Found(t, tt.Founding(4, 3, 1))
	key, ledger := tt.Key("trustee-0"), filepath.Join(t.TempDir(), "ledger")
	if err := recoveryAt(t, chain, 10).Sign(key, ledger, agree); err != nil {
		t.Fatal(err)
	}
	second := recoveryAt(t, chain, 11)
	eachFlip(t, ledger, func(damaged []byte) {
		if err := second.Sign(key, ledger, agree); err == nil || !strings.Contains(err.Error(), ledger) {
			t.Fatalf("with the ledger %q: %v", damaged, err)
		}
	})
}

func TestNoFlippedBitHidesThatARecordWasFoundWrong(t *testing.T) {
	testenv.Slow(t)
	ledger, record := filepath.Join(t.TempDir(), "ledger"), tt.Founding(4, 3, 1)
	for _, outcome := range []ceremony.Checked{ceremony.CheckedRight, ceremony.CheckedWrong} {
		if err := ceremony.NoteCheck(ledger, record, outcome); err != nil {
			t.Fatal(err)
		}
	}
	eachFlip(t, ledger+".checks", func(damaged []byte) {
		if last, err := ceremony.LastCheck(ledger, record); err == nil && last != ceremony.CheckedWrong {
			t.Fatalf("%q gives the outcome %q", damaged, last)
		}
	})
}

func TestNoZeroedEndOfALedgerLetsATrusteeSignASecondRecord(t *testing.T) { overwriteLedger(t, 0) }

func TestNoOverwrittenEndOfALedgerLetsATrusteeSignASecondRecord(t *testing.T) {
	for _, fill := range []byte{0xff, 0xe5, 0x1a} {
		overwriteLedger(t, fill)
	}
}

// A decliningAgent holds a key, and signs nothing.
type decliningAgent struct{ crypto.Signer }

func (decliningAgent) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	return nil, errors.New("declined")
}

func TestARecordThatTheAgentDeclinedBindsNoTrustee(t *testing.T) {
	chain := tt.Found(t, tt.Founding(4, 3, 1))
	key, ledger := tt.Key("trustee-0"), filepath.Join(t.TempDir(), "ledger")
	inAgent, err := sig.External(decliningAgent{key.Signer()})
	if err != nil || recoveryAt(t, chain, 10).Sign(inAgent, ledger, agree) == nil {
		t.Fatalf("the agent did not decline: %v", err)
	}
	if err := recoveryAt(t, chain, 11).Sign(key, ledger, agree); err != nil {
		t.Error(err)
	}
}

func overwriteLedger(t *testing.T, fill byte) {
	chain := tt.Found(t, tt.Founding(4, 3, 1))
	key, ledger := tt.Key("trustee-0"), filepath.Join(t.TempDir(), "ledger")
	if err := recoveryAt(t, chain, 10).Sign(key, ledger, agree); err != nil {
		t.Fatal(err)
	}
	second := recoveryAt(t, chain, 11)
	file, err := os.ReadFile(ledger)
	for end := len(file) - 1; err == nil && end >= 0; end-- {
		file[end] = fill
		if err = os.WriteFile(ledger, file, 0o644); second.Sign(key, ledger, agree) == nil {
			t.Fatalf("the key signs again with the ledger %q", file)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}
