package load

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// Result is what a run measured. Latencies count from the planned time. A lookup
// that failed, or an update whose outcome is unknown, took at least the timeout.
type Result struct {
	Seconds float64 `json:"seconds"`
	Seed    uint64  `json:"seed"`
	Records int     `json:"records"`
	Holders int     `json:"holders"`

	LookupsPerRequest int     `json:"lookups_per_request"`
	LookupsPerSecond  float64 `json:"lookups_per_s"`
	LookupsAnswered   int64   `json:"lookups_answered"`
	LookupsFailed     int64   `json:"lookups_failed"`
	LookupP50         float64 `json:"lookup_p50_ms"`
	LookupP99         float64 `json:"lookup_p99_ms"`
	LookupP999        float64 `json:"lookup_p999_ms"`
	LookupMax         float64 `json:"lookup_max_ms"`
	BytesPerAnswer    int64   `json:"bytes_per_answer"`
	// These show when the slow and the failed lookups were planned.
	LookupMaxBySecond     []uint64 `json:"lookup_max_ms_by_second"`
	LookupsFailedBySecond []uint64 `json:"lookups_failed_by_second"`

	UpdatesPerRequest int     `json:"updates_per_request"`
	UpdatesPerSecond  float64 `json:"updates_per_s"`
	UpdatesSaved      int64   `json:"updates_saved"`
	UpdatesRefused    int64   `json:"updates_refused"`
	UpdatesUnknown    int64   `json:"updates_unknown"`
	UpdatesUnsent     int64   `json:"updates_unsent"`
	UpdateP50         float64 `json:"update_p50_ms"`
	UpdateP99         float64 `json:"update_p99_ms"`
	UpdateP999        float64 `json:"update_p999_ms"`
	UpdateMax         float64 `json:"update_max_ms"`
	SavedP99          float64 `json:"saved_p99_ms"`
	RefusalP50        float64 `json:"refusal_p50_ms"`
	RefusalP99        float64 `json:"refusal_p99_ms"`
	// These show the same of updates. The unsaved are refused, unknown or unsent.
	UpdateMaxBySecond      []uint64 `json:"update_max_ms_by_second"`
	UpdatesUnsavedBySecond []uint64 `json:"updates_unsaved_by_second"`

	// A follower's lag is the time from the first replica's serving a checkpoint to its own.
	FollowerLagP50 float64 `json:"follower_lag_p50_ms,omitempty"`
	FollowerLagP99 float64 `json:"follower_lag_p99_ms,omitempty"`
	FollowerLagMax float64 `json:"follower_lag_max_ms,omitempty"`

	WrongAnswers int      `json:"wrong_answers"`
	Wrong        []string `json:"wrong,omitempty"` // the text of each, up to maxWrongKept
	// Causes counts the requests that failed or were refused, by what the client said.
	Causes map[string]int `json:"causes,omitempty"`

	// Cores sums the processes on this machine by role, the load's own too.
	Cores     map[string]float64 `json:"cores"`
	Replicas  []Usage            `json:"replicas,omitempty"`
	Followers []Usage            `json:"followers,omitempty"`
}

func (r *run) result(reads, writes *schedule, usage []Usage) *Result {
	answered := r.answered.Load()
	saved := r.saves.total()
	result := &Result{
		Seconds: r.Duration.Seconds(),
		Seed:    r.Seed,
		Records: len(r.catalog.records),
		Holders: len(r.catalog.holders),

		LookupsPerRequest: r.BulkLookups,
		LookupsPerSecond:  float64(answered) / reads.seconds(),
		LookupsAnswered:   answered,
		LookupsFailed:     r.lookups.total() - answered,
		BytesPerAnswer:    r.proofBytes.Load() / max(1, answered),
		LookupP50:         r.lookups.quantile(0.5),
		LookupP99:         r.lookups.quantile(0.99),
		LookupP999:        r.lookups.quantile(0.999),
		LookupMax:         r.lookups.quantile(1),

		UpdatesPerRequest: r.BulkUpdates,
		UpdatesPerSecond:  float64(saved) / writes.seconds(),
		UpdatesSaved:      saved,
		UpdatesRefused:    r.refusals.total(),
		UpdatesUnknown:    r.unknown.Load(),
		UpdatesUnsent:     r.unsent.Load(),
		UpdateP50:         r.updates.quantile(0.5),
		UpdateP99:         r.updates.quantile(0.99),
		UpdateP999:        r.updates.quantile(0.999),
		UpdateMax:         r.updates.quantile(1),
		SavedP99:          r.saves.quantile(0.99),
		RefusalP50:        r.refusals.quantile(0.5),
		RefusalP99:        r.refusals.quantile(0.99),

		FollowerLagP50: r.lags.quantile(0.5),
		FollowerLagP99: r.lags.quantile(0.99),
		FollowerLagMax: r.lags.quantile(1),

		WrongAnswers: r.wrong,
		Wrong:        r.samples,
		Causes:       r.reasons,
		Cores:        map[string]float64{},
	}
	for i := range r.seconds[:(r.Duration+time.Second-1)/time.Second] {
		s := &r.seconds[i]
		result.LookupMaxBySecond = append(result.LookupMaxBySecond, s.slowestLookup.Load())
		result.LookupsFailedBySecond = append(result.LookupsFailedBySecond, s.failedLookups.Load())
		result.UpdateMaxBySecond = append(result.UpdateMaxBySecond, s.slowestUpdate.Load())
		result.UpdatesUnsavedBySecond = append(result.UpdatesUnsavedBySecond, s.unsavedUpdates.Load())
	}
	for _, u := range usage {
		result.Cores[u.Role] += u.Cores
		switch u.Role {
		case "replica":
			result.Replicas = append(result.Replicas, u)
		case "follower":
			result.Followers = append(result.Followers, u)
		}
	}
	return result
}

// Describe writes the result for people.
func (r *Result) Describe(w io.Writer) {
	const latencies = "          p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, slowest %.1f ms\n"
	fmt.Fprintf(w, "%.0f s on %d records and %d holders, seed %d.\n", r.Seconds, r.Records, r.Holders, r.Seed)
	if r.LookupsAnswered+r.LookupsFailed > 0 {
		fmt.Fprintf(w, "  lookups %.0f/s, %d a request: %d answered with %d B of proof each, %d failed\n",
			r.LookupsPerSecond, r.LookupsPerRequest, r.LookupsAnswered, r.BytesPerAnswer, r.LookupsFailed)
		fmt.Fprintf(w, latencies, r.LookupP50, r.LookupP99, r.LookupP999, r.LookupMax)
	}
	if r.UpdatesSaved+r.UpdatesRefused+r.UpdatesUnknown+r.UpdatesUnsent > 0 {
		fmt.Fprintf(w, "  updates %.0f/s, %d a request: %d saved, %d refused, %d unknown, %d unsent\n",
			r.UpdatesPerSecond, r.UpdatesPerRequest, r.UpdatesSaved, r.UpdatesRefused, r.UpdatesUnknown, r.UpdatesUnsent)
		fmt.Fprintf(w, latencies, r.UpdateP50, r.UpdateP99, r.UpdateP999, r.UpdateMax)
	}
	if r.UpdatesRefused > 0 {
		fmt.Fprintf(w, "          saved: p99 %.1f ms; refused: p50 %.1f ms, p99 %.1f ms\n", r.SavedP99, r.RefusalP50, r.RefusalP99)
	}
	if len(r.Followers) > 0 {
		fmt.Fprintf(w, "  lag     of %d followers: p50 %.0f ms, p99 %.0f ms, slowest %.0f ms\n", len(r.Followers), r.FollowerLagP50, r.FollowerLagP99, r.FollowerLagMax)
	}
	for _, cause := range slices.Sorted(maps.Keys(r.Causes)) {
		fmt.Fprintf(w, "  %7d %.200q\n", r.Causes[cause], cause)
	}
	for _, role := range slices.Sorted(maps.Keys(r.Cores)) {
		fmt.Fprintf(w, "  cores   %5.2f %s\n", r.Cores[role], role)
	}
	for _, u := range slices.Concat(r.Replicas, r.Followers) {
		fmt.Fprintf(w, "          %5.2f %s, %d MiB\n", u.Cores, u.Name, u.MemoryMiB)
	}
	fmt.Fprintf(w, "  wrong   %d\n", r.WrongAnswers)
	for _, line := range r.Wrong {
		fmt.Fprintf(w, "          %s\n", line)
	}
}
