package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/sleep"
)

// The orders of work.
const (
	// FenceFirst is that of the manual: the trustees first read the log when they check the record.
	FenceFirst = "fence-first"
	// CheckFirst has the trustees audit whenever the operator does, so that their check finds that work done.
	CheckFirst = "check-first"
)

// A step is one line of the runbook. The next begins when everybody has finished it.
type step struct {
	name string
	do   func(context.Context) error
}

// runbook is all that the clock times. Each step uses only what the manual tells its party to do.
func (in *incident) runbook() []step {
	auditors := []*party{in.operator}
	if in.options.Order == CheckFirst {
		auditors = append(auditors, in.trustees...)
	}
	steps := []step{{"audit", each(auditors, in.audit)}}
	if in.attempt.ruling != "" {
		steps = append(steps, step{"rule", each(auditors, in.auditUnderRuling)})
	}
	return append(steps,
		step{"draft the fence", in.startRecover},
		step{"sign the fence", in.signFence},
		step{"draft the record", in.awaitRecord},
		step{"check and sign", each(in.trustees, in.checkRecord)},
		step{"open the epoch", in.awaitSeed},
		step{"serve", in.serve},
	)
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

func (in *incident) audit(ctx context.Context, p *party) error {
	return p.cadastre(ctx, nil, append([]string{"audit"}, in.auditFlags(p, p.trust())...)...)
}

// auditUnderRuling tries the planted ruling, as if the trustees had found it at once.
func (in *incident) auditUnderRuling(ctx context.Context, p *party) error {
	ruling, err := p.receive(in.attempt.ruling, "ruling.json")
	if err != nil {
		return err
	}
	return p.cadastre(ctx, nil, append([]string{"audit", "--ruling", ruling}, in.auditFlags(p, p.trust())...)...)
}

// startRecover returns once the fence is drafted. The command goes on, and waits for signatures.
func (in *incident) startRecover(ctx context.Context) error {
	a, p := in.attempt, in.operator
	args := slices.Concat([]string{"recover", "--wait", "--reason", "a drill"}, in.auditFlags(p, p.trust()),
		[]string{"--log-key", a.logKeyFile, "--pool-key", a.poolKey.Public().String()}, repeated("--replica", in.cluster.ReplicaURLs()...))
	if a.ruling != "" {
		args = append(args, "--ruling", a.ruling)
	}
	in.recovering = make(chan struct{})
	in.background.Go(func() {
		defer close(in.recovering)
		in.recoverErr = p.cadastre(ctx, nil, args...)
	})
	return in.await(ctx, "fence", fileExists)
}

func (in *incident) awaitRecord(ctx context.Context) error {
	return in.await(ctx, "record", fileExists)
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
	for !written(path) {
		select {
		case <-in.recovering:
			if !written(path) {
				return errors.Join(in.recoverErr, fmt.Errorf("the recovery ended with no %s", name))
			}
		default:
			sleep.For(ctx, 10*time.Millisecond) // the end of ctx ends the command too
		}
	}
	return nil
}

// signFence stops writes, from the moment at which the operator has the last signature.
func (in *incident) signFence(ctx context.Context) error {
	err := each(in.trustees, func(ctx context.Context, p *party) error { return in.sign(ctx, p, "sign", "fence") })(ctx)
	in.fenced = time.Now()
	for _, p := range in.parties() {
		p.beforeFence = p.link.Pulled()
	}
	return err
}

func (in *incident) checkRecord(ctx context.Context, p *party) error {
	return in.sign(ctx, p, "check", "record", "--dir", p.dir())
}

// sign sends a trustee one of the operator's files, and returns the signed copy.
func (in *incident) sign(ctx context.Context, p *party, verb, name string, flags ...string) error {
	file, err := p.receive(filepath.Join(in.operator.dir(), name), name)
	if err != nil {
		return err
	}
	args := append([]string{"trustee", verb, file, "--trust", p.trust(), "--key", p.file(trusteeKey), "--yes"}, flags...)
	signed := filepath.Join(in.operator.dir(), "signed")
	if err := errors.Join(p.cadastre(ctx, nil, args...), os.MkdirAll(signed, 0o755)); err != nil {
		return err
	}
	return os.Rename(file, filepath.Join(signed, name+"."+p.name))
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
	return durable.WriteFile(path, []byte(strings.NewReplacer(moves...).Replace(string(copies))), 0o644)
}
