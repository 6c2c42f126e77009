package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/certificates"
	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Cosigners sign one opening of an epoch, and sign it only until the log moves on. So what
// they were offered is offered again, and what they signed is found again.

// finalFile is the record as it is offered. Its signatures are part of the log, though not
// of its digest, and a trustee may yet add one to RecordFile.
const finalFile = RecordFile + ".final"

// SignedRecord returns the record in a recovery's directory that has this log key and any signature, or nil.
func SignedRecord(dir string, logKey sig.PublicKey) *trust.Record {
	for _, name := range []string{finalFile, RecordFile} {
		record, _ := durable.Load(filepath.Join(dir, name), trust.ParseRecord) // Run deals with damage
		if record != nil && record.Config.LogKey == logKey && len(record.Signatures) > 0 {
			return record
		}
	}
	return nil
}

// approveRecord gathers a quorum's signatures on Record, and settles for good which they are.
func (r *recovery) approveRecord() error {
	final, _ := durable.Load(r.path(finalFile), trust.ParseRecord) // the cosigners have it too
	for _, offered := range []*trust.Record{final, r.accepted} {
		if offered != nil && offered.Digest() == r.Record.Digest() && r.approved(offered) {
			r.Record.Signatures = offered.Signatures
			break
		}
	}
	if err := r.approve(r.Record, RecordFile); err != nil {
		return err
	}
	return r.writeChanged(finalFile, r.Record.Marshal())
}

func (r *recovery) writeChanged(name string, data []byte) error {
	if have, err := os.ReadFile(r.path(name)); err == nil && bytes.Equal(have, data) {
		return nil
	}
	return r.write(name, data)
}

// cosignOpening returns the opening checkpoint, fully cosigned by an earlier run or else now.
func (r *recovery) cosignOpening(ctx context.Context, chain *trust.Chain, c *certificate.Certificate) (*checkpoint.Signed, error) {
	isOpening := func(s *checkpoint.Signed) bool {
		v, err := chain.Verify(s)
		return err == nil && v.Number.Epoch == r.Record.Epoch && s.Tree == c.Checkpoint.Tree
	}
	for _, dir := range []string{r.Dir, keptDir(r.Dir, c)} {
		if s, err := checkpoint.Parse(archive.ReadCheckpoint(filepath.Join(dir, workdir.SeedDir))); err == nil && isOpening(s) {
			return s, nil
		}
	}
	r.Log.Printf("opening epoch %d at the witnesses and mirrors", r.Record.Epoch)
	cosigned, failure := r.collect(ctx, chain, c.Checkpoint)
	if failure == nil {
		return cosigned, nil
	}
	fetching, cancel := context.WithTimeout(ctx, r.patience())
	defer cancel()
	published, _, err := certificates.Fetch(fetching, chain, r.Record.Epoch, archive.Nodes(r.atNewAddresses(chain)))
	if err == nil && isOpening(published.Checkpoint) {
		return published.Checkpoint, nil
	}
	if _, refused := errors.AsType[*findings.Refusal](failure); refused {
		if refusal := r.refuseIfMovedOn(ctx, chain, c.Checkpoint.Size); refusal != nil {
			return nil, refusal
		}
	}
	return nil, failure
}

// refuseIfMovedOn returns a refusal if so many witnesses have gone past the opening that
// one of them is honest, and that the rest could not cosign it.
func (r *recovery) refuseIfMovedOn(ctx context.Context, chain *trust.Chain, opening uint64) *findings.Refusal {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	witnesses := chain.Current().Config.Witnesses
	heard := cosigners.AskLive(ctx, r.Client, r.atNewAddresses(chain)).Hear(true)
	past := 0
	for _, w := range witnesses.Members {
		if heard.Last[w.Name].Size > opening {
			past++
		}
	}
	if past < witnesses.Credible() || len(witnesses.Members)-past >= witnesses.Quorum {
		return nil
	}
	return &findings.Refusal{
		Cause: findings.EpochOpen,
		Reason: fmt.Sprintf("epoch %d is open already, and %d witnesses have cosigned entries after its opening, so they cannot cosign that again. "+
			"No node that answers serves the certificate, and no seed here has the cosigned opening", r.Record.Epoch, past),
		WayOn: fmt.Sprintf("Put a copy of the certificate at %s, or a copy of the seed at %s, and run again. Replicas need neither if they start from a backup of this epoch, "+
			"which cadastre backup can take from a mirror. If every copy is lost and a certificate is needed, recover again with a new --dir and new keys.",
			r.path(CertificateFile), r.path(workdir.SeedDir)),
	}
}
