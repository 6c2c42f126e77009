package rehearsal

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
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
	operator := []string{in.operator.name}
	steps := []step{{gettingReady, "audit", operator, in.startEverybody}}
	if in.attempt.ruling != "" {
		steps = append(steps, step{gettingReady, "rule", operator, in.rule})
	}
	steps = append(steps,
		step{gettingReady, "draft the fence", operator, in.startRecover},
		in.trusteesStep(gettingReady, "get ready", in.trustees, in.awaitReady),
		in.trusteesStep(drafting, "sign the fence", in.trustees, in.signing(fenceFile)),
		step{drafting, "send the fence", operator, in.awaitFence},
	)
	if in.spare != nil {
		steps = append(steps, step{drafting, "call a spare", operator, in.callSpare})
	}
	return append(steps,
		step{drafting, "draft the record", operator, in.awaitRecord},
		in.trusteesStep(signing, "check and sign", in.signers(), in.signing(recordFile)),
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

// The names of what the trustees sign, in everybody's directory.
const (
	fenceFile  = "fence"
	recordFile = "record"
)

// startEverybody has the trustees' checks and the new replicas wait, while the operator audits.
func (in *incident) startEverybody(ctx context.Context) (err error) {
	for _, p := range in.trustees {
		if err := in.procedure.start(ctx, p); err != nil {
			return err
		}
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

// rule tries the planted ruling, as if the trustees had found it at once.
func (in *incident) rule(ctx context.Context) error {
	p := in.operator
	err := p.cadastre(ctx, nil, append([]string{"audit", "--ruling", in.attempt.ruling}, in.auditFlags(p, p.trust())...)...)
	for _, trustee := range in.trustees {
		err = errors.Join(err, in.procedure.shareRuling(ctx, trustee))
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
	p.waiting = p.start(ctx, &in.background, nil, in.hearRecover, append(args, in.deliver...)...)
	return in.await(ctx, fenceFile, fileExists)
}

// hearRecover starts the clock of stopped writes, if the operator's command says that it is about to send the fence.
func (in *incident) hearRecover(_ context.Context, line string) bool {
	if in.call.Commander(line); !tellsOfFence(line) || !in.fenced.IsZero() {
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

func (in *incident) awaitReady(ctx context.Context, p *party) error {
	if in.options.LateTrustees {
		return nil
	}
	if in.board != nil {
		in.board.awaitFaultsOf(p)
	}
	return p.waiting.await(ctx, "said that it is ready", p.waiting.hasSaid.Load)
}

func (in *incident) signing(name string) func(context.Context, *party) error {
	return func(ctx context.Context, p *party) error { return in.procedure.sign(ctx, p, name) }
}

func (in *incident) serve(ctx context.Context) error {
	return in.serveAgain(ctx, in.attempt, func() float64 { return 0 })
}
