package ceremony

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

func TestTheBriefingOfThousandsOfVerdictsIsSmallAndHasTheRootCauses(t *testing.T) {
	txn := state.Empty().Begin()
	var log [][]byte
	var quarantine verdict.List
	for n := range uint64(5000) {
		holder := entry.HolderID{1, byte(n % 250)}
		txn.PutHolder(holder, rules.Holder{})
		change := &entry.Change{Op: &entry.SetFields{Holder: holder, Fields: entry.Fields{}.With("descr", fmt.Sprintf("%0100d", n))}, Signatures: make([]entry.Signature, 1)}
		v := verdict.Verdict{Index: n, ID: change.ID(), Class: verdict.Dependent, Fault: rules.NoAuthority, ReliedOn: []uint64{0}}
		if n == 0 || n == 4999 {
			v.Class, v.ReliedOn = verdict.Unauthorized, nil
		}
		log, quarantine = append(log, change.Bytes()), append(quarantine, v)
	}
	recovered := txn.Commit()
	record := &trust.Record{StateRoot: recovered.Root(), QuarantineRoot: quarantine.Root()}
	var err error
	if record.Briefing, err = Brief(quarantine, len(quarantine), func(index uint64) []byte { return log[index] }, recovered); err != nil {
		t.Fatal(err)
	}
	if text, err := describeBriefing(record); err != nil || len(record.Briefing) > 1<<20 || !strings.Contains(text, "entry 4999, unauthorized") {
		t.Errorf("a briefing of %d bytes reads (%v):\n%s", len(record.Briefing), err, text)
	}
}

func TestAPutContactThatItsEpochLackedKeepsNoTrusteeFromSigning(t *testing.T) {
	logged := (&entry.Change{Op: &entry.AddContact{Contact: entry.Contact{Roles: entry.RoleEdit}, Put: true}, Signatures: make([]entry.Signature, 1)}).Bytes()
	quarantine := verdict.List{{ID: verdict.MalformedID(logged), Class: verdict.Unauthorized, Fault: rules.Malformed}}
	record := &trust.Record{StateRoot: state.Empty().Root(), QuarantineRoot: quarantine.Root()}
	var err error
	if record.Briefing, err = Brief(quarantine, 1, func(uint64) []byte { return logged }, state.Empty()); err != nil {
		t.Fatal(err)
	}
	if text, err := describeBriefing(record); err != nil || !strings.Contains(text, "1 unauthorized") {
		t.Errorf("the briefing reads (%v):\n%s", err, text)
	}
}
