package findings

import (
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/trusttest"
)

func TestAnAlarmOnABranchThatARecoveryLeftOutIsDealtWith(t *testing.T) {
	dir := t.TempDir()
	before := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	after := trusttest.Extend(t, before, trusttest.Recovery(before.Current(), trusttest.NewLog(7, 7).Tree(7)))
	if err := WrongSealAlarm(8).Record(dir, before); err != nil {
		t.Fatal(err)
	}
	var f Findings
	if f.Alarms, _ = ReadAlarms(dir, before); f.FirstAlarm(before) == nil {
		t.Error("the alarm is forgotten before any recovery")
	}
	if f.Alarms, _ = ReadAlarms(dir, after); len(f.Alarms) != 1 || f.FirstAlarm(after) != nil {
		t.Errorf("after the recovery the alarms are %+v, and raise %v", f.Alarms, f.FirstAlarm(after))
	}
	if err := WrongSealAlarm(8).Record(dir, after); err != nil {
		t.Fatal(err)
	}
	if f.Alarms, _ = ReadAlarms(dir, after); len(f.Alarms) != 2 || f.FirstAlarm(after) == nil {
		t.Errorf("a later false seal at the same index is dropped: %+v", f.Alarms)
	}
}

func TestDamagedAlarmsAreKeptBesideTheNext(t *testing.T) {
	dir := t.TempDir()
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	path := filepath.Join(dir, workdir.AlarmsFile)
	suffixes := []string{".damaged", ".damaged-2"}
	for _, suffix := range suffixes {
		if err := os.WriteFile(path, []byte("withheld"+suffix), 0o644); err != nil {
			t.Fatal(err)
		}
		if err := WrongSealAlarm(8).Record(dir, chain); err != nil {
			t.Fatal(err)
		}
	}
	for _, suffix := range suffixes {
		if kept, err := os.ReadFile(path + suffix); string(kept) != "withheld"+suffix {
			t.Errorf("%s holds %q: %v", suffix, kept, err)
		}
	}
}
