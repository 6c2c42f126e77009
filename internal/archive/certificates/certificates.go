// Package certificates keeps each recovery's certificate in an archive, serves it, and
// fetches it. A certificate proves itself, so it can be taken from anyone.
//
// It is kept and sent as a certificate whose verdicts are unlisted, since an intruder
// chose their number. The archive has them already, under their root.
package certificates

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/bounded"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/trust"
)

// Path is followed by the number of the epoch that a recovery opened, and for its
// verdicts by certificate.VerdictsSuffix. AddPath takes one at a mirror, from the log key.
const (
	Path    = "/certificates/"
	AddPath = "/add-certificate"
)

const (
	// maxBytes is room for every record, and the proofs.
	maxBytes = 2 * trust.MaxFileBytes
	// A node looks for what it lacks after lookEvery, and ever less often up to longestPause.
	lookEvery, longestPause = time.Second, time.Minute
)

func pathOf(dir string, epoch uint64) string {
	return filepath.Join(dir, fmt.Sprint("certificate-", epoch))
}

// Apart returns a verified certificate's file as nodes keep it.
func Apart(c *certificate.Certificate) ([]byte, error) {
	apart := c.WithoutVerdicts()
	apart.Unlisted = c.Unlisted + len(c.Quarantine)
	return apart.Marshal()
}

// check verifies what Apart returned, but for the count of its verdicts.
func check(chain *trust.Chain, file []byte) (*certificate.Certificate, *certificate.Verified, error) {
	c, err := certificate.Parse(file)
	if err != nil {
		return nil, nil, err
	}
	if len(c.Quarantine) > 0 {
		return nil, nil, errors.New("the certificate should have come without its verdicts")
	}
	v, err := c.VerifyApart(chain, nil)
	return c, v, err
}

// ErrInvalid wraps the reason why Put did not take a file.
var ErrInvalid = errors.New("that is not a certificate of this registry")

// Put stores what Apart returned in the archive in dir, if it is valid.
func Put(dir string, chain *trust.Chain, file []byte) error {
	_, v, err := check(chain, file)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return durable.WriteFile(pathOf(dir, v.Record.Epoch), file, 0o644)
}

// Handler serves Path from the archive in dir, whose epochs chain returns.
func Handler(dir string, chain func() *trust.Chain) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, verdicts := strings.CutSuffix(strings.TrimPrefix(r.URL.Path, Path), certificate.VerdictsSuffix)
		number, _ := strconv.ParseUint(name, 10, 64) // there is no epoch 0
		known := chain()
		e := known.Epoch(number)
		var paths []string
		switch {
		case e == nil || e.Record.Kind != trust.Recovery:
		case verdicts:
			paths = verdictPaths(dir, known, e.Record)
		default:
			paths = []string{pathOf(dir, number)}
		}
		for _, path := range paths {
			f, _, err := segment.OpenRegular(path)
			if err != nil {
				continue
			}
			w.Header().Set("Content-Type", "application/octet-stream")
			w.Header().Set("X-Content-Type-Options", "nosniff")
			_, _ = io.Copy(w, f) // The client has gone.
			_ = f.Close()        // It was only read.
			return
		}
		http.Error(w, "that is not held here: name the epoch that a recovery opened, or ask another node", http.StatusNotFound)
	})
}

// verdictPaths lists where a recovery's verdicts may be. A replica has the latest from its seed.
func verdictPaths(dir string, chain *trust.Chain, recovery *trust.Record) []string {
	paths := []string{archive.KeptQuarantinePath(dir, recovery.QuarantineRoot)}
	if history.LatestRecovery(chain, chain.Current().Number).QuarantineRoot == recovery.QuarantineRoot {
		paths = append(paths, archive.QuarantinePath(dir))
	}
	return paths
}

// Keep fetches from peers what the archive in dir lacks of each recovery, until ctx ends.
func Keep(ctx context.Context, dir string, chain func() *trust.Chain, peers func() []string, log *slog.Logger) {
	whole := map[uint64]bool{}
	var tried time.Time
	var pause time.Duration
	var newest uint64
	for again := true; again; again = sleep.For(ctx, lookEvery) {
		known := chain()
		if known.Current().Number != newest {
			newest, pause = known.Current().Number, 0
		}
		if time.Since(tried) < pause {
			continue
		}
		for _, record := range known.Records(1) {
			if record.Kind != trust.Recovery || whole[record.Epoch] {
				continue
			}
			err := complete(ctx, dir, known, record, peers())
			whole[record.Epoch] = err == nil
			// It warns once, after about a minute: a recovery publishes only when it has ended.
			if err != nil && pause < longestPause && 2*pause >= longestPause {
				log.Warn("a recovery's certificate is not served: run cadastre certificate publish", "epoch", record.Epoch, "cause", err)
			}
		}
		tried = time.Now()
		pause = min(max(2*pause, lookEvery/2), longestPause)
	}
}

func complete(ctx context.Context, dir string, chain *trust.Chain, recovery *trust.Record, peers []string) error {
	held, _ := bounded.ReadFile(pathOf(dir, recovery.Epoch), maxBytes) // one that is damaged is fetched again
	if _, v, err := check(chain, held); err != nil || v.Record.Epoch != recovery.Epoch {
		c, _, err := Fetch(ctx, chain, recovery.Epoch, peers)
		if err != nil {
			return err
		}
		file, err := c.Marshal()
		if err != nil {
			return err
		}
		if err := Put(dir, chain, file); err != nil {
			return err
		}
	}
	for _, path := range verdictPaths(dir, chain, recovery) {
		if archive.HasRoot(path, recovery.QuarantineRoot) {
			return nil
		}
	}
	list, err := Verdicts(ctx, recovery, peers, dir)
	if err != nil {
		return err
	}
	return archive.KeepQuarantine(dir, list)
}
