package findings

import (
	"fmt"
	"math"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// The kinds of alarm.
const (
	AlarmForgery   = "forgery"
	AlarmIrregular = "irregular"
	AlarmWrongSeal = "wrong-seal"
	AlarmUnsealed  = "unsealed"
	AlarmFork      = "fork"
	AlarmWithheld  = "withheld"
	// AlarmFalseBase is about the trustees and not the log. Its Index is the base's size.
	AlarmFalseBase = "false-base"
)

// An Alarm says that the witnessed log is not what honest replicas would write.
type Alarm struct {
	Kind   string    `json:"kind"`
	Index  uint64    `json:"index"`
	Reason string    `json:"reason"`
	Time   time.Time `json:"time"`
	// Epoch is the one that it was raised in. Releases up to 0.4.0 noted none.
	Epoch uint64 `json:"epoch,omitempty"`
	// DealtWith is set in the findings if a recovery has followed. Index may then be of a branch that it left out.
	DealtWith bool `json:"dealt_with,omitempty"`
	// Disproved says that a later check found the seal true. The alarm is then only kept on file.
	Disproved bool `json:"disproved,omitempty"`
	// Change is the first forgery, or irregular change.
	Change *Change `json:"change,omitempty"`
	// Through is how many entries the monitor had checked, and SealsFalse says that the last of
	// those was a false seal. Releases up to 0.8.0 noted neither.
	Through    uint64 `json:"through,omitempty"`
	SealsFalse bool   `json:"seals_false,omitempty"`
}

// NewAlarm returns one that is raised now.
func NewAlarm(kind string, index uint64, reason string) *Alarm {
	return &Alarm{Kind: kind, Index: index, Reason: reason, Time: time.Now().UTC()}
}

func (a *Alarm) Error() string {
	return fmt.Sprintf("ALARM: %s. Run `cadastre audit` with the same --dir for the whole picture, and see docs/recovery.md", a.Reason)
}

// ExitCode tells an alarm from a failure.
func (*Alarm) ExitCode() int { return FoundStatus }

// FoundStatus is the exit status of a monitor or an audit that found something wrong.
const FoundStatus = 4

// Record adds the alarm to those in dir, unless it was raised before.
func (a *Alarm) Record(dir string, chain *trust.Chain) error {
	a.Epoch = max(a.Epoch, chain.Current().Number)
	return workdir.UpdateJSON(dir, workdir.AlarmsFile, func(all *[]Alarm) {
		if !slices.ContainsFunc(*all, func(old Alarm) bool {
			return old.Kind == a.Kind && old.Index == a.Index && !old.Disproved && !old.PrecedesRecovery(chain)
		}) {
			*all = append(*all, *a)
		}
	})
}

// PrecedesRecovery reports whether a recovery in chain has dealt with the alarm.
func (a *Alarm) PrecedesRecovery(chain *trust.Chain) bool {
	latest := history.LatestRecovery(chain, chain.Current().Number)
	return a.Epoch != 0 && latest != nil && a.Epoch < latest.Epoch
}

// DisproveAlarms marks some of those in dir.
func DisproveAlarms(dir string, isDisproved func(Alarm) bool) error {
	return workdir.UpdateJSON(dir, workdir.AlarmsFile, func(all *[]Alarm) {
		for i, a := range *all {
			(*all)[i].Disproved = a.Disproved || isDisproved(a)
		}
	})
}

// ReadAlarms returns those raised in dir, but for any that are disproved.
func ReadAlarms(dir string, chain *trust.Chain) ([]Alarm, error) {
	var all []Alarm
	err := workdir.ReadJSON(dir, workdir.AlarmsFile, &all)
	all = slices.DeleteFunc(all, func(a Alarm) bool { return a.Disproved })
	for i := range all {
		all[i].DealtWith = all[i].PrecedesRecovery(chain)
	}
	return all, err
}

// Found is the error of an audit that ran to the end, and found something wrong.
type Found struct{ Reason string }

func (f *Found) Error() string { return "FOUND: " + f.Reason + ". See docs/recovery.md" }

// ExitCode tells a finding from a failure.
func (*Found) ExitCode() int { return FoundStatus }

// Found returns the worst thing wrong that no recovery has dealt with, or nil.
// Finding nothing in a closed epoch clears no registry, so that is an error too, though not a *Found.
func (f *Findings) Found(chain *trust.Chain) error {
	if alarm := f.alarmAmong(LatestRecoverySize(chain), math.MaxUint64); alarm != nil {
		return &Found{alarm.Reason}
	}
	if len(f.Bases.False) > 0 {
		return &Found{f.Bases.False[0].String()}
	}
	if f.Unsealed {
		return &Found{unsealedReason(f.Head.Size)}
	}
	for _, s := range f.Sources {
		if s.Rewritten || len(s.Damaged) > 0 || s.BadDocuments > 0 {
			return &Found{"source " + s.Describe()}
		}
	}
	for _, doc := range f.Documents.Missing {
		if doc.FallenErasure != 0 {
			return &Found{fmt.Sprintf("no source has the document of entry %d, though its erasure at entry %d does not stand: "+
				"restore it from an older backup, or erase it again by an order", doc.Index, doc.FallenErasure)}
		}
	}
	if f.Closed {
		return fmt.Errorf("epoch %d is fenced, and no node showed the next, so a later epoch may have gone unaudited: "+
			"give a newer trust file or a present node as --source, or run again once the upkeep or recovery is complete", f.Audited)
	}
	return nil
}

// ForgeryAlarm is for a change that the rules do not let stand.
func ForgeryAlarm(c Change) *Alarm {
	alarm := NewAlarm(AlarmForgery, c.Index, "the witnessed log holds "+c.Describe())
	alarm.Change = &c
	return alarm
}

// IrregularAlarm is for a valid change that the leader should have refused.
func IrregularAlarm(c Change) *Alarm {
	alarm := NewAlarm(AlarmIrregular, c.Index, "the witnessed log holds an irregular change, "+c.describeIrregular())
	alarm.Change = &c
	return alarm
}

// FirstIrregular returns the alarm for the first change from index first on that no honest leader can have logged, whatever a member sent, or nil.
// Before the rules counted keys, leaders of early releases had fewer limits. The kinds that rest on the witnesses' clocks, or on a second pass, are in no remark's Irregular.
func FirstIrregular(result *replay.Result, chain *trust.Chain, first uint64) *Alarm {
	for remark := range result.Remarks(first) {
		meta := rules.Meta{Version: signers.EpochAt(chain, remark.Index).Effect().Version}
		if remark.Irregular == rules.Unapproved || remark.Irregular != rules.Regular && meta.CountsKeys() {
			change := DescribeRemark(remark)
			change.Irregular = remark.Irregular
			return IrregularAlarm(change)
		}
	}
	return nil
}

// WrongSealAlarm is for a seal of a false state.
func WrongSealAlarm(index uint64) *Alarm {
	reason := fmt.Sprintf("the seal at entry %d holds a state root that the log does not lead to, so lookups may be false", index)
	return NewAlarm(AlarmWrongSeal, index, reason)
}

// UnsealedAlarm returns the alarm for a checkpoint of an epoch if its last entry is no seal, or else nil.
// Honest leaders sign none such, and no answer can be proven at one, so readers would stay behind it unwarned.
func UnsealedAlarm(last []byte, size uint64, epoch *trust.Epoch) *Alarm {
	// An epoch that has yet to log anything has sealed nothing.
	if _, isSeal := entry.ParseSeal(last); isSeal || size <= epoch.Record.Head.Size {
		return nil
	}
	return NewAlarm(AlarmUnsealed, size-1, unsealedReason(size))
}

func unsealedReason(size uint64) string {
	return fmt.Sprintf("the checkpoint of %d entries does not end in a seal, so someone else has the log key", size)
}

// FirstAlarm returns the first thing wrong that no recovery has dealt with, or nil. It goes by no change
// after the first missing entry, since an honest one fails too without those that it relied on.
func (f *Findings) FirstAlarm(chain *trust.Chain) *Alarm {
	alarm := f.alarmAmong(LatestRecoverySize(chain), f.FirstMissing())
	if alarm != nil {
		alarm.Epoch = chain.Current().Number
	}
	return alarm
}

// alarmAmong looks at the changes from index dealtWith up to end, and at the seals from dealtWith on.
func (f *Findings) alarmAmong(dealtWith, end uint64) *Alarm {
	if i := slices.IndexFunc(f.Quarantine, func(c Change) bool { return c.Index >= dealtWith && c.Index < end }); i >= 0 {
		return ForgeryAlarm(f.Quarantine[i])
	}
	if i := slices.IndexFunc(f.Irregular, func(c Change) bool { return !c.NoAlarm && c.Index < end }); i >= 0 {
		return IrregularAlarm(f.Irregular[i])
	}
	if index := f.FirstFalseSeal(dealtWith); index != 0 {
		return WrongSealAlarm(index)
	}
	if f.WrongSeal {
		return WrongSealAlarm(f.Head.Size - 1)
	}
	return nil
}
