package member

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/cli/output"
)

func TestARefusedChangeOfABundleKeepsNoSignatureOfItsSubmitter(t *testing.T) {
	d := newDesk(t)
	d.must("transfer 10.1.0.0/24 10.1.1.0/24 --from ALICE --to BOB --key ALICE.key --out sales.change")
	d.refuses("change submit sales.change --key registrar.key", "Saved 0 of 2")
	d.refuses("change submit sales.change --key BOB.key", "Saved 0 of 2", "registrar")
	d.loses("change submit sales.change --key BOB.key --key registrar.key")
	d.must("change submit sales.change")
}

func TestWithdrawingABundleTellsOfTransfersThatAreSaved(t *testing.T) {
	d := newDesk(t)
	d.must("transfer 10.1.0.0/24 --to BOB --out first.change" + byParties)
	d.must("transfer 10.1.1.0/24 --to BOB --out second.change" + byParties)
	d.must("change bundle first.change --out one.change")
	d.must("change bundle first.change second.change --out both.change")
	d.must("change submit first.change")
	const byAlice = " --holder ALICE --key ALICE.key --out withdrawal.change"
	d.refuses("change withdraw one.change"+byAlice, "too late")
	d.must("change withdraw both.change"+byAlice, "too late", "10.1.0.0/24")
	d.must("change submit withdrawal.change", "Saved 1 of 1")
	d.refuses("change submit second.change")
}

func TestASaleCannotBeWithdrawnAfterItsNumbersCameBack(t *testing.T) {
	d := newDesk(t)
	d.must("transfer 10.1.0.0/24 --to BOB --out sale.change" + byParties)
	d.must("change submit sale.change")
	d.must("transfer 10.1.0.0/24 --to ALICE" + byParties)
	d.refuses("change withdraw sale.change --key ALICE.key", "too late")
}

func TestAReceiptDoesNotReplaceThatOfAnotherEntryAtItsIndex(t *testing.T) {
	receipts := t.TempDir()
	for _, name := range []string{"GIVEN-UP", "LATER"} { // two branches of one log
		d := newDesk(t)
		d.must("record create 10.1.5.0/24 netname=" + name + " --key ALICE.key --out record.change")
		d.must("change bundle record.change --out bundle.change")
		for range 2 {
			d.must("change submit bundle.change --receipt " + receipts)
		}
	}
	if files, _ := os.ReadDir(receipts); len(files) != 2 {
		t.Errorf("two changes have the receipts %v", files)
	}
}

func TestADamagedNoteDoesNotHaveAChangeInDoubtCalledRefused(t *testing.T) {
	d := newDesk(t)
	d.must("transfer 10.1.0.0/24 --to BOB --key ALICE.key --out sale.change")
	draft, _ := os.ReadFile(d.path("sale.change"))
	d.write("copy.change", draft)
	d.loses("change submit sale.change" + byParties)
	notes, _ := filepath.Glob(d.path("memory/*/pending/*.change"))
	if err := os.Truncate(notes[0], 20); err != nil {
		t.Fatal(err)
	}
	d.refuses("change submit copy.change", "if it is damaged, remove it")
}

func TestABundlesStatusDoesNotDependOnTheOrderOfItsFailures(t *testing.T) {
	d := newDesk(t)
	d.must("transfer 10.1.0.0/24 10.1.1.0/24 --from ALICE --to BOB --out sales.change")
	file, _ := readDraft(d.path("sales.change"))
	refused, undersigned := client.Result{Err: &client.RefusedError{}}, client.Result{Err: &client.UndersignedError{}}
	for _, results := range [][]client.Result{{refused, undersigned}, {undersigned, refused}} {
		cmd := changeSubmitCommand()
		cmd.SetOut(t.Output())
		if err, _ := errors.AsType[writeError](reportBundle(cmd, file.Bundle, results, nil)); err.ExitCode() != output.StatusFound {
			t.Errorf("%v gives the status %d", results, err.ExitCode())
		}
	}
}
