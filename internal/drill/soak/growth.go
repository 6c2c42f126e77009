package soak

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"meridian.example/cadastre/internal/drill/cluster"
)

// Growth is how one gauge moved in the longest-lived servers of a role: in the one where it rose most.
type Growth struct {
	Role  cluster.Role `json:"role"`
	Gauge string       `json:"gauge"`
	// Lived is how long that server ran, in seconds.
	Lived float64 `json:"lived_s"`
	// Early and Late are the least values in the second and last quarters of that life. The first is for
	// warming up, and the least is what a fault's backlog or a file that is due for compaction cannot raise.
	Early float64 `json:"early"`
	Late  float64 `json:"late"`
	Peak  float64 `json:"peak"`
	// PerEntry is the rise, over the entries that were logged in half that life.
	PerEntry float64 `json:"per_entry"`
}

// A life is the samples of one process, in order.
type life []Sample

func (l life) seconds() float64 { return l[len(l)-1].Seconds - l[0].Seconds }

func growthOf(samples []Sample) (all []Growth) {
	type roleGauge struct {
		role  cluster.Role
		gauge string
	}
	worst := map[roleGauge]Growth{}
	for _, l := range longestLives(samples) {
		for _, gauge := range l.gauges() {
			g, known := l.growth(gauge)
			key := roleGauge{g.Role, gauge}
			if other, seen := worst[key]; known && (!seen || g.Late-g.Early > other.Late-other.Early) {
				worst[key] = g
			}
		}
	}
	return slices.SortedFunc(maps.Values(worst), func(a, b Growth) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Gauge, b.Gauge))
	})
}

// longestLives returns those that come within a tenth of their role's longest.
func longestLives(samples []Sample) []life {
	lives, longest := map[string]life{}, map[cluster.Role]float64{}
	for _, s := range samples {
		process := fmt.Sprint(s.Name, " ", s.Start)
		lives[process] = append(lives[process], s)
		longest[s.Role] = max(longest[s.Role], lives[process].seconds())
	}
	return slices.DeleteFunc(slices.Collect(maps.Values(lives)), func(l life) bool { return l.seconds() < longest[l[0].Role]*0.9 })
}

func (l life) gauges() []string {
	names := gauges{}
	for _, s := range l {
		maps.Copy(names, s.Gauges)
	}
	return slices.Collect(maps.Keys(names))
}

// values counts an absent kind of file as empty. Any other gauge that is absent could not be read.
func (l life) values(gauge string) (values []float64) {
	for _, s := range l {
		if value, read := s.Gauges[gauge]; read || strings.HasPrefix(gauge, disk) {
			values = append(values, value)
		}
	}
	return values
}

func (l life) growth(gauge string) (_ Growth, known bool) {
	second, last := len(l)/4, len(l)*3/4
	early, late := l[second:len(l)/2].values(gauge), l[last:].values(gauge)
	if len(early) == 0 || len(late) == 0 {
		return Growth{}, false
	}
	g := Growth{Role: l[0].Role, Gauge: gauge, Lived: l.seconds(), Early: slices.Min(early), Late: slices.Min(late), Peak: slices.Max(l.values(gauge))}
	if logged := l[last].Entries - l[second].Entries; logged > 0 {
		g.PerEntry = (g.Late - g.Early) / float64(logged)
	}
	return g, true
}

// describeGrowth leaves out the files that stayed small.
func describeGrowth(w io.Writer, all []Growth) {
	const small, mib = 16 << 10, 1 << 20
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "role\tlived\tgauge\tearly\tlate\tpeak\tbytes an entry")
	for _, g := range all {
		inBytes := strings.Contains(g.Gauge, ": ")
		if inBytes && g.Peak <= small {
			continue
		}
		fmt.Fprintf(table, "%s\t%.0f s\t%s\t", g.Role, g.Lived, g.Gauge)
		if inBytes {
			fmt.Fprintf(table, "%.2f MiB\t%.2f MiB\t%.2f MiB\t%.2f\n", g.Early/mib, g.Late/mib, g.Peak/mib, g.PerEntry)
		} else {
			fmt.Fprintf(table, "%.0f\t%.0f\t%.0f\t\n", g.Early, g.Late, g.Peak)
		}
	}
	_ = table.Flush() // Like the lines above, it goes to a person.
}
