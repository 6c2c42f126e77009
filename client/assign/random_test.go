package assign

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
)

// Runs of random files leave their steps on the way, and some arrive. A last run that prunes and
// succeeds must leave a registry that matches its file, and that none of the other steps can change.
func TestNoLateStepChangesWhatAPruningSyncLeft(t *testing.T) {
	ranges := []string{whole, lower, upper, "10.1.0.0/26", "10.1.1.0/28"}
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random := newSyncer(t), rand.New(rand.NewPCG(seed, 0))
			pick := func(from ...string) string { return from[random.IntN(len(from))] }
			drawAny := func() (string, Options) {
				var file strings.Builder
				for _, i := range random.Perm(len(ranges))[:1+random.IntN(len(ranges))] {
					fmt.Fprintf(&file, "%s,%s,%s\n", ranges[i], pick("", "A", "B"), pick("", "a", "b"))
				}
				return file.String(), Options{Prune: true, EmptyCells: EmptyCells(pick("keep", "remove"))}
			}
			// A file that would restore a record without one of its fields is rightly refused.
			draw := func() (string, Options) {
				for {
					file, options := drawAny()
					refused := slices.ContainsFunc(s.plan(file, options).Steps, func(step Step) bool { return step.Refusal != nil })
					if refused != s.wouldLoseAField(file, options) {
						t.Fatalf("%q with %+v is refused: %t; the registry has %q", file, options, refused, s.cells())
					}
					if !refused {
						return file, options
					}
				}
			}
			s.create(whole)
			if random.IntN(2) == 0 {
				s.split(whole, pick(lower, "10.1.0.0/26"))
			}
			if random.IntN(3) == 0 {
				s.lose(whole, upper)
			}
			var onTheirWay []server.Submission
			for range 3 {
				plan := s.plan(draw())
				if random.IntN(3) == 0 {
					s.apply(plan)
					continue
				}
				onTheirWay = append(onTheirWay, s.abandon(plan, random)...)
			}

			file, options := draw()
			s.apply(s.plan(file, options))
			left := s.cells()
			random.Shuffle(len(onTheirWay), func(i, j int) { onTheirWay[i], onTheirWay[j] = onTheirWay[j], onTheirWay[i] })
			for _, change := range onTheirWay {
				s.r.Submit(t.Context(), []server.Submission{change})
			}
			if now := s.cells(); !maps.Equal(now, left) {
				t.Errorf("the sync left %q, and the late steps made that %q", left, now)
			}
			for _, step := range s.plan(file, options).Steps {
				t.Errorf("the file was synced, and yet it takes: %s", step.Op)
			}
		})
	}
}

// wouldLoseAField reports whether a row names a record that has a gap, and a field that the row would leave alone.
// It shares no code with the plan.
func (s *syncer) wouldLoseAField(file string, options Options) bool {
	for line := range strings.Lines(file) {
		cells := strings.Split(strings.TrimSpace(line), ",")
		name, removes := must(number.Parse(cells[0])), options.EmptyCells == RemoveFields
		settled := map[string]bool{"netname": cells[1] != "" || removes, "descr": cells[2] != "" || removes}
		missing, leftAlone := name.Last.Lo-name.First.Lo+1, false
		for _, piece := range must(s.c.Assignments(s.t.Context(), name)) {
			if piece.Name.Range != name {
				continue
			}
			missing -= piece.Range.Last.Lo - piece.Range.First.Lo + 1
			for field := range piece.Fields {
				leftAlone = leftAlone || !settled[field]
			}
		}
		if missing > 0 && leftAlone {
			return true
		}
	}
	return false
}

// abandon notes and returns the steps of a plan, as a run that is killed leaves them. Some are saved.
func (s *syncer) abandon(p *Plan, random *rand.Rand) (sent []server.Submission) {
	outcomes := map[*entry.RecordOp]error{}
	for _, step := range p.Steps {
		change, err := p.due(s.t.Context(), s.c, step, p.draft(s.c, step.Op), outcomes)
		outcomes[step.Op] = context.DeadlineExceeded
		if err != nil {
			continue
		}
		change.Sign(trusttest.Key("ALICE"))
		must(s.c.Pending().KeepBatch([]*entry.Change{change.Change}))
		sent = append(sent, server.Submission{Change: change.Change})
		if random.IntN(3) == 0 && s.r.Submit(s.t.Context(), sent[len(sent)-1:])[0].Outcome == api.Saved {
			outcomes[step.Op] = nil
		}
	}
	return sent
}

// cells returns the fields of every record at every 16th number. A late step that writes what is there may split a piece.
func (s *syncer) cells() map[string]string {
	cells := map[string]string{}
	for _, piece := range must(s.c.Assignments(s.t.Context(), must(number.Parse("10.1.0.0/16")))) {
		for at := piece.Range.First; !piece.Range.Last.Less(at); at = at.Add(number.From64(16)) {
			cells[fmt.Sprint(piece.Name, " at ", number.Single(piece.Range.Family, at))] = entry.NewFields(piece.Fields).String()
		}
	}
	return cells
}
