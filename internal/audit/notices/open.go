package notices

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// Open reads the recovery whose certificate is c, from the directory that it was made
// in. sources are further copies of the log.
func Open(ctx context.Context, dir string, c *certificate.Certificate, sources []string) (*Recovery, error) {
	findings, err := audit.ReadFindings(dir)
	if err != nil {
		return nil, err
	}
	seed := filepath.Join(dir, audit.SeedDir)
	records := archive.ReadRecords(seed)
	if len(records) == 0 {
		return nil, fmt.Errorf("%s is gone, and notices need its state: run the same cadastre recover again, which writes it anew", seed)
	}
	// The seed's founding record is taken on trust. Each reader checks a notice with its own.
	founding, err := trust.Parse(records[0])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", seed, err)
	}
	r := &Recovery{bare: c.WithoutVerdicts(), earlier: map[uint64]bool{}, forgers: Forgers(findings), provesForgery: proofOfForgery(findings)}
	if r.Verified, err = r.bare.VerifyRecord(founding); err != nil {
		return nil, err
	}
	verdicts, err := archive.LoadQuarantine(archive.QuarantinePath(seed), os.TempDir(), r.Record.QuarantineRoot)
	if err != nil && !errors.Is(err, archive.ErrOtherVerdicts) {
		return nil, err
	}
	if err == nil {
		r.verdicts = &history.Quarantine{Store: verdicts}
		r.state, err = readState(archive.StatePath(seed))
	}
	if err != nil || r.state.Root() != r.Record.StateRoot {
		return nil, errors.Join(fmt.Errorf("%s is damaged: run the same cadastre recover again, which writes it anew", seed), err)
	}
	if findings.Head != r.Record.Head {
		return nil, fmt.Errorf("the findings in %s are of %d entries, and not those of the recovery, whose head has %d: without its own, "+
			"old verdicts cannot be told from new, so put its %s back", dir, findings.Head.Size, r.Record.Head.Size, audit.FindingsFile)
	}
	told := notice.ToldBelow(r.Chain, r.Record.Epoch)
	for _, change := range findings.Quarantine {
		if change.Earlier && change.Index < told {
			r.earlier[change.Index] = true
		}
	}
	lost := provenlog.Lost(r.Chain.Records(0)...)
	locations := slices.Concat(sources, findings.Locations, []string{seed}, nodesOf(findings, c))
	log := audit.Sources{Locations: locations}.OpenAround(ctx, lost).Prove(r.Record.Head, lost)
	if log == nil {
		return nil, errors.Join(ctx.Err(), fmt.Errorf("no source holds the %d recovered entries any more: name a copy of the log with --source", r.Record.Head.Size))
	}
	r.tree = log.Tree
	return r, nil
}

// nodesOf returns the recovered registry's URLs, with those that the operators' trust file adds.
func nodesOf(findings *audit.Findings, c *certificate.Certificate) []string {
	chain := findings.Chain()
	if chain == nil {
		return nil
	}
	chain, err := chain.Extend(c.Records...)
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(archive.Nodes(chain), func(url string) bool { return url == "" })
}

func readState(path string) (*state.State, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return state.ReadSnapshot(f)
}
