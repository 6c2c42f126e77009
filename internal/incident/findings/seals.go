package findings

import (
	"fmt"
	"io"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// Seals is what is known of the log's seals.
type Seals struct {
	// Checked is the part of the log whose seals were compared with its states.
	Checked checkpoint.Tree `json:"checked"`
	// False has one item for each stretch between recoveries that holds any.
	False []replay.FalseSeals `json:"false,omitempty"`
	// Unknowable counts the entries in Checked whose seals were not compared: their states
	// depended on entries now lost, or they are in TooCostly or Left.
	Unknowable uint64 `json:"unknowable,omitempty"`
	// TooCostly has the ends of closed epochs that were given up as SealsTooLarge says.
	TooCostly []rules.Stretch `json:"too_costly,omitempty"`
	// Left has the ends of closed epochs that are left to a scan or the monitor.
	Left []rules.Stretch `json:"left,omitempty"`
	// Stopped is SealsLeft or SealsTooLarge if the last check ended at Checked.
	Stopped string `json:"stopped,omitempty"`
}

// Seals are judged as replicas then saw the log, so their check applies what later rulings void. An intruder
// can make that state larger than any machine. So from the first such change, the check of a stretch counts
// the memory that it takes. The next stretch starts from the recovery's state, and owes it nothing.

// Why a check of seals ended before the head.
const (
	// SealsLeft is for a plain audit, which leaves long or large work to a scan or the monitor.
	SealsLeft = "left_to_scan"
	// SealsTooLarge is for a state that the changes which a draft voids make too large for the machine,
	// or for costly seals after a false one.
	SealsTooLarge = "too_large"
)

// FirstFalseSeal is the lowest known from index since on, or 0.
func (f *Findings) FirstFalseSeal(since uint64) uint64 {
	var known []uint64
	for _, stretch := range f.Seals.False {
		known = append(known, stretch.First)
	}
	for _, alarm := range f.Alarms {
		if alarm.Kind == AlarmWrongSeal && !alarm.DealtWith {
			known = append(known, alarm.Index)
		}
	}
	known = slices.DeleteFunc(known, func(index uint64) bool { return index < since })
	if len(known) > 0 {
		return slices.Min(known)
	}
	return 0
}

// UncheckedSeals counts the entries whose seals a later audit has yet to check.
func (f *Findings) UncheckedSeals() uint64 {
	return f.Head.Size - f.Seals.Checked.Size + EntriesIn(f.Seals.Left)
}

// SealsAreSettled reports whether comparing the last seal would add nothing.
func (f *Findings) SealsAreSettled() bool {
	return f.WrongSeal || f.Seals.Checked == f.Head && f.Seals.afterLosses() == 0
}

// afterLosses is the part of Unknowable that is in neither TooCostly nor Left.
func (s *Seals) afterLosses() uint64 {
	return s.Unknowable - EntriesIn(s.TooCostly) - EntriesIn(s.Left)
}

// EntriesIn counts the entries of stretches that do not overlap.
func EntriesIn(stretches []rules.Stretch) (count uint64) {
	for _, stretch := range stretches {
		count += stretch.End - stretch.First
	}
	return count
}

// MayRestOnFalseSeal reports whether a change with this fault had the authority of its parties, and
// failed only for want of something that a false seal or a lost entry before it may have given. It returns the
// first such seal, or 0 if the seals there were not checked. chain is what Chain returns.
func (f *Findings) MayRestOnFalseSeal(chain *trust.Chain, index uint64, fault rules.Fault) (seal uint64, may bool) {
	if !fault.LacksState() {
		return 0, false
	}
	// A recovery puts the legitimate state back, so only the seals since then count.
	since, recoveredLater := uint64(0), false
	if chain != nil {
		for _, r := range chain.Records(1) {
			if r.Kind == trust.Recovery && r.Head.Size <= index {
				since = r.Head.Size
			} else if r.Kind == trust.Recovery {
				recoveredLater = true
			}
		}
	}
	if seal := f.FirstFalseSeal(since); seal != 0 && seal < index {
		return seal, true
	}
	if f.FollowsLoss(index) { // The replicas' state was true, but the replay cannot come to it.
		return 0, true
	}
	// An intruder can choose where the check stops, so a true last seal says nothing of those after that.
	isLeft := slices.ContainsFunc(f.Seals.Left, func(s rules.Stretch) bool { return s.Contains(index) })
	if isLeft || f.SealsTooLargeAt(index) || f.Seals.Stopped != "" && index > f.Seals.Checked.Size {
		return 0, true
	}
	return 0, (f.WrongSeal || f.LastSealSkipped) && !recoveredLater && index > f.Seals.Checked.Size
}

// SealsTooLargeAt reports whether the seals just before index were left unchecked for want of memory.
func (f *Findings) SealsTooLargeAt(index uint64) bool {
	return f.Seals.Stopped == SealsTooLarge && index > f.Seals.Checked.Size ||
		slices.ContainsFunc(f.Seals.TooCostly, func(s rules.Stretch) bool { return s.Contains(index) })
}

func (f *Findings) writeSeals(w io.Writer) {
	fmt.Fprintf(w, "Seals:       checked up to entry %d", f.Seals.Checked.Size)
	if rest := f.Head.Size - f.Seals.Checked.Size; rest > 0 {
		why := "audit --scan and the monitor check them"
		if f.Seals.Stopped == SealsTooLarge && f.WrongSeal {
			why = "they follow a false seal, and their states are too large"
		} else if f.Seals.Stopped == SealsTooLarge {
			why = "what the ruling voids makes their states too large for this machine"
		}
		fmt.Fprintf(w, "; those of the other %d are NOT checked (%s)", rest, why)
	}
	if lost := f.Seals.afterLosses(); lost > 0 {
		fmt.Fprintf(w, "; those of %d entries cannot be, since entries before them are lost", lost)
	}
	fmt.Fprintln(w)
	for _, stretch := range f.Seals.TooCostly {
		fmt.Fprintf(w, "             %s\n", f.Seals.describeTooCostly(stretch))
	}
	for _, stretch := range f.Seals.Left {
		fmt.Fprintf(w, "             the seals from entry %d to entry %d are NOT checked (audit --scan and the monitor check them)\n", stretch.First, stretch.End-1)
	}
	var dealtWith uint64
	if chain := f.Chain(); chain != nil {
		dealtWith = LatestRecoverySize(chain.UpTo(f.Audited))
	}
	for _, stretch := range f.Seals.False {
		if stretch.Last < dealtWith {
			fmt.Fprintf(w, "             %d, from entry %d to entry %d, held a false state, which a recovery has since replaced\n",
				stretch.Count, stretch.First, stretch.Last)
			continue
		}
		fmt.Fprintf(w, "FALSE SEALS: %d, from entry %d to entry %d, hold a state that the log does not lead to; lookups under them may be false\n",
			stretch.Count, stretch.First, stretch.Last)
	}
	for _, alarm := range f.Alarms {
		fmt.Fprintf(w, "Alarm:       at %s, %s\n", alarm.Time.Format("2006-01-02T15:04:05Z"), alarm.Reason)
	}
}

func (s *Seals) describeTooCostly(stretch rules.Stretch) string {
	why := "changes that a recovery voided make their states too large for this machine; audit --scan in a new directory, with more memory, may check them"
	if len(s.False) > 0 && s.False[0].First < stretch.First {
		why = "they follow a false seal, and their states are too large"
	}
	return fmt.Sprintf("the seals from entry %d to entry %d are NOT checked: %s", stretch.First, stretch.End-1, why)
}

// LogTooCostly keeps a monitor's "all is well" from seeming to cover them.
func (s *Seals) LogTooCostly(log *progress.Log) {
	for _, stretch := range s.TooCostly {
		log.Printf("%s", s.describeTooCostly(stretch))
	}
}
