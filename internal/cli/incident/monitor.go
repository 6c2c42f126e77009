package incident

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/monitor"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/node/metrics"
)

// monitorFlags are those of audit --follow.
type monitorFlags struct {
	follow, pastAlarms bool
	metrics            string
}

func (f *monitorFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.BoolVar(&f.follow, "follow", false, "keep checking new entries, and exit with status 4 at the first forgery, irregular change or wrong seal")
	// --past-alarms keeps the log watched during an investigation. It is off so that a monitor which
	// is restarted unattended does not fall silent about an alarm that nobody saw. See journal/follower.md.
	flags.BoolVar(&f.pastAlarms, "past-alarms", false, "with --follow, go on past the alarms already raised in this directory, and exit only at a new one")
	flags.StringVar(&f.metrics, "metrics-listen", "", "with --follow, the `address` at which to serve Prometheus metrics without authentication")
	for _, other := range []string{"ruling", "take-back", "irregular", "scan"} {
		cmd.MarkFlagsMutuallyExclusive("follow", other)
	}
}

func (f *monitorFlags) check() error {
	switch {
	case f.pastAlarms && !f.follow:
		return errors.New("--past-alarms is for the monitor: add --follow")
	case f.metrics != "" && !f.follow:
		return errors.New("--metrics-listen is for the monitor: add --follow")
	}
	return nil
}

func (f *monitorFlags) run(cmd *cobra.Command, a *audit.Auditor) error {
	lock, err := recovery.ClaimDir(a)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()
	command.OnHangup(ctx, func() { a.Log.Printf("SIGHUP: a monitor has nothing to reload") })
	pulse := new(monitor.Pulse)
	if f.metrics != "" {
		l, err := net.Listen("tcp", f.metrics)
		if err != nil {
			return fmt.Errorf("--metrics-listen: %w", err)
		}
		go func() {
			if err := metricsOf(pulse).Serve(ctx, l); err != nil {
				a.Log.Printf("WARNING: the metrics are no longer served: %v", err)
			}
		}()
	}
	return printAlarm(cmd, monitor.Follow(ctx, *a, monitor.Options{PastAlarms: f.pastAlarms, Pulse: pulse}))
}

func metricsOf(p *monitor.Pulse) *metrics.Registry {
	r := metrics.New("cadastre_monitor_")
	r.Gauge("checked_entries", "The size of the log that it has checked.", func() float64 {
		entries, _ := p.Checked()
		return float64(entries)
	})
	r.Gauge("checked_timestamp_seconds", "When it had last checked all that the witnesses showed. It is 0 during the first audit.", func() float64 {
		_, at := p.Checked()
		return metrics.Timestamp(at)
	})
	r.Gauge("checkpoint_timestamp_seconds", "When a quorum cosigned the freshest checkpoint that it has seen.", func() float64 {
		return metrics.Timestamp(p.Cosigned())
	})
	return r
}

func printAlarm(cmd *cobra.Command, err error) error {
	alarm, raised := errors.AsType[*findings.Alarm](err)
	if !raised && cmd.Context().Err() == nil {
		return err
	}
	printed := output.Print(cmd, map[string]any{"alarm": alarm}, func(io.Writer) {})
	if raised {
		return errors.Join(alarm, printed)
	}
	return printed // it was told to stop
}
