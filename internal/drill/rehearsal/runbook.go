package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// The orders of work.
const (
	// CheckFirst is that of the manual: everybody starts at once, and is ready before the fence.
	CheckFirst = "check-first"
	// FenceFirst is the only one that releases up to 0.8.0 have. The trustees start when the record comes, and the replicas when the seed does.
	FenceFirst = "fence-first"
)

// A step is one line of the runbook. The next begins when everybody has finished it.
type step struct {
	// phase is empty for a step after the clock. by has the names of those for whom it waits.
	phase, name string
	by          []string
	do          func(context.Context) error
}

// The phases of the clock.
const (
	gettingReady = "get ready"
	drafting     = "fence and draft"
	signing      = "check and sign"
	opening      = "open and serve"
)

// runbook is all that the clock times. Each step uses only what the manual tells its party to do.
func (in *incident) runbook() []step {
	look, signFence, checkRecord := in.audit, in.signFence, in.checkRecord
	if in.options.Order == CheckFirst {
		look, signFence, checkRecord = in.startEverybody, in.signFenceOnceReady, in.feedWaitingCheck
	}
	operator := []string{in.operator.name}
	steps := []step{{gettingReady, "audit", operator, look}}
	if in.attempt.ruling != "" {
		steps = append(steps, step{gettingReady, "rule", operator, in.rule})
	}
	steps = append(steps,
		step{gettingReady, "draft the fence", operator, in.startRecover},
		in.trusteesStep(gettingReady, "get ready, and sign it", in.trustees, signFence),
		step{drafting, "send the fence", operator, in.awaitFence},
	)
	if in.spare != nil {
		steps = append(steps, step{drafting, "call a spare", operator, in.callSpare})
	}
	return append(steps,
		step{drafting, "draft the record", operator, in.awaitRecord},
		in.trusteesStep(signing, "check and sign", in.signers(), checkRecord),
		step{opening, "open the epoch", operator, in.awaitSeed},
		step{opening, "serve", []string{"replica"}, in.serve},
	)
}

func (in *incident) trusteesStep(phase, name string, trustees []*party, do func(context.Context, *party) error) step {
	var names []string
	for _, p := range trustees {
		names = append(names, p.name)
	}
	return step{phase, name, names, each(trustees, func(ctx context.Context, p *party) error {
		defer in.sheet.Finished(p.name)
		return do(ctx, p)
	})}
}

// each has parties do something, all at once.
func each(parties []*party, do func(context.Context, *party) error) func(context.Context) error {
	return func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		for _, p := range parties {
			group.Go(func() error { return do(ctx, p) })
		}
		return group.Wait()
	}
}

// auditFlags name no source, so the log comes from the mirrors.
func (in *incident) auditFlags(p *party, trust string) []string {
	flags := []string{"--trust", trust, "--dir", p.dir()}
	if p == in.operator {
		flags = append(flags, "--document-key", in.documentKey)
	}
	return flags
}

func (in *incident) audit(ctx context.Context) error {
	p := in.operator
	return p.cadastre(ctx, nil, append([]string{"audit"}, in.auditFlags(p, p.trust())...)...)
}

// The names of the files that a trustee is sent.
const (
	rulingFile = "ruling.json"
	fenceFile  = "fence"
	recordFile = "record"
)

// startEverybody has the trustees' checks and the new replicas wait, while the operator audits.
func (in *incident) startEverybody(ctx context.Context) (err error) {
	for _, p := range in.trustees {
		in.startCheck(ctx, p)
	}
	if in.board != nil {
		in.board.strike(ctx)
	}
	if in.deliver, err = in.startWaitingReplicas(ctx, in.attempt); err != nil {
		return err
	}
	if err := in.deliverOverTheLink(); err != nil {
		return err
	}
	return in.audit(ctx)
}

func (in *incident) startCheck(ctx context.Context, p *party) {
	args := append(trusteeArgs(p, "check", recordFile), "--wait", "--dir", p.dir())
	if in.attempt.ruling != "" {
		args = append(args, "--ruling", p.file(rulingFile))
	}
	p.waiting = p.start(ctx, &in.background, func(line string) bool {
		return strings.Contains(line, "ready:") && (in.attempt.ruling == "" || strings.Contains(line, "under the ruling"))
	}, args...)
}

// deliverOverTheLink names the waiting replicas as the operator reaches them.
func (in *incident) deliverOverTheLink() error {
	for i, word := range in.deliver {
		if key, address, isReplica := strings.Cut(word, "@"); isReplica {
			relayed, err := in.operator.link.Relay(address)
			if err != nil {
				return err
			}
			in.deliver[i] = key + "@" + relayed
		}
	}
	return nil
}

// rule tries the planted ruling, as if the trustees had found it at once, and sends it to them.
func (in *incident) rule(ctx context.Context) error {
	p := in.operator
	err := p.cadastre(ctx, nil, append([]string{"audit", "--ruling", in.attempt.ruling}, in.auditFlags(p, p.trust())...)...)
	for _, trustee := range in.trustees {
		err = errors.Join(err, p.send(ctx, in.attempt.ruling, trustee, trustee.file(rulingFile)))
	}
	return err
}

// startRecover returns once the fence is drafted. The command goes on, and waits for signatures.
func (in *incident) startRecover(ctx context.Context) error {
	a, p := in.attempt, in.operator
	args := slices.Concat([]string{"recover", "--wait", "--reason", "a drill"}, in.auditFlags(p, p.trust()),
		[]string{"--log-key", a.logKeyFile, "--pool-key", a.poolKey.Public().String()}, repeated("--replica", in.cluster.ReplicaURLs()...))
	if a.ruling != "" {
		args = append(args, "--ruling", a.ruling)
	}
	p.waiting = p.start(ctx, &in.background, in.noteFence, append(args, in.deliver...)...)
	return in.await(ctx, fenceFile, fileExists)
}

// noteFence starts the clock of stopped writes, if the operator's command says that it is about to send the fence.
func (in *incident) noteFence(line string) bool {
	if !tellsOfFence(line) {
		return false
	}
	in.fenced = time.Now()
	for _, p := range in.parties() {
		p.beforeFence = p.link.Pulled()
	}
	return true
}

func (in *incident) awaitFence(ctx context.Context) error {
	return in.operator.waiting.await(ctx, "sent the fence", in.operator.waiting.hasSaid.Load)
}

func (in *incident) awaitRecord(ctx context.Context) error {
	if in.board != nil {
		defer in.board.stopEdits() // members do not know of the fence, and so race with it
	}
	return in.await(ctx, recordFile, fileExists)
}

func (in *incident) awaitSeed(ctx context.Context) error {
	return in.await(ctx, workdir.SeedDir, archive.Exists)
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// await returns once `cadastre recover` has written something into its directory.
func (in *incident) await(ctx context.Context, name string, written func(path string) bool) error {
	path := filepath.Join(in.operator.dir(), name)
	return in.operator.waiting.await(ctx, "written its "+name, func() bool { return written(path) })
}

func (in *incident) signFence(ctx context.Context, p *party) error {
	return in.sign(ctx, p, "sign", fenceFile)
}

func (in *incident) signFenceOnceReady(ctx context.Context, p *party) error {
	if in.board != nil {
		in.board.awaitFaultsOf(p)
	}
	if err := p.waiting.await(ctx, "said that it is ready", p.waiting.hasSaid.Load); err != nil {
		return err
	}
	return in.signFence(ctx, p)
}

func (in *incident) checkRecord(ctx context.Context, p *party) error {
	return in.sign(ctx, p, "check", recordFile, "--dir", p.dir())
}

func trusteeArgs(p *party, verb, name string) []string {
	return []string{"trustee", verb, p.file(name), "--trust", p.trust(), "--key", p.file(trusteeKey), "--yes"}
}

// sign sends a trustee one of the operator's files, and returns the signed copy.
func (in *incident) sign(ctx context.Context, p *party, verb, name string, flags ...string) error {
	if err := in.sendOut(ctx, p, name); err != nil {
		return err
	}
	if err := p.cadastre(ctx, nil, append(trusteeArgs(p, verb, name), flags...)...); err != nil {
		return err
	}
	return in.sendBack(ctx, p, name)
}

// feedWaitingCheck is checkRecord for a trustee whose command is running. That signs the file in place, and may end later.
func (in *incident) feedWaitingCheck(ctx context.Context, p *party) error {
	if err := in.sendOut(ctx, p, recordFile); err != nil {
		return err
	}
	var read time.Time
	isSigned := func() bool {
		info, err := os.Stat(p.file(recordFile))
		if err != nil || info.ModTime().Equal(read) {
			return false
		}
		read = info.ModTime()
		record, _ := durable.Load(p.file(recordFile), trust.ParseRecord) // a damaged one is not signed
		return record != nil && len(record.Signatures) > 0
	}
	if err := p.waiting.await(ctx, "signed the record", isSigned); err != nil {
		return err
	}
	return in.sendBack(ctx, p, recordFile)
}

func (in *incident) sendOut(ctx context.Context, p *party, name string) error {
	return in.operator.send(ctx, filepath.Join(in.operator.dir(), name), p, p.file(name))
}

func (in *incident) sendBack(ctx context.Context, p *party, name string) error {
	signed := filepath.Join(in.operator.dir(), "signed")
	if err := os.MkdirAll(signed, 0o755); err != nil {
		return err
	}
	return p.send(ctx, p.file(name), in.operator, filepath.Join(signed, name+"."+p.name))
}

func (in *incident) serve(ctx context.Context) error {
	if err := in.nameTheRealMirrors(); err != nil {
		return err
	}
	return in.serveAgain(ctx, in.attempt, func() float64 { return 0 })
}

// nameTheRealMirrors edits the seed's list of copies, as an operator may. It has the
// mirrors as the operator reaches them, so the replicas would fill up over that link.
func (in *incident) nameTheRealMirrors() error {
	path := filepath.Join(in.operator.dir(), workdir.SeedDir, "copies")
	copies, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var moves []string
	for _, n := range in.cluster.Mirrors {
		moves = append(moves, in.operator.cosigners[n.Name]+"\n", n.URL+"\n")
	}
	// A temporary file inside the seed would fail a delivery that is listing it.
	edited := in.operator.file("copies")
	return cmp.Or(os.WriteFile(edited, []byte(strings.NewReplacer(moves...).Replace(string(copies))), 0o644), os.Rename(edited, path))
}
