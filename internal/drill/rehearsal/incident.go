package rehearsal

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/drill/timesheet"
	"meridian.example/cadastre/internal/drill/voice"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/sig"
)

// IncidentOptions say how to run a whole incident.
type IncidentOptions struct {
	Dir history.Dir
	Log *progress.Log
	// Binary is the cadastre program. If it is empty, cluster.FindBinary finds it.
	Binary string
	// ByFiles has people carry files, in place of the mailbox.
	ByFiles bool
	// LateTrustees, with ByFiles, sign the fence unready, and start their checks only when the record comes.
	LateTrustees bool
	// Prepared has every party follow the log until PreparedAgo changes before its end, or half of them if that is less.
	Prepared    bool
	PreparedAgo uint64
	// Replicas is how many new ones start.
	Replicas int
	// WatchLimit, unless 0, is when the member gives up.
	WatchLimit time.Duration
	// LinkCopies spares the disk: see linkCopies.
	LinkCopies bool
	// ReplicasUnder, unless empty, is the directory in which the new replicas get theirs.
	ReplicasUnder string
	// Board, if set, makes it the board's incident.
	Board *BoardOptions
	Crowd CrowdOptions

	Operator, Member Means
	Trustees         [history.TrusteeQuorum]Means
}

// IncidentResult is what a whole incident measured and found.
type IncidentResult struct {
	// Seconds run from the first audit to the first verified lookup and acknowledged update, and WritesStopped from the fence.
	Seconds       float64 `json:"seconds"`
	WritesStopped float64 `json:"writes_stopped_s"`
	// Floor is the least time in which the operator and the trustees could pull what they need, and FloorIs says how it is counted.
	Floor         float64  `json:"floor_s"`
	FloorIs       string   `json:"floor_is"`
	WrongVerdicts int      `json:"wrong_verdicts"`
	Wrong         []string `json:"wrong,omitempty"`
	// LogBytes is one stored copy of the log, with hashes and hints. NewBytes is the part that no party had seen.
	LogBytes uint64        `json:"log_bytes"`
	NewBytes uint64        `json:"new_bytes"`
	Parties  []PartyResult `json:"parties"`
	// Steps add up to Seconds. The clock has stopped for those Afterwards.
	Steps      []StepResult `json:"steps"`
	Afterwards []StepResult `json:"afterwards"`
	// Timesheet says where each party's time went in each phase.
	Timesheet []timesheet.Row `json:"timesheet"`
	*BoardResult
	Crowd *CrowdResult `json:"crowd,omitempty"`
	// WatchGivenUp says that the member's watch was stopped at its limit, and would have pulled more.
	WatchGivenUp bool `json:"watch_given_up"`

	// FilesCarried counts those that the drill took from one party to another.
	FilesCarried int64 `json:"files_carried"`

	Prepared    bool   `json:"prepared"`
	NewChanges  uint64 `json:"new_changes"`
	Changes     uint64 `json:"changes"`
	Records     int    `json:"records"`
	Attack      string `json:"attack"`
	Quarantined int    `json:"quarantined"`
	// SharedCores says that this machine has too few cores to give each party its own.
	SharedCores bool `json:"shared_cores"`
}

// A StepResult is how long one step of the runbook took, and what each party pulled meanwhile.
type StepResult struct {
	Name    string            `json:"name"`
	Seconds float64           `json:"seconds"`
	Pulled  map[string]uint64 `json:"pulled_bytes"`
}

// An incident is a recovery by the runbook, with each party on a machine of its own.
type incident struct {
	*run
	options IncidentOptions
	result  IncidentResult

	operator, member *party
	trustees         []*party
	// spare is nil unless a trustee is to vanish.
	spare     *party
	attempt   *attempt
	sheet     *timesheet.Sheet
	cores     map[string][]int
	procedure procedure
	call      *voice.Call
	carried   atomic.Int64
	// board is nil unless this is the board's incident.
	board *board
	// documentKey is the file of the operator's key, which the mirrors list.
	documentKey string
	// seen is how many entries the member's watch had read before the recovery.
	seen uint64
	// deliver has the flags that name the waiting replicas.
	deliver []string

	// linking is held while links replace a party's files, and while those are copied.
	linking    sync.Mutex
	fenced     time.Time
	background sync.WaitGroup
}

// trusteeKey is the name of a trustee's key in its home.
const trusteeKey = "trustee.key"

// RunIncident recovers the history in o.Dir by the runbook. A wrong outcome is in the result, and is no error.
// An error after the clock has stopped comes with what was measured until then, which may have taken an hour.
func RunIncident(ctx context.Context, o IncidentOptions) (*IncidentResult, error) {
	in, err := newIncident(o)
	if err != nil {
		return nil, err
	}
	if o.ReplicasUnder != "" {
		if in.nodes.NewReplicasUnder, err = borrow(o.ReplicasUnder, "replicas"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(in.nodes.NewReplicasUnder)
	}
	generated := in.expected.Head.Size
	if err = in.stage(ctx, in.perform); in.result.Seconds == 0 {
		return nil, err
	}
	return &in.result, errors.Join(err, in.sumUp(generated))
}

func newIncident(o IncidentOptions) (*incident, error) {
	expected, err := o.Dir.Expected()
	switch {
	case err != nil:
		return nil, err
	case o.Replicas < 1:
		return nil, fmt.Errorf("%d replicas cannot serve: ask for at least one", o.Replicas)
	case o.Board != nil && o.Prepared:
		return nil, errors.New("the board starts with nothing: leave out --prepared")
	case expected.NeedsCut:
		return nil, fmt.Errorf("after the %s attack an audit finds no head: recover this history with bench recover", expected.Attack)
	}
	expected.KeepMirrors()
	r := &run{Options: Options{Dir: o.Dir, Log: o.Log, Binary: o.Binary, Hints: HintsTrue, Replicas: ReplicasDelivered}, expected: expected, result: new(Result), copiesNothing: o.LinkCopies}
	operator := expected.Key(operatorKey).Public().String()
	r.nodes = cluster.Options{Replicas: o.Replicas, Prepare: func(n *cluster.Node, cmd *exec.Cmd) {
		if n.Role == cluster.Mirror {
			cmd.Args = append(cmd.Args, "--operator", operator)
		}
	}}
	in := &incident{run: r, options: o, call: voice.NewCall(), seen: expected.Head.Size, result: IncidentResult{
		Prepared: o.Prepared, NewChanges: expected.Changes, Changes: expected.Changes, Records: expected.Census.Records, Attack: expected.Attack,
	}}
	if in.procedure = (attending{in}); o.ByFiles {
		in.procedure = byFiles{in}
	}
	if o.Prepared {
		in.result.NewChanges = min(o.PreparedAgo, expected.Changes/2)
	}
	if o.Board != nil {
		in.board, err = newBoard(in)
	}
	return in, err
}

const operatorKey = "operator"

func (in *incident) parties() []*party {
	return append(in.readers(), in.member)
}

// readers are the parties whose work the clock waits for.
func (in *incident) readers() []*party {
	readers := append([]*party{in.operator}, in.trustees...)
	if in.spare != nil {
		readers = append(readers, in.spare)
	}
	return readers
}

// signers are the trustees who sign the record.
func (in *incident) signers() []*party {
	readers := in.readers()
	return readers[len(readers)-history.TrusteeQuorum:]
}

func (in *incident) perform(ctx context.Context) (err error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer in.background.Wait()
	defer stop(nil)
	defer func() { err = cmp.Or(context.Cause(ctx), err) }()
	in.abort = stop
	in.divideCores()
	if in.board != nil {
		if err := in.board.setUp(ctx); err != nil {
			return err
		}
	}
	if err := in.cast(ctx); err != nil {
		return err
	}
	in.background.Go(func() { in.watchParties(ctx) })
	if in.options.Prepared {
		if err := in.prepare(ctx); err != nil {
			return err
		}
	}
	for _, dir := range in.disks() {
		if err := machine.Evict(dir); err != nil {
			return fmt.Errorf("emptying the page cache: %w", err)
		}
	}
	if err := in.runTheClock(ctx); err != nil {
		return err
	}
	if in.options.LinkCopies {
		in.background.Go(func() { in.linkNodes(ctx) })
	}
	// The replicas are stopped as soon as may be, since each copies the whole log.
	var afterwards []step
	if in.board != nil {
		afterwards = in.board.historySteps()
	}
	in.result.Afterwards, err = in.follow(ctx, append(afterwards, step{name: "watch", do: in.watch},
		step{name: "look up the disputed blocks", do: in.checkAndStopReplicas}, step{name: "documents", do: in.awaitCommands}))
	if err == nil && in.board != nil {
		err = in.board.finish(ctx)
	}
	if err != nil {
		return err
	}
	if err := in.checkFindings(ctx, in.attempt); err != nil || in.board == nil {
		return err
	}
	in.Log.Printf("%d of %d verdicts are wrong", len(in.wrong), in.run.result.Quarantined)
	return in.board.awaitSitting()
}

func (in *incident) runTheClock(ctx context.Context) (err error) {
	var machines []timesheet.Machine
	for _, p := range in.readers() {
		machines, p.unclocked = append(machines, p.machine()), p.share.Meter.Read().CPU
	}
	in.sheet = timesheet.New(machines...)
	watching, stop := context.WithCancel(ctx)
	defer stop()
	in.background.Go(func() { in.sheet.Watch(watching) })
	start := time.Now()
	if in.result.Steps, err = in.follow(ctx, in.runbook()); err != nil {
		return err
	}
	in.result.Seconds, in.result.WritesStopped, in.result.Timesheet = time.Since(start).Seconds(), time.Since(in.fenced).Seconds(), in.sheet.End()
	in.Log.Printf("serving again after %.2f s, with writes stopped for %.2f s", in.result.Seconds, in.result.WritesStopped)
	return nil
}

// A role is a party's name and what it has.
type role struct {
	name string
	Means
}

func (in *incident) roles() []role {
	o := in.options
	roles := []role{{"operator", o.Operator}, {"member", o.Member}, {"trustee-1", o.Trustees[0]}, {"trustee-2", o.Trustees[1]}, {"trustee-3", o.Trustees[2]}}
	if o.Board != nil && o.Board.Spare != nil {
		roles = append(roles, role{"spare", *o.Board.Spare})
	}
	return roles
}

func (in *incident) divideCores() {
	roles := in.roles()
	if in.board != nil {
		roles = append(roles, role{"sitter", in.board.Sitter})
	}
	var counts []int
	for _, r := range roles {
		counts = append(counts, r.Cores)
	}
	shares, shared := machine.Divide(counts)
	in.cores, in.result.SharedCores = map[string][]int{}, shared
	for i, r := range roles {
		in.cores[r.name] = shares[i]
	}
}

// cast gives every party its machine and its keys.
func (in *incident) cast(ctx context.Context) (err error) {
	var parties []*party
	for _, r := range in.roles() {
		r.nearWitnesses = len(in.cluster.Witnesses) > manyWitnesses && r.name != "operator" && r.name != "trustee-3"
		p, err := in.newParty(r.name, r.Means, in.cores[r.name])
		if err != nil {
			return err
		}
		parties = append(parties, p)
	}
	in.operator, in.member, parties = parties[0], parties[1], parties[2:]
	if in.trustees = parties[:history.TrusteeQuorum]; len(parties) > len(in.trustees) {
		in.spare = parties[len(in.trustees)]
	}
	in.relays = in.operator.cosigners
	if err := in.announceRelays(ctx); err != nil {
		return err
	}
	for i, p := range parties {
		if err := p.receive(in.cluster.Keys.Trustees[i], trusteeKey); err != nil {
			return err
		}
	}
	if in.attempt, err = in.newAttempt(in.expected.Ruling, nil); err != nil {
		return err
	}
	in.attempt.dir, in.documentKey = in.operator.dir(), in.operator.file("operator.key")
	return sig.WriteKeyFile(in.documentKey, in.expected.Key(operatorKey))
}

// prepare has the operator and the trustees audit the past, with no ruling and over no link. Audits come
// to the same, so a trustee who keeps as much of the log as the operator gets a copy of that directory.
func (in *incident) prepare(ctx context.Context) error {
	isLikeOperator := func(p *party) bool { return p != in.operator && p.disk == in.operator.disk }
	return in.inThePast(ctx, in.result.NewChanges, func(past *run) error {
		err := each(slices.DeleteFunc(in.readers(), isLikeOperator), func(ctx context.Context, p *party) error {
			return p.cadastre(ctx, nil, append([]string{"audit"}, in.auditFlags(p, past.cluster.Trust)...)...)
		})(ctx)
		if err != nil {
			return err
		}
		if err := in.copyOperatorsDir(slices.DeleteFunc(in.readers(), func(p *party) bool { return !isLikeOperator(p) })); err != nil {
			return err
		}
		f, err := findings.Read(in.operator.dir())
		if err == nil {
			in.seen = in.headInThePast(f)
		}
		return err
	})
}

// follow takes steps, and measures each.
func (in *incident) follow(ctx context.Context, steps []step) (results []StepResult, err error) {
	for _, s := range steps {
		in.Log.Printf("step: %s", s.name)
		if s.phase != "" {
			in.sheet.Step(s.phase, s.by...)
		}
		began, before := time.Now(), in.pulled()
		if err := s.do(ctx); err != nil {
			return results, fmt.Errorf("in the step %q: %w", s.name, err)
		}
		pulled := in.pulled()
		for name := range pulled {
			pulled[name] -= before[name]
		}
		results = append(results, StepResult{s.name, time.Since(began).Seconds(), pulled})
	}
	return results, nil
}

func (in *incident) pulled() map[string]uint64 {
	pulled := map[string]uint64{}
	for _, p := range in.parties() {
		pulled[p.name] = p.link.Pulled()
	}
	return pulled
}

// awaitCommands returns once all have ended, and so the report on documents is final.
func (in *incident) awaitCommands(context.Context) error { return awaitCommands(in.readers()) }

func awaitCommands(parties []*party) (err error) {
	for _, p := range parties {
		if p.waiting != nil {
			<-p.waiting.ended
			err = errors.Join(err, p.waiting.err)
		}
	}
	return err
}

// watch has a member whom the intrusion did not touch follow the recovery, from where it had read to.
func (in *incident) watch(ctx context.Context) error {
	p := in.member
	args := append([]string{"watch", in.expected.Bystander(), "--once", "--json", "--trust", p.trust(), "--from", strconv.FormatUint(in.seen, 10)},
		repeated("--replica", p.replicas...)...)
	var out bytes.Buffer
	limited, cancel := context.WithTimeout(ctx, cmp.Or(in.options.WatchLimit, math.MaxInt64))
	defer cancel()
	if err := p.cadastre(limited, &out, args...); err != nil {
		if in.result.WatchGivenUp = limited.Err() != nil; in.result.WatchGivenUp {
			return ctx.Err()
		}
		return err
	}
	recoveries := 0
	for events := json.NewDecoder(&out); events.More(); {
		var event struct{ Recovery json.RawMessage }
		if err := events.Decode(&event); err != nil {
			return fmt.Errorf("reading what the member's watch printed: %w", err)
		}
		if len(event.Recovery) > 0 {
			recoveries++
		}
	}
	in.expect(recoveries == 1, "the member's watch told of %d recoveries, and there was one", recoveries)
	return nil
}

// sumUp completes the result once every command has ended. The generated history has so many entries.
func (in *incident) sumUp(size uint64) (err error) {
	r := &in.result
	r.WrongVerdicts, r.Wrong = len(in.wrong), in.wrong[:min(len(in.wrong), wrongShown)]
	r.Quarantined, r.FilesCarried = in.run.result.Quarantined, in.carried.Load()
	for _, p := range in.parties() {
		r.Parties = append(r.Parties, p.result())
	}
	if r.LogBytes, err = in.Dir.LogBytes(0, size); err != nil {
		return err
	}
	r.NewBytes = r.LogBytes
	needs := func(*party) (uint64, string) { return r.NewBytes, "the log that it has not seen" }
	if r.Prepared {
		r.NewBytes, err = in.Dir.LogBytes(in.seen, size)
	} else if in.board != nil {
		needs = in.board.least
	}
	for _, p := range in.readers() {
		bytes, what := needs(p)
		if seconds := p.shape.Time(bytes).Seconds(); seconds > r.Floor {
			r.Floor, r.FloorIs = seconds, fmt.Sprintf("%s pulls %.1f MB at %v Mbit/s: %s", p.name, float64(bytes)/1e6, p.shape.Mbit, what)
		}
	}
	return err
}
