// Package certificate is the proof that a recovery was legitimate.
//
// Anyone with the trust file can check one offline. It shows that the recovered
// history is the one that the witnesses stood behind when they were fenced, that
// the trustees approved the result, and that its witnesses will cosign no
// rival. It lists every verdict, or comes with a file of them. That those verdicts, and the state, follow
// from the log is the one thing that needs the log itself: `cadastre verify
// --log` replays it. docs/spec/certificate.md gives the format and each check.
//
// This package does no I/O and reads no clock.
package certificate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// Format is the value of a certificate's "format" key.
const Format = "cadastre certificate 1"

// VerdictsSuffix makes, from a certificate's file name, that of its unlisted verdicts.
const VerdictsSuffix = ".verdicts"

// A Certificate is unverified until Verify accepts it.
type Certificate struct {
	Format string `json:"format"`
	// Records are those of every epoch after the founding. The last is the recovery.
	Records []*trust.Record `json:"records"`
	// Edge is the hashes of the complete subtrees that make up the head, left to right.
	Edge []checkpoint.Hash `json:"edge"`
	// Prefixes prove that the head extends the fence answers and the head before.
	Prefixes []Prefix `json:"prefixes"`
	// Cosigned is the head itself as a quorum cosigned it, if a copy showed that.
	Cosigned *checkpoint.Signed `json:"cosigned,omitempty"`
	// Checkpoint opens the new epoch: the head, the record, and a seal.
	Checkpoint *checkpoint.Signed `json:"checkpoint"`
	// Unlisted is the number of verdicts if they are too many to list. They are
	// then in a file of their own, and Quarantine is empty.
	Unlisted int `json:"unlisted,omitempty"`
	// Quarantine is every verdict so far, those of earlier recoveries included.
	Quarantine verdict.List `json:"quarantine"`
}

// A Prefix is an earlier tree and its consistency proof to the head.
type Prefix = trust.Prefix

// Marshal returns the certificate's file.
func (c *Certificate) Marshal() ([]byte, error) {
	rest := struct {
		Format  string   `json:"format"`
		Records []string `json:"records"`
		*Certificate
		Quarantine any `json:"quarantine,omitempty"`
	}{Format: c.Format, Records: c.recordTexts(), Certificate: c}
	var b bytes.Buffer
	err := codec.WriteJSONWithLists(&b, rest, codec.ListOf("quarantine", c.Quarantine))
	return b.Bytes(), err
}

// recordTexts returns the records' files. The last has its Branches and its Cosigned note
// as comments, which a reader that does not know them skips.
func (c *Certificate) recordTexts() (texts []string) {
	for i, r := range c.Records {
		if i < len(c.Records)-1 {
			texts = append(texts, string(r.Marshal()))
			continue
		}
		last := *r
		last.Proofs, last.Briefing = nil, nil
		if c.Cosigned != nil {
			last.Cosigned = nil
		}
		texts = append(texts, string(trust.MarshalDraft(&last)))
	}
	return texts
}

// Parse reads a certificate's file. It checks the form only.
func Parse(file []byte) (*Certificate, error) {
	c := new(Certificate)
	if err := codec.VersionedJSON(file, Format, c); err != nil {
		return nil, fmt.Errorf("reading the certificate: %w", err)
	}
	return c, c.checkForm()
}

func (c *Certificate) checkForm() error {
	if slices.Contains(c.Records, nil) {
		return errors.New("malformed certificate: a record is null")
	}
	if c.Unlisted < 0 || c.Unlisted > 0 && len(c.Quarantine) > 0 {
		return errors.New("malformed certificate: it must list all of its verdicts or none")
	}
	if len(c.Records) == 0 || c.Checkpoint == nil {
		return errors.New("malformed certificate: it needs a record and a checkpoint")
	}
	return nil
}
