package audit

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sort"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
)

// An intruder needs no forged change: one false seal, cosigned, proves any lookup.
// Checking every seal takes far longer than a replay, so it is paid for once, and
// the directory records how far that has got.

// SealsFile, in an audit's directory, holds the Seals as JSON.
const SealsFile = "seals.json"

// quickSeals is how many entries' seals any audit checks: a few seconds' work.
const quickSeals = 1 << 18

// quickCrowding is how many irregular new records there may be among them.
const quickCrowding = 256

// Seals is what is known of the log's seals.
type Seals struct {
	// Checked is the part of the log whose seals were compared with its states.
	Checked checkpoint.Tree `json:"checked"`
	// False has one item for each stretch between recoveries that holds any.
	False []replay.FalseSeals `json:"false,omitempty"`
	// Unknowable counts the entries in Checked whose seals were not compared: their states
	// depended on entries now lost, or they are in TooCostly or Left.
	Unknowable uint64 `json:"unknowable,omitempty"`
	// TooCostly has the ends of closed epochs whose states voided changes made too large for the machine.
	TooCostly []rules.Stretch `json:"too_costly,omitempty"`
	// Left has the ends of closed epochs that are left to a scan or the monitor.
	Left []rules.Stretch `json:"left,omitempty"`
	// Stopped is SealsLeft or SealsTooLarge if the last check ended at Checked, after voided changes.
	Stopped string `json:"stopped,omitempty"`
}

// savedSeals is the content of SealsFile.
type savedSeals struct {
	Version int `json:"version"`
	Seals
}

// sealsVersion is absent from the files of releases up to 0.4.0, whose check could apply forgeries.
const sealsVersion = 2

// version is one higher if stretches were passed over, since 0.6.0 would take them for checked.
func (s Seals) version() int {
	if len(s.Left)+len(s.TooCostly) > 0 {
		return sealsVersion + 1
	}
	return sealsVersion
}

func (s savedSeals) isTrusted() bool { return s.Version == sealsVersion || s.Version == sealsVersion+1 }

// recallSeals gives the findings what earlier runs found. It checks nothing, so
// that a recovery never waits for it.
func (a *Auditor) recallSeals(r *Result) {
	f := r.Findings
	var known savedSeals
	if err := readJSON(a.Dir, SealsFile, &known); err != nil {
		a.Log.Printf("the seals will be checked afresh: %v", err)
	} else if known.Checked.Size > 0 && !known.isTrusted() {
		a.Log.Printf("the seals will be checked afresh, since another release checked them")
		a.allSeals = a.allSeals || len(known.False) > 0 // an accusation is settled, and not just dropped
	} else if known.Checked.Size > 0 && r.Head.Tree.Contains(known.Checked.Size, known.Checked.Root) {
		f.Seals = known.Seals
	}
	var err error
	if f.Alarms, err = readAlarms(a.Dir, a.Chain); err != nil {
		a.Log.Printf("WARNING: the monitor's earlier alarms are unknown: %v", err)
	}
	f.WrongSeal = f.FirstFalseSeal(latestRecoverySize(a.Chain)) != 0
}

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

// checkSeals checks the seals that no earlier run did, unless there are many and
// nobody asked for all.
func (a *Auditor) checkSeals(ctx context.Context, r *Result) error {
	f := r.Findings
	next := f.Seals.Checked.Size
	// Each record in a crowd makes the trie copy all the others, so a flood of them takes minutes.
	crowding := f.Irregulars.Kinds[rules.Crowded] + f.Irregulars.Kinds[rules.PartOfName]
	slow := f.Head.Size-next > quickSeals || crowding > quickCrowding
	left := slices.Clone(f.Seals.Left)
	if !a.checksAllSeals() {
		// A draft that has since been withdrawn may be all that held an earlier audit up.
		left = slices.DeleteFunc(left, func(s rules.Stretch) bool { return r.isRuledOn(s) || s.End-s.First > quickSeals })
	}
	todo := f.Head.Size - next + entriesIn(left)
	if todo == 0 || slow && !a.checksAllSeals() || len(r.Holes) > 0 {
		return nil
	}
	meter := a.Log.Meter("seals", todo)
	defer meter.Stop()
	var done uint64
	report := func(more uint64) { meter.Set(done + more) }
	for _, stretch := range left {
		if _, err := a.checkToRecovery(ctx, r, stretch.First, report); err != nil {
			return err
		}
		// What is still left of it has been put last.
		at := slices.IndexFunc(f.Seals.Left, func(s rules.Stretch) bool { return s.First == stretch.First })
		f.Seals.Left = slices.Delete(f.Seals.Left, at, at+1)
		f.Seals.Unknowable -= stretch.End - stretch.First
		done += stretch.End - stretch.First
	}
	f.Seals.Stopped = ""
	for next < f.Head.Size && f.Seals.Stopped == "" {
		end, err := a.checkToRecovery(ctx, r, next, report)
		if err != nil {
			return err
		}
		next, done = end, done+end-next
	}
	if next == f.Head.Size {
		f.Seals.Checked = f.Head
	} else if root, known := r.Head.Tree.RootAt(next); known {
		f.Seals.Checked = checkpoint.Tree{Size: next, Root: root}
	} else {
		return errSourceChanged
	}
	f.WrongSeal = f.WrongSeal || f.FirstFalseSeal(latestRecoverySize(a.Chain)) != 0
	return updateJSON(a.Dir, SealsFile, func(saved *savedSeals) {
		// A monitor checks old seals beside its other audits, which may have got further.
		if !saved.isTrusted() || saved.Checked.Size <= next || len(saved.Left) > len(f.Seals.Left) || !a.allSeals {
			*saved = savedSeals{f.Seals.version(), f.Seals}
		}
	})
}

// checkToRecovery checks the seals from entry first up to the next recovery, or the head, and adds
// the outcome to the findings. It returns the entry from which to go on.
func (a *Auditor) checkToRecovery(ctx context.Context, r *Result, first uint64, report func(uint64)) (uint64, error) {
	seals := &r.Findings.Seals
	job, since := r.stretchAt(first)
	isClosed := len(job.Epochs) < len(r.job.Epochs)
	if !statesKnowable(provenlog.Lost(a.Chain.Records(0)...), since, job.Size, isClosed) {
		seals.Unknowable += job.Size - first
		return job.Size, nil
	}
	job.Progress = report
	ruling, isCertified := r.rulingAfter(job)
	found, end, err := a.checkStretch(ctx, r, job, since, first, ruling)
	if err != nil {
		for i, src := range r.Copies.Opened {
			noteUnread(src, &r.Findings.Sources[i])
		}
		return first, fmt.Errorf("checking the seals from entry %d: %w", first, missingOrUnread(r.Copies, err))
	}
	seals.add(rules.Stretch{First: since, End: job.Size}, found)
	rest := rules.Stretch{First: end, End: job.Size}
	switch {
	case end == job.Size:
	case a.checksAllSeals() && isCertified:
		seals.TooCostly = append(seals.TooCostly, rest)
	case isClosed: // the seals after the recovery owe these nothing
		seals.Left = append(seals.Left, rest)
	case a.checksAllSeals():
		seals.Stopped = SealsTooLarge // the draft may never be signed, so the rest is left to a later audit
		return end, nil
	default:
		seals.Stopped = SealsLeft
		return end, nil
	}
	seals.Unknowable += job.Size - end
	return job.Size, nil
}

// stretchAt returns the replay that ends at the first recovery after index, as
// replicas then saw it, and where the recovery before that begins.
func (r *Result) stretchAt(index uint64) (job replay.Job, since uint64) {
	job = r.job
	job.From = r.Replay
	// The replay's own log may compare every copy of each chunk, which has been done.
	log := r.Log.Again()
	job.Stored = log.Stored()
	job.NewReader = log.NewWholeReader
	if i := slices.IndexFunc(job.Epochs, func(e rules.Epoch) bool { return e.IsRecovery() && e.Index > index }); i >= 0 {
		job.Size = job.Epochs[i].Index
		job.Epochs = job.Epochs[:i]
		job.Certified = nil
	}
	for _, e := range job.Epochs {
		if e.IsRecovery() {
			since = e.Index
		}
	}
	return job, since
}

// statesKnowable reports whether the states from since to end can be worked out. Only
// the latest recovery's own state is known to have gone without the lost entries.
func statesKnowable(lost merkle.Holes, since, end uint64, recoveredAgain bool) bool {
	return !slices.ContainsFunc(lost, func(h merkle.Subtree) bool {
		return h.First() < end && (recoveredAgain || h.First() >= since)
	})
}

// add takes false seals of a stretch between recoveries, which come after any that are known of it.
func (s *Seals) add(in rules.Stretch, found replay.FalseSeals) {
	at := sort.Search(len(s.False), func(i int) bool { return s.False[i].First >= in.First })
	if at < len(s.False) && s.False[at].First < in.End {
		s.False[at].Join(found)
	} else if found.Count > 0 {
		s.False = slices.Insert(s.False, at, found)
	}
}

// afterLosses is the part of Unknowable that is in neither TooCostly nor Left.
func (s *Seals) afterLosses() uint64 {
	return s.Unknowable - entriesIn(s.TooCostly) - entriesIn(s.Left)
}

func entriesIn(stretches []rules.Stretch) (count uint64) {
	for _, stretch := range stretches {
		count += stretch.End - stretch.First
	}
	return count
}

// UncheckedSeals counts the entries whose seals a later audit has yet to check.
func (f *Findings) UncheckedSeals() uint64 {
	return f.Head.Size - f.Seals.Checked.Size + entriesIn(f.Seals.Left)
}

func (f *Findings) writeSeals(w io.Writer) {
	fmt.Fprintf(w, "Seals:       checked up to entry %d", f.Seals.Checked.Size)
	if rest := f.Head.Size - f.Seals.Checked.Size; rest > 0 {
		why := "audit --scan and the monitor check them"
		if f.Seals.Stopped == SealsTooLarge {
			why = "what the ruling voids makes their states too large for this machine"
		}
		fmt.Fprintf(w, "; those of the other %d are NOT checked (%s)", rest, why)
	}
	if lost := f.Seals.afterLosses(); lost > 0 {
		fmt.Fprintf(w, "; those of %d entries cannot be, since entries before them are lost", lost)
	}
	fmt.Fprintln(w)
	for _, stretch := range f.Seals.TooCostly {
		fmt.Fprintf(w, "             %s\n", describeTooCostly(stretch))
	}
	for _, stretch := range f.Seals.Left {
		fmt.Fprintf(w, "             the seals from entry %d to entry %d are NOT checked (audit --scan and the monitor check them)\n", stretch.First, stretch.End-1)
	}
	var dealtWith uint64
	if chain := f.Chain(); chain != nil {
		dealtWith = latestRecoverySize(chain.UpTo(f.Audited))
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
