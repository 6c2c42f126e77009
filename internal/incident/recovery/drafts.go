package recovery

import (
	"encoding/json"
	"path/filepath"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/trust"
)

// drafts keeps what each record was drafted from.
type drafts struct {
	dir directory
	log *progress.Log
}

// draftsDir holds the ruling of every record ever drafted here, under the
// record's digest. Copies of an old draft may come back signed at any time.
const draftsDir = "drafts"

func draftFile(record *trust.Record) string {
	return filepath.Join(draftsDir, record.Digest().String()+".ruling")
}

// noteDraft saves the ruling that a record was drafted from, and that both are the latest.
func (ds drafts) noteDraft(record *trust.Record, ruling ruling.Draft) error {
	file, err := json.Marshal(ruling)
	if err != nil {
		return err
	}
	file = workdir.Wrap(file)
	if err := durable.MkdirAll(ds.dir.path(draftsDir), 0o755); err != nil {
		return err
	}
	if err := ds.dir.write(draftFile(record), file); err != nil {
		return err
	}
	if err := ds.dir.write(rulingFile, file); err != nil {
		return err
	}
	last, _ := ds.dir.readIntent() // If that is damaged, the flag must be given again.
	return ds.dir.writeIntent(intent{ruling, last.ByFlag && last.Ruling.Irregular == ruling.Irregular, record.Digest()})
}

// rulingOf returns the ruling that a record was drafted from. For a record that was drafted
// elsewhere, or if both copies are damaged, that is the ruling as the record itself has it.
func (ds drafts) rulingOf(record *trust.Record) ruling.Draft {
	copies := []string{draftFile(record)}
	own, _ := durable.Load(ds.dir.path(RecordFile), trust.ParseRecord) // readDraft reports its damage
	if own != nil && own.Digest() == record.Digest() {
		copies = append(copies, rulingFile)
	}
	for _, name := range copies {
		if !ds.dir.has(name) {
			continue
		}
		ruling, err := durable.Load(ds.dir.path(name), parseKeptRuling)
		if err == nil {
			return ruling
		}
		ds.log.Printf("passing over %s, which is damaged or cannot be read", ds.dir.path(name))
	}
	ruling := ruling.DraftOf(record.Ruling)
	ruling.GiveUp = findings.GiveUp{Entries: provenlog.SpansOf(provenlog.Lost(record))}
	ruling.AdoptQuarantine = record.Adopted
	return ruling
}

func parseKeptRuling(file []byte) (ruling.Draft, error) {
	file, err := workdir.UnwrapLasting(file)
	if err != nil {
		return ruling.Draft{}, err
	}
	return ruling.ParseAccepted(file)
}

// decided is the part of the findings that says how a record came by its ruling. An audit under
// the record cannot find it again: a date has become an index, and an irregular change a void one.
type decided struct {
	Irregular  []findings.Change   `json:"irregular"`
	Irregulars findings.Irregulars `json:"irregulars"`
	Dates      []findings.Date     `json:"dates"`
	Revived    []findings.Change   `json:"revived,omitempty"`
	Untried    bool                `json:"revived_untried,omitempty"`
	// isOutdated says that another release drafted the record.
	isOutdated bool
}

func decidedFile(record *trust.Record) string {
	return filepath.Join(draftsDir, record.Digest().String()+".decided")
}

func marshalDecided(f *findings.Findings) []byte {
	file, _ := json.Marshal(decided{f.Irregular, f.Irregulars, f.Dates, f.Revived, f.RevivedUntried, false}) // findings always encode
	return workdir.Wrap(file)
}

func (ds drafts) readDecided(record *trust.Record) (*decided, error) {
	return durable.Load(ds.dir.path(decidedFile(record)), func(file []byte) (*decided, error) {
		file, err := workdir.Unwrap(file)
		if file == nil {
			return nil, err
		}
		d := &decided{isOutdated: err != nil}
		return d, json.Unmarshal(file, d)
	})
}

// recallDecided puts in the findings what those of the record's draft said.
func (ds drafts) recallDecided(record *trust.Record, f *findings.Findings) {
	d, err := ds.readDecided(record)
	if err != nil {
		ds.log.Printf("the findings will not say which voided changes were irregular: %v", err)
	} else if d != nil {
		f.Irregular, f.Irregulars, f.Dates = d.Irregular, d.Irregulars, d.Dates
		if len(d.Revived) > 0 { // the draft's ruling agreed to them all
			f.Revived, f.RevivedUntried, f.RevivedUndecided = d.Revived, d.Untried, 0
		}
	}
}

// install writes a record, and the files that lead up to it, where they differ.
func (ds drafts) install(chain *trust.Chain, record *trust.Record) error {
	closed := chain.UpTo(record.Epoch - 1)
	if err := closed.Current().CheckNext(record); err != nil {
		return err
	}
	if err := ds.noteDraft(record, ds.rulingOf(record)); err != nil {
		return err
	}
	for _, f := range []struct {
		name string
		data []byte
	}{{TrustFile, closed.Marshal()}, {FenceFile, record.Fence.Marshal()}, {RecordFile, trust.MarshalDraft(record)}} {
		if err := ds.dir.writeChanged(f.name, f.data); err != nil {
			return err
		}
	}
	return nil
}
