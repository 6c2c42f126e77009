// Package certificates keeps each recovery's certificate in an archive, serves it, and
// fetches it. A certificate proves itself, so it can be taken from anyone.
//
// It is kept and sent as a certificate whose verdicts are unlisted, since an intruder
// chose their number. The archive has them already, under their root.
package certificates

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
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
	// maxValues is room for a proof of each cosigner's answer. A value can take twenty times its text in memory.
	maxValues = 128 * trust.MaxCosigners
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

// lastValid is the last file that passed check. A node's disk and each of its honest peers give the very same one, in a row.
var lastValid struct {
	sync.Mutex
	valid
	chain *trust.Chain
	sum   [sha256.Size]byte
}

// check verifies what Apart returned, but for the count of its verdicts.
func check(chain *trust.Chain, file []byte) (*certificate.Certificate, *certificate.Verified, error) {
	sum := sha256.Sum256(file)
	lastValid.Lock()
	last, same := lastValid.valid, lastValid.chain == chain && lastValid.sum == sum
	lastValid.Unlock()
	if same {
		return new(*last.Certificate), last.proves, nil // callers give their copy its verdicts, or their count
	}
	c, v, err := verify(chain, file)
	if err == nil {
		lastValid.Lock()
		defer lastValid.Unlock()
		lastValid.valid, lastValid.chain, lastValid.sum = valid{new(*c), v}, chain, sum
	}
	return c, v, err
}

func verify(chain *trust.Chain, file []byte) (*certificate.Certificate, *certificate.Verified, error) {
	if countValues(file) > maxValues {
		return nil, nil, fmt.Errorf("the certificate is over the limit of %d JSON values", maxValues)
	}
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

// countValues counts the commas outside the strings of a JSON text.
func countValues(file []byte) (count int) {
	inString := false
	for i := 0; i < len(file); i++ {
		switch c := file[i]; {
		case c == '"':
			inString = !inString
		case c == '\\' && inString:
			i++
		case c == ',' && !inString:
			count++
		}
	}
	return count
}

// A valid certificate has passed check.
type valid struct {
	*certificate.Certificate
	proves *certificate.Verified
}

// provesMore compares two certificates of one recovery. Anyone can strip a certificate
// of its cosigned head, and of all proofs beyond a quorum's, and it stays valid.
func (c valid) provesMore(than valid) bool {
	return than.Certificate == nil || slices.Compare(c.strength(), than.strength()) > 0
}

// strength lists what a certificate shows, the weightiest first. No proof lowers any of it.
func (c valid) strength() []uint64 {
	count := func(shown bool) uint64 {
		if shown {
			return 1
		}
		return 0
	}
	w := c.proves.Weight
	return []uint64{
		count(w.Standing != trust.Unproven), count(w.Complete), w.Witnessed, w.Credible, w.Mirrored,
		uint64(len(c.proves.Witnesses) + len(c.proves.Mirrors)), count(c.Cosigned != nil),
	}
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
