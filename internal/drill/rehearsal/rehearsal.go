package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/store/archive"
)

// Options say how to run a rehearsal. Only Dir and Log are needed.
type Options struct {
	Dir history.Dir
	Log *progress.Log
	// AuditFirst runs `cadastre audit` before the clock starts, so the time is
	// how long writes are stopped.
	AuditFirst bool
	// These imply AuditFirst. AuditedAgo is how many changes are logged after the audit.
	// Scan gives it --scan, and TryRuling goes on to time a ruling and its withdrawal.
	AuditedAgo      uint64
	Scan, TryRuling bool
	// RulingReach, unless 0, is the percent of the log that the tried ruling reaches back, or else that of one to recover under.
	RulingReach float64
	// Distance is the round trip that relays add between the recovery and each mirror.
	Distance time.Duration
	// MirrorsOnly leaves the recovery no replica and no backup.
	MirrorsOnly bool
	// UntilWhole goes on to time how nodes fill up.
	UntilWhole bool
	// Hints is HintsTrue, which is the default, HintsDeleted or HintsFalse.
	Hints string
	// Replicas is ReplicasAfter, which is the default, ReplicasWaiting or ReplicasDelivered.
	Replicas string
	// Workers is how many to start, each with WorkerCores, or else an equal part of the machine's.
	Workers, WorkerCores int
	// WorkerFault is empty, or the fault that befalls one of them FaultAfter the clock starts.
	WorkerFault string
	FaultAfter  time.Duration
	// Storm, if not 0, is the seed of random faults. FaultAfter is then about how long the replay takes.
	Storm    uint64
	Machines Machines
	// Reference is how long to time crypto/ed25519.Verify for.
	Reference time.Duration
	// Binary is the cadastre program. If it is empty, cluster.FindBinary finds it.
	Binary string
	// RecoverFlags are passed on to `cadastre recover`.
	RecoverFlags []string
}

// A Result is what one rehearsal measured and found.
type Result struct {
	Changes uint64  `json:"changes"`
	Seconds float64 `json:"seconds"`
	// WritesStopped runs from the fence to the first update. It is left out if the fence was sent before the clock started.
	WritesStopped float64 `json:"writes_stopped_s,omitempty"`
	// WrongVerdicts counts every difference from what was planted, be it in a
	// verdict, the state, a holder, a source or a document. Wrong has the first few.
	WrongVerdicts int      `json:"wrong_verdicts"`
	Wrong         []string `json:"wrong,omitempty"`

	Attack      string `json:"attack"`
	Seed        uint64 `json:"seed"`
	Records     int    `json:"records"`
	Quarantined int    `json:"quarantined"`
	Unwitnessed int    `json:"unwitnessed"`
	Recoveries  int    `json:"recoveries"`
	MostProbes  int    `json:"most_probes"`

	Phases Phases `json:"phases"`
	// DocumentsFinal is when `cadastre recover` ended, with its report on documents final.
	DocumentsFinal float64 `json:"documents_final_s"`
	// DocumentsRead is how long it takes to read one copy of padded documents from the disk.
	DocumentsRead float64  `json:"documents_read_s,omitempty"`
	Rulings       *Rulings `json:"rulings,omitempty"`
	Whole         *Whole   `json:"until_whole,omitempty"`
	// Cold says that no audit came first and the page cache was emptied.
	Cold bool `json:"cold"`
	Usage
	LogBytesPerChange  float64 `json:"log_bytes_per_change"`
	DiskBytesPerChange float64 `json:"disk_bytes_per_change"`

	Cores            int     `json:"cores"`
	ChangesPerSecond float64 `json:"changes_per_s"`
	// VerifyPerSecond is crypto/ed25519.Verify alone, on all cores.
	VerifyPerSecond float64 `json:"ed25519_verify_per_s"`
	Ratio           float64 `json:"ratio_to_ed25519_verify"`
}

// Phases are in seconds. The last three add up to the whole.
type Phases struct {
	Audit       float64 `json:"audit_beforehand_s,omitempty"`
	Recover     float64 `json:"recover_s"`
	FirstLookup float64 `json:"to_first_lookup_s"`
	FirstUpdate float64 `json:"to_first_update_s"`
}

// Usage is what the `cadastre recover` process took.
type Usage struct {
	PeakMemory uint64  `json:"peak_memory_bytes"`
	DiskRead   uint64  `json:"disk_read_bytes"`
	CPUSeconds float64 `json:"cpu_s"`
}

const wrongShown = 20

// Run rehearses the recovery of the history in o.Dir. A wrong outcome is in the
// result, and is no error.
func Run(ctx context.Context, o Options) (*Result, error) {
	o.Hints = cmp.Or(o.Hints, HintsTrue)
	if !slices.Contains([]string{HintsTrue, HintsDeleted, HintsFalse}, o.Hints) {
		return nil, fmt.Errorf("the hints cannot be %.40q: use %s, %s or %s", o.Hints, HintsTrue, HintsDeleted, HintsFalse)
	}
	expected, err := o.Dir.Expected()
	if err != nil {
		return nil, err
	}
	o.AuditFirst = o.AuditFirst || o.AuditedAgo > 0 || o.Scan || o.TryRuling
	if err := errors.Join(o.checkFault(), o.checkAudits(expected.Attack), o.Machines.check(o.UntilWhole || expected.RecoversTwice())); err != nil {
		return nil, err
	}
	if o.AuditFirst && expected.NeedsCut {
		return nil, fmt.Errorf("after the %s attack an audit finds no head, and prepares nothing: recover this history with no audit first", expected.Attack)
	}
	if o.MirrorsOnly {
		expected.KeepMirrors()
	}
	r := &run{Options: o, expected: expected, result: &Result{
		Changes: expected.Changes, Attack: expected.Attack, Seed: expected.Seed, Records: expected.Census.Records,
		Cold: !o.AuditFirst && !o.Machines.Resume && machine.CanEvict, Cores: runtime.GOMAXPROCS(0),
	}}
	if err := r.stage(ctx, r.perform); err != nil {
		return nil, err
	}
	result := r.result
	result.WrongVerdicts, result.Wrong = len(r.wrong), r.wrong[:min(len(r.wrong), wrongShown)]
	result.ChangesPerSecond = float64(result.Changes) / result.Seconds
	if o.Reference > 0 {
		result.VerifyPerSecond = verifyRate(o.Reference)
		result.Ratio = result.ChangesPerSecond / result.VerifyPerSecond
	}
	mirror := o.Dir.Copy(history.Name("mirror", 0))
	log, err1 := machine.DiskUsed(archive.LogDir(mirror))
	all, err2 := machine.DiskUsed(mirror)
	result.LogBytesPerChange, result.DiskBytesPerChange = float64(log)/float64(result.Changes), float64(all)/float64(result.Changes)
	var err3 error
	if expected.DocumentSize > 0 {
		result.DocumentsRead, err3 = machine.TimeColdRead(archive.DocumentDir(mirror))
	}
	return result, errors.Join(err1, err2, err3)
}

// stage sets the nodes up, runs perform, and stops them.
func (r *run) stage(ctx context.Context, perform func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := r.setUp(ctx)
	if err == nil {
		go r.watchDisk(ctx, cancel)
		err = perform(ctx)
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return errors.Join(err, r.tearDown())
}

func (r *run) perform(ctx context.Context) error {
	sources := r.generatedSources()
	if r.Machines.NoDisks {
		sources = slices.DeleteFunc(sources, func(source string) bool { return !archive.IsURL(source) })
	}
	first, err := r.newAttempt(r.firstRuling(), sources)
	if err != nil {
		return err
	}
	if len(r.expected.Ruled) > 0 {
		if err := r.auditWithoutRuling(ctx, first.sources); err != nil {
			return err
		}
	}
	if err := r.measure(ctx, first); err != nil {
		return err
	}
	if r.UntilWhole {
		if err := r.measureWhole(ctx, first); err != nil {
			return err
		}
	}
	if err := r.check(ctx, first); err != nil || !r.expected.RecoversTwice() {
		return err
	}
	return r.secondIntrusion(ctx, first)
}

// measure runs a recovery from an empty cache, and makes its figures the result's.
func (r *run) measure(ctx context.Context, a *attempt) error {
	if r.AuditFirst {
		if err := r.auditBeforehand(ctx, a); err != nil {
			return err
		}
	}
	if err := machine.Evict(string(r.Dir)); err != nil {
		return fmt.Errorf("emptying the page cache: %w", err)
	}
	if err := r.recover(ctx, a); err != nil {
		return err
	}
	r.result.Phases, r.result.Usage, r.result.DocumentsFinal = a.phases, a.usage, a.documents
	r.result.Seconds = a.phases.Recover + a.phases.FirstLookup + a.phases.FirstUpdate
	if !a.fenced.IsZero() {
		r.result.WritesStopped = a.updated.Sub(a.fenced).Seconds()
	}
	r.Log.Printf("serving again after %.2f s; comparing with what was planted", r.result.Seconds)
	return nil
}
