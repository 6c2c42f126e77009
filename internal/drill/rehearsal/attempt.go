package rehearsal

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	exit "meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// An attempt is one recovery, from the command to the first saved update.
type attempt struct {
	dir, trust, ruling string
	sources            []string
	logKeyFile         string
	logKey, poolKey    *sig.PrivateKey

	// audited is how many entries an audit of the past saw.
	audited uint64
	// kept has the chunks that earlier audits left in the directory's own copy.
	kept map[uint64]bool

	phases Phases
	usage  Usage
	lookup *client.Answer
	update *rules.Act
	// fenced is when writes stopped, updated when the update was saved, and documents how many seconds the command ran.
	fenced, updated time.Time
	documents       float64
}

// newAttempt makes the new keys and writes down the ruling.
func (r *run) newAttempt(ruling rules.Ruling, sources []string) (*attempt, error) {
	r.result.Recoveries++
	name := fmt.Sprintf("recovery-%d", r.result.Recoveries)
	a := &attempt{dir: r.scratch(name), trust: r.trust, sources: sources}
	var errs [3]error
	if r.Machines.LogKey == "" {
		a.logKeyFile, a.logKey, errs[0] = r.cluster.NewKey(name + "-log")
	} else {
		a.logKeyFile = r.Machines.LogKey
		a.logKey, errs[0] = sig.ReadKeyFile(a.logKeyFile)
	}
	_, a.poolKey, errs[1] = r.cluster.NewKey(name + "-registrar")
	if len(ruling.Stolen)+len(ruling.Void) > 0 {
		errs[2] = a.rule(a.dir+".ruling.json", ruling)
	}
	return a, errors.Join(errs[:]...)
}

// rule writes down the attempt's ruling.
func (a *attempt) rule(path string, draft rules.Ruling) error {
	file, err := json.MarshalIndent(ruling.DraftOf(draft), "", "  ")
	if err != nil {
		return err
	}
	a.ruling = path
	return os.WriteFile(path, file, 0o644)
}

func repeated(flag string, values ...string) (flags []string) {
	for _, value := range values {
		flags = append(flags, flag, value)
	}
	return flags
}

// auditFlags are those that `audit` and `recover` share.
func (a *attempt) auditFlags() []string {
	flags := append([]string{"--trust", a.trust, "--dir", a.dir}, repeated("--source", a.sources...)...)
	if a.ruling != "" {
		flags = append(flags, "--ruling", a.ruling)
	}
	return flags
}

// patience is how long recovered replicas get to give their first answers.
const patience = 5 * time.Minute

// recover is the timed part.
func (r *run) recover(ctx context.Context, a *attempt) error {
	flags := slices.Concat(a.auditFlags(),
		repeated("--trustee-key", r.cluster.Keys.Trustees[:history.TrusteeQuorum]...),
		repeated("--replica", r.cluster.ReplicaURLs()...),
		[]string{"--log-key", a.logKeyFile, "--pool-key", a.poolKey.Public().String()}, r.RecoverFlags)
	if r.expected.Attack == "takeover" {
		// Up to release 0.3.0, this history gave members handles that were taken.
		flags = append(flags, "--irregular", "keep")
	}
	if r.expected.NeedsCut {
		cut, err := r.cutFlags(ctx, a, flags)
		if err != nil {
			return err
		}
		flags = append(flags, cut...)
	}
	deliver, err := r.startWaitingReplicas(ctx, a)
	if err != nil {
		return err
	}
	flags = append(flags, deliver...)
	r.awaitStart(ctx)
	if r.Storm != 0 {
		// The run that follows delivers the seed to those that missed it, as the manual says.
		if err := r.recoverInStorm(ctx, flags); err != nil {
			return err
		}
	}
	last := time.Now()
	lap := func() float64 {
		start := last
		last = time.Now()
		return last.Sub(start).Seconds()
	}
	// The command goes on with the documents once its seed is there.
	running, stop := context.WithCancel(ctx)
	defer stop()
	ended, start := make(chan error, 1), last
	go func() {
		defer stop()
		process, err := r.cadastreWatched(running, func(line string) {
			if tellsOfFence(line) {
				a.fenced = time.Now()
			}
		}, "recover", flags...)
		if err == nil {
			a.documents = time.Since(start).Seconds()
			a.usage.PeakMemory, a.usage.DiskRead = machine.Usage(process)
			a.usage.CPUSeconds = (process.UserTime() + process.SystemTime()).Seconds()
		}
		ended <- err
	}()
	struck := make(chan error, 1)
	go func() { struck <- r.strikeWorker(running) }()
	seed := filepath.Join(a.dir, workdir.SeedDir)
	// Looking often takes cores from the recovery, and a thousandth of the time is exact enough.
	for !archive.Exists(seed) && sleep.For(running, max(2*time.Millisecond, time.Since(start)/1000)) {
	}
	if !archive.Exists(seed) {
		return errors.Join(<-ended, <-struck, errors.New("the recovery left no seed"))
	}
	a.phases.Recover = lap()
	err = r.serveAgain(ctx, a, lap)
	if err == nil && r.Storm != 0 {
		err = r.checkEachReplica(ctx, a)
	}
	return errors.Join(err, <-ended, <-struck)
}

// serveAgain starts the replicas, and times their first lookup and update.
func (r *run) serveAgain(ctx context.Context, a *attempt, lap func() float64) (err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if !r.replicasWait() {
		if err := r.cluster.ReplaceReplicas(ctx, filepath.Join(a.dir, "seed"), a.logKeyFile); err != nil {
			return err
		}
	}
	if err := r.cluster.Wait(ctx, r.cluster.Replicas...); err != nil {
		return err
	}
	probe := r.expected.Probe
	if a.lookup, err = r.client.Find(ctx, probe.Stolen.String()); err != nil {
		return fmt.Errorf("the first lookup: %w", err)
	}
	a.phases.FirstLookup = lap()

	edit := &entry.RecordOp{
		Action: entry.CodeEditRecord, Holder: probe.Holder, Name: entry.Name{Kind: entry.KindAssignment, Range: probe.Record},
		Addresses: probe.Record, Fields: entry.Fields{}.With("remarks", "Recovered by "+filepath.Base(a.dir)),
	}
	change := r.client.DraftAt(a.lookup.Head, edit)
	change.Sign(r.expected.Key(history.VictimKey))
	receipt, err := r.submitOnceWritesResume(ctx, change)
	if err != nil {
		return fmt.Errorf("the first update: %w", err)
	}
	a.phases.FirstUpdate, a.updated = lap(), time.Now()
	a.update = rules.NewAct(receipt.Index, change.ID(), change.Change, func(int) bool { return true })
	return nil
}

// submitOnceWritesResume sends a change until it is saved or refused for good. Replicas that
// are short of cores or disk refuse writes for a while, which belongs in the time measured.
func (r *run) submitOnceWritesResume(ctx context.Context, change *client.Change) (*receipt.Receipt, error) {
	began := time.Now()
	defer func() {
		took := time.Since(began).Round(time.Second)
		r.expect(took <= time.Minute, "writes were stopped for %v after the first lookup, and must resume within a minute", took)
	}()
	for {
		saved, err := r.client.Submit(ctx, change)
		refusal, refused := errors.AsType[*client.RefusedError](err)
		notYet := refused && refusal.Temporary || client.OutcomeOf(err) == api.Unknown
		if !notYet || time.Since(began) > time.Minute || !sleep.For(ctx, 100*time.Millisecond) {
			return saved, err
		}
		r.Log.Printf("the first update is sent again: %v", err)
	}
}

// tellsOfFence reports whether a line of `cadastre recover` says that it is about to send the fence for the first time.
func tellsOfFence(line string) bool { return strings.Contains(line, "writes stop now") }

// cadastre runs one command to its end, and passes on its progress.
func (r *run) cadastre(ctx context.Context, command string, flags ...string) (*os.ProcessState, error) {
	return r.cadastreWatched(ctx, nil, command, flags...)
}

func (r *run) cadastreWatched(ctx context.Context, watch func(line string), command string, flags ...string) (*os.ProcessState, error) {
	binary, err := r.cluster.Binary(ctx)
	if err != nil {
		return nil, err
	}
	output := &relay{prefix: command, log: r.Log, watch: watch}
	cmd := exec.CommandContext(ctx, binary, append([]string{command}, flags...)...)
	cmd.Stderr = output
	err = output.failure(cmd, cmd.Run())
	return cmd.ProcessState, err
}

// output runs one command, and returns what it printed. Its progress is shown only if it fails.
func (r *run) output(ctx context.Context, args ...string) ([]byte, error) {
	binary, err := r.cluster.Binary(ctx)
	if err != nil {
		return nil, err
	}
	out, err := exec.CommandContext(ctx, binary, args...).Output()
	if failed, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("cadastre %s: %w: %s", args[0], err, failed.Stderr[max(0, len(failed.Stderr)-2000):])
	}
	return out, err
}

// failure is the error of a command that has ended and whose output w has seen, if it failed.
func (w *relay) failure(cmd *exec.Cmd, err error) error {
	// An audit of these histories finds their intrusion, and says so by its status. One from before it leaves seals unchecked.
	status := cmd.ProcessState.ExitCode()
	// A sitting meets their stray bad signatures, and still vouches.
	switch {
	case err == nil,
		cmd.Args[1] == "audit" && (status == findings.FoundStatus || status == exit.UnfinishedStatus),
		slices.Equal(cmd.Args[1:min(3, len(cmd.Args))], []string{"trustee", "vouch"}) && status == findings.FoundStatus:
		return nil
	}
	return fmt.Errorf("cadastre %s: %w: %s", cmd.Args[1], err, w.last)
}

// A relay logs each line that is written to it.
type relay struct {
	prefix string
	log    interface{ Printf(string, ...any) }
	// watch, if set, is shown each line too.
	watch      func(line string)
	open, last string
}

func (w *relay) Write(b []byte) (int, error) {
	lines := strings.Split(w.open+string(b), "\n")
	for _, w.last = range lines[:len(lines)-1] {
		w.log.Printf("%s | %s", w.prefix, w.last)
		if w.watch != nil {
			w.watch(w.last)
		}
	}
	w.open = lines[len(lines)-1]
	return len(b), nil
}
