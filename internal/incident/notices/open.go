package notices

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// Open reads the recovery whose certificate is c, from the directory that it was made
// in. sources are further copies of the log.
func Open(ctx context.Context, dir string, c *certificate.Certificate, sources []string) (*Recovery, error) {
	memory.Expect(8 << 30)
	seed := filepath.Join(dir, workdir.SeedDir)
	loaded := sync.OnceValues(func() (*state.State, error) { return readState(archive.StatePath(seed)) })
	go loaded()    //nolint:errcheck // it is asked again below
	defer loaded() //nolint:errcheck // an earlier failure is the one to report
	findings, err := findings.Read(dir)
	if err != nil {
		return nil, err
	}
	records := archive.ReadRecords(seed)
	if len(records) == 0 {
		return nil, fmt.Errorf("%s is gone, and notices need its state: run the same cadastre recover again, which writes it anew", seed)
	}
	// The seed's founding record is taken on trust. Each reader checks a notice with its own.
	founding, err := trust.Parse(records[0])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", seed, err)
	}
	r := &Recovery{bare: c.WithoutVerdicts(), forgers: Forgers(findings), provesForgery: proofOfForgery(findings), overwritten: findings.Overwritten, paged: findings.PagedSets}
	if r.Verified, err = r.bare.VerifyRecord(founding); err != nil {
		return nil, err
	}
	verdicts, err := archive.LoadQuarantine(archive.QuarantinePath(seed), os.TempDir(), r.Record.QuarantineRoot)
	if err != nil && !errors.Is(err, archive.ErrOtherVerdicts) {
		return nil, err
	}
	if err == nil {
		r.verdicts = &history.Quarantine{Store: verdicts}
		r.state, err = loaded()
	}
	if err != nil || r.state.Root() != r.Record.StateRoot {
		return nil, errors.Join(fmt.Errorf("%s is damaged: run the same cadastre recover again, which writes it anew", seed), err)
	}
	if findings.Head != r.Record.Head {
		return nil, fmt.Errorf("the findings in %s are of %d entries, and not those of the recovery, whose head has %d: without its own, "+
			"old verdicts cannot be told from new, so put its %s back", dir, findings.Head.Size, r.Record.Head.Size, workdir.FindingsFile)
	}
	r.toldBelow = notice.ToldBelow(r.Chain, r.Record.Epoch)
	r.homes, r.seeds = homesOf(dir), slices.Concat(sources, findings.Locations)
	for _, home := range r.homes {
		r.seeds = append(r.seeds, keptSeeds(home)...)
	}
	r.seeds = slices.DeleteFunc(r.seeds, archive.IsURL)
	lost := provenlog.Lost(r.Chain.Records(0)...)
	locations := slices.Concat(sources, findings.Locations, []string{seed}, nodesOf(findings, c))
	given := provenlog.Sources{Locations: locations, OwnCopy: filepath.Join(dir, workdir.CopyDir)}
	for _, earlier := range r.seeds {
		given.Verdicts = append(given.Verdicts, archive.QuarantinePath(earlier))
	}
	copies := given.OpenAround(ctx, lost)
	log := copies.Prove(r.Record.Head, lost)
	if log == nil {
		return nil, errors.Join(ctx.Err(), fmt.Errorf("no source holds the %d recovered entries any more: name a copy of the log with --source", r.Record.Head.Size))
	}
	r.tree, r.wasEarlier = log.Tree, r.earlierVerdicts(ctx, findings, copies)
	return r, nil
}

// earlierVerdicts returns a wasEarlier. After a flood the findings list only some, so it goes by the
// previous recovery's own list. If no copy has that, the others are told again, which does less harm than silence.
func (r *Recovery) earlierVerdicts(ctx context.Context, findings *findings.Findings, copies *provenlog.Copies) func(*verdict.Verdict) bool {
	if findings.Unlisted > 0 {
		if list := copies.HeldQuarantine(ctx, r.Chain.UpTo(r.Record.Epoch-1).Records(0), os.TempDir()); list != nil {
			earlier := list.Finder()
			return func(v *verdict.Verdict) bool {
				was := earlier.Find(v.Index)
				return was != nil && slices.Equal(was.Skipped, v.Skipped)
			}
		}
	}
	listed := map[uint64]bool{}
	for _, change := range findings.Quarantine {
		listed[change.Index] = change.Earlier
	}
	return func(v *verdict.Verdict) bool { return listed[v.Index] }
}

// keptPattern matches the folders in which an audit's directory keeps its finished recoveries.
const keptPattern = "epoch-*"

// homesOf returns dir, and if that is such a folder, the directory that keeps it.
func homesOf(dir string) []string {
	if kept, _ := filepath.Match(keptPattern, filepath.Base(dir)); kept {
		return []string{dir, filepath.Dir(dir)}
	}
	return []string{dir}
}

func keptSeeds(home string) (seeds []string) {
	folders, _ := fs.Glob(os.DirFS(home), keptPattern) // the pattern is well formed
	for _, folder := range folders {
		seeds = append(seeds, filepath.Join(home, folder, workdir.SeedDir))
	}
	return seeds
}

// nodesOf returns the recovered registry's URLs, with those that the operators' trust file adds.
func nodesOf(findings *findings.Findings, c *certificate.Certificate) []string {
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
	defer memory.Growing()()
	return state.ReadSnapshot(f)
}
