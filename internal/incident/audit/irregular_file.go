package audit

import (
	"slices"
)

// irregularFile, in an audit's directory, has the index of the last irregular change
// that an audit there found. A recovery reads it sooner than it could the findings.
const irregularFile = "irregular.json"

type lastIrregular struct {
	Index uint64 `json:"index"`
}

func (f *Findings) noteIrregular(dir string) error {
	if len(f.Irregular) == 0 {
		return nil
	}
	return updateJSON(dir, irregularFile, func(last *lastIrregular) { last.Index = f.Irregular[len(f.Irregular)-1].Index })
}

// KnowsOfIrregular reports whether an audit or a monitor in Dir has met an irregular
// change that no recovery has dealt with.
func (a *Auditor) KnowsOfIrregular() bool {
	var last lastIrregular
	alarms, err := readAlarms(a.Dir, a.Chain)
	if readJSON(a.Dir, irregularFile, &last) != nil || err != nil {
		return true // an audit finds out
	}
	since := max(latestRecoverySize(a.Chain), 1) // index 0 means that none was found
	return last.Index >= since || slices.ContainsFunc(alarms, func(alarm Alarm) bool {
		return alarm.Kind == AlarmIrregular && alarm.Index >= since && !alarm.DealtWith
	})
}
