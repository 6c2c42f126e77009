package exporter

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// A Log is the witnessed log, up to the newest checkpoint that its copies show.
type Log struct {
	chain    *trust.Chain
	head     *trust.Verified
	copies   *provenlog.Copies
	proven   *provenlog.Log
	progress *progress.Log
	// ahead is the longest chain that was found. An upkeep in it may name other nodes than the head's.
	ahead *trust.Chain
	// recovered says that a recovery's record has been found, and has ended the epoch of the head.
	recovered bool
	// quorumReplied says that the witnesses were in reach when they were asked for later epochs.
	quorumReplied bool
	// shown has the newest checkpoint that each copy has shown.
	shown map[string]checkpoint.Number
	// known is the longest replay so far, from which the next goes on.
	known *replay.Result
}

// Open finds the head in copies of the log: directories or URLs, none of them
// trusted. With no copies it asks the registry's replicas and mirrors.
func Open(ctx context.Context, chain *trust.Chain, copies []string, log *progress.Log) (*Log, error) {
	if err := (provenlog.Sources{Locations: copies}).Check(); err != nil {
		return nil, err
	}
	l := &Log{chain: chain, ahead: chain, progress: log, shown: map[string]checkpoint.Number{}}
	locations := func() []string {
		if len(copies) > 0 {
			return copies
		}
		return l.nodes()
	}
	patient := len(copies) > 0
	var unread, failures error
	for asked := []string(nil); !slices.Equal(asked, locations()); { // a new epoch names new nodes
		asked = locations()
		var silent int
		silent, unread, failures = l.survey(ctx, asked, patient)
		// The short limit is for a few silent nodes among many that answer. Here it may be this machine's link that is slow.
		if !patient && silent > 0 && (l.head == nil || 2*silent >= len(asked)) {
			patient = true
			_, unread, failures = l.survey(ctx, asked, patient)
		}
		if len(copies) == 0 { // the nodes that answered may all be the old epoch's
			l.askCosigners(ctx)
		}
	}
	var saved, ofNodes checkpoint.Number
	if len(copies) == 0 && l.head != nil && !l.heardAReplica() {
		ofNodes = l.head.Number
		if saved = l.seekLastRound(ctx); l.head.Number.Less(saved) { // it may have been saved since the nodes were asked
			_, unread, failures = l.survey(ctx, locations(), patient)
		}
	}
	switch {
	case l.head == nil && l.recovered:
		return nil, errors.Join(fmt.Errorf("nothing was exported, since a recovery has replaced the state that the copies show, and none shows a checkpoint of epoch %d; "+
			"try again once the new replicas serve, or give the recovery's seed with --source", l.chain.Current().Number), unread)
	case l.head == nil:
		return nil, errors.Join(errors.New("no copy shows a fully cosigned checkpoint of this registry; name one with --source"), unread, failures)
	case l.head.Number.Less(saved):
		return nil, errors.Join(behindWitnesses(saved, l.head.Number), unread)
	case unread != nil && len(copies) > 0:
		return nil, errors.Join(errors.New("nothing was exported, since a source that could not be read may hold a newer checkpoint; try again, or leave it out"), unread)
	case unread != nil:
		log.Printf("WARNING: these nodes were not read, and may hold a newer checkpoint: %v", unread)
	}
	if err := l.prove(ctx, provenlog.Sources{Locations: locations(), Shown: l.shown, Patient: patient}); err != nil {
		if ofNodes != (checkpoint.Number{}) && ofNodes.Less(l.head.Number) && ctx.Err() == nil { // The witnesses alone gave the head.
			err = errors.Join(behindWitnesses(l.head.Number, ofNodes), err)
		}
		return nil, err
	}
	return l, nil
}

func behindWitnesses(saved, ofNodes checkpoint.Number) error {
	return fmt.Errorf("nothing was exported, since the witnesses show that checkpoint %s was saved, and the nodes that answer have only %s; "+
		"try again, or name a copy with --source to export it as it is", saved, ofNodes)
}

// nodes returns the newest epoch's nodes, and also those of the head's until the newest shows a checkpoint.
func (l *Log) nodes() []string {
	nodes := archive.Nodes(l.chain)
	if l.ahead.Current().Number > l.chain.Current().Number {
		for _, node := range archive.Nodes(l.ahead) {
			if !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// prove opens the sources, and finds the log of the head in them.
func (l *Log) prove(ctx context.Context, sources provenlog.Sources) error {
	l.copies = sources.Open(ctx, l.chain)
	l.proven = l.copies.Prove(l.head.Tree, provenlog.Lost(l.chain.Records(0)...))
	if l.proven != nil {
		return nil
	}
	if again, ok := l.morePatient(); ok && ctx.Err() == nil {
		return l.prove(ctx, again)
	}
	return errors.Join(ctx.Err(), l.copies.OrUnread(fmt.Errorf("no copy holds the log of checkpoint %s; add another with --source", l.head.Number)))
}

// morePatient returns the sources to open again, if the short limit may have left one out.
func (l *Log) morePatient() (provenlog.Sources, bool) {
	again := l.copies.Given
	again.Patient = true
	return again, !l.copies.Given.Patient && len(l.copies.Unopened) > 0
}

// How long a node may take to show its checkpoint: while others may do, and if it is needed.
const surveyTimeout, patientTimeout = 5 * time.Second, 2 * time.Minute

// survey moves the head to the newest checkpoint that any copy shows, as last cosigned.
// It says which copies could not be read, and what was wrong with the checkpoints of the rest.
// Silent counts the copies that ran out of time.
func (l *Log) survey(ctx context.Context, locations []string, patient bool) (silent int, unread, failures error) {
	patience := surveyTimeout
	if patient {
		patience = patientTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	notes := make([][][]byte, len(locations))
	files := make([][][]byte, len(locations))
	errs := make([]error, len(locations))
	var wg sync.WaitGroup
	for i, location := range locations {
		wg.Go(func() {
			c, err := archive.OpenCopy(ctx, location, nil)
			errs[i] = err
			if err == nil {
				notes[i] = c.Checkpoints()
				files[i], errs[i] = c.AllRecords()
			}
		})
	}
	wg.Wait()
	for i := range locations {
		if errs[i] != nil {
			unread = errors.Join(unread, fmt.Errorf("%s: %w", locations[i], errs[i]))
		}
		if errors.Is(errs[i], context.DeadlineExceeded) {
			silent++
		}
		records := archive.ParseRecords(files[i])
		for _, note := range notes[i] {
			signed, err := checkpoint.Parse(note)
			if err != nil {
				continue
			}
			if err := l.consider(signed, records); err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", locations[i], err))
			} else if n := trust.NumberOf(signed.Checkpoint); l.shown[locations[i]].Less(n) {
				l.shown[locations[i]] = n
			}
		}
	}
	// Mirrors have a recovery's record before any replica has given them a checkpoint of its epoch.
	for i := range locations {
		longer, _ := l.chain.SalvageFiles(files[i]) // a bad record proves nothing
		l.followEpochs(longer)
	}
	return silent, unread, failures
}

// consider makes a checkpoint the head, if it is fully cosigned and the newest so far. The records may lead to its epoch.
func (l *Log) consider(signed *checkpoint.Signed, records []*trust.Record) error {
	chain, head, err := l.chain.Follow(signed, records...)
	if err == nil && (l.head == nil || l.head.Number.Less(head.Number) || l.head.Number == head.Number && head.Time.After(l.head.Time)) {
		l.chain, l.head = chain, head
	}
	return err
}

// askCosigners looks for later epochs at the witnesses and mirrors.
func (l *Log) askCosigners(ctx context.Context) {
	client := cosign.NewClient(nil)
	defer client.Close()
	longer, unsure := cosigners.Learn(ctx, client, l.chain)
	if l.quorumReplied = unsure == nil; unsure != nil {
		l.progress.Printf("WARNING: %v", unsure)
	}
	l.followEpochs(longer)
}

// followEpochs drops the head if longer has a recovery after it. An upkeep changes no state, but may move the nodes.
func (l *Log) followEpochs(longer *trust.Chain) {
	if longer.Current().Number > l.ahead.Current().Number {
		l.ahead = longer
	}
	for _, r := range longer.Records(l.chain.Current().Number) {
		if r.Kind == trust.Recovery {
			l.chain, l.head, l.recovered = longer.UpTo(r.Epoch), nil, true
		}
	}
}

// Export returns the registry at the head and, unless since is zero, what it
// was at that checkpoint.
func (l *Log) Export(ctx context.Context, since checkpoint.Number) (Past, View, error) {
	var past Past
	var then *replay.Result
	if since != (checkpoint.Number{}) {
		sealed, err := l.seal(since)
		if err != nil {
			return Past{}, View{}, err
		}
		if then, err = l.replay(ctx, since); err != nil {
			return Past{}, View{}, err
		}
		past = Past{Checkpoint: since, State: then.State, Forged: sealed != then.State.Root()}
	}
	now, err := l.replay(ctx, l.head.Number)
	if err != nil {
		return Past{}, View{}, err
	}
	if sealed, _ := l.seal(l.head.Number); sealed != now.State.Root() {
		return Past{}, View{}, fmt.Errorf("nothing was exported: the state sealed at checkpoint %s does not follow from the log, as after an intrusion; run cadastre audit", l.head.Number)
	}
	if then != nil {
		past.Undone = l.undone(past, then, now)
	}
	founded, err := l.readFounding(now)
	if err != nil {
		return Past{}, View{}, err
	}
	slices.SortFunc(founded.rows, func(a, b span) int { return a.Compare(b.Range) })
	orders, err := l.datingStamps(now.State)
	if err != nil {
		return Past{}, View{}, err
	}
	sales := func() ([]sale, error) { return l.readSales(ctx, now) }
	return past, View{State: now.State, Checkpoint: l.head.Number, Time: l.head.Time, Registry: l.chain.Name(), founding: founded, orders: orders, sales: sales}, nil
}

// CheckRegular fails if the state of the last Export holds an irregular change that no recovery has ruled on.
// The rules apply such a change, so the seal is true, but only an intruder logs one.
func (l *Log) CheckRegular() error {
	if alarm := findings.FirstIrregular(l.known, l.chain, findings.LatestRecoverySize(l.chain)); alarm != nil {
		return fmt.Errorf("nothing was exported: %s. No honest replica logs one; run cadastre audit", alarm.Reason)
	}
	return nil
}

// seal returns the state root of a checkpoint that the head continues.
func (l *Log) seal(n checkpoint.Number) (entry.Hash, error) {
	if l.head.Number.Less(n) {
		return entry.Hash{}, fmt.Errorf("checkpoint %s is newer than %s, the newest that the copies show; check it, or add a fresher --source", n, l.head.Number)
	}
	for _, r := range l.chain.Records(n.Epoch) {
		if r.GivesUp() || r.Head.Size < n.Size {
			return entry.Hash{}, fmt.Errorf("epoch %d does not continue all that checkpoint %s may have held, so the differences cannot be known; take a full export", r.Epoch, n)
		}
	}
	if e := l.chain.Epoch(n.Epoch); e != nil && n.Size > e.Record.Head.Size {
		if root, ok := entry.ParseSeal(l.proven.Tree.NewReader().Entry(n.Size - 1)); ok {
			return root, nil
		}
	}
	return entry.Hash{}, fmt.Errorf("%s is not a checkpoint of this registry; give the one that the last export printed", n)
}

// keptEntries yields the indexes before end, less those that a recovery gave up.
func (l *Log) keptEntries(end uint64) iter.Seq[uint64] {
	lost := provenlog.Lost(l.chain.Records(0)...)
	return func(yield func(uint64) bool) {
		for index := range end {
			if _, givenUp := lost.Covering(index); !givenUp && !yield(index) {
				return
			}
		}
	}
}

// undone lists the changes that had some effect in the past and have lost it.
func (l *Log) undone(past Past, then, now *replay.Result) iter.Seq[replay.Action] {
	// Hostile replicas may have applied anything since the last certified state.
	certified := uint64(0)
	for _, e := range l.chain.Effects()[:past.Checkpoint.Epoch] {
		if e.IsRecovery() {
			certified = e.Index
		}
	}
	was, is, size := then.Ledger, now.Ledger, then.Size // The rest of each result need not stay in memory.
	return func(yield func(replay.Action) bool) {
		before := was.Finder()
		for v := range is.Lines(0) {
			if v.Index >= size {
				return
			}
			old := before.Find(v.Index)
			lostEffect := old == nil || !slices.Equal(old.Skipped, v.Skipped) || past.Forged && v.Index >= certified
			if v.Code() != 0 && lostEffect && !yield(v.Action()) {
				return
			}
		}
	}
}

func (l *Log) replay(ctx context.Context, to checkpoint.Number) (*replay.Result, error) {
	defer memory.FrugalEarly()()
	meter := l.progress.Meter("replay", to.Size)
	defer meter.Stop()
	options := replay.Options{Observers: replay.Observers{Progress: meter.Set}}
	if l.known != nil && l.known.Size <= to.Size {
		options.From = l.known
	}
	result, err := l.copies.Replay(ctx, l.proven, to.Size, l.chain.UpTo(to.Epoch), replay.Machine{}, options)
	if again, ok := l.morePatient(); err != nil && ok && l.prove(ctx, again) == nil {
		result, err = l.copies.Replay(ctx, l.proven, to.Size, l.chain.UpTo(to.Epoch), replay.Machine{}, options)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was exported: replaying the log to checkpoint %s: %w", to, err)
	}
	l.known = result
	runtime.GC() // or the heap would grow to twice the replay's tables, which are garbage now
	return result, nil
}
