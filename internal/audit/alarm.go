package audit

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/trust"
)

// The kinds of alarm.
const (
	AlarmForgery   = "forgery"
	AlarmWrongSeal = "wrong-seal"
	AlarmFork      = "fork"
	AlarmWithheld  = "withheld"
)

// An Alarm says that the witnessed log is not what honest replicas would write.
type Alarm struct {
	Kind   string    `json:"kind"`
	Index  uint64    `json:"index"`
	Reason string    `json:"reason"`
	Time   time.Time `json:"time"`
	// Change is the first forgery.
	Change *Change `json:"change,omitempty"`
}

func (a *Alarm) Error() string {
	return fmt.Sprintf("ALARM: %s. Run `cadastre audit` with the same --dir for the whole picture, and see docs/recovery.md", a.Reason)
}

// ExitCode tells an alarm from a failure.
func (*Alarm) ExitCode() int { return 4 }

func forgery(c Change) *Alarm {
	return &Alarm{AlarmForgery, c.Index, "the witnessed log holds " + c.Describe(), time.Now().UTC(), &c}
}

func wrongSeal(index uint64) *Alarm {
	reason := fmt.Sprintf("the seal at entry %d holds a state root that the log does not lead to, so lookups may be false", index)
	return &Alarm{AlarmWrongSeal, index, reason, time.Now().UTC(), nil}
}

// recovered is the size of the latest recovery's head, or 0.
func recovered(chain *trust.Chain) uint64 {
	if r := history.LatestRecovery(chain, chain.Current().Number); r != nil {
		return r.Head.Size
	}
	return 0
}

// alarm returns the first thing wrong that no recovery has dealt with, or nil.
func (f *Findings) alarm(chain *trust.Chain) *Alarm {
	dealtWith := recovered(chain)
	if i := slices.IndexFunc(f.Quarantine, func(c Change) bool { return c.Index >= dealtWith }); i >= 0 {
		return forgery(f.Quarantine[i])
	}
	if f.WrongSeal {
		return wrongSeal(f.Head.Size - 1)
	}
	return nil
}
