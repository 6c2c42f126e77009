package recovery

import (
	"encoding/json"
	"path/filepath"

	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/trust"
)

// decided is the part of the findings that says how a record came by its ruling. An audit under
// the record cannot find it again: a date has become an index, and an irregular change a void one.
type decided struct {
	Irregular  []findings.Change   `json:"irregular"`
	Irregulars findings.Irregulars `json:"irregulars"`
	Dates      []findings.Date     `json:"dates"`
	Revived    []findings.Change   `json:"revived,omitempty"`
	Untried    bool                `json:"revived_untried,omitempty"`
	// Searched says that the draft's audit looked for revived forgeries, as none did up to 0.5.0.
	Searched bool `json:"searched,omitempty"`
	// SearchedLoss says the same of those that its lost entries kept out, up to 0.6.0.
	SearchedLoss bool `json:"searched_loss,omitempty"`
}

func decidedFile(record *trust.Record) string {
	return filepath.Join(draftsDir, record.Digest().String()+".decided")
}

func marshalDecided(f *findings.Findings) []byte {
	file, _ := json.Marshal(decided{f.Irregular, f.Irregulars, f.Dates, f.Revived, f.RevivedUntried, true, true}) // findings always encode
	return file
}

func (r *recovery) readDecided(record *trust.Record) (*decided, error) {
	return durable.Load(r.path(decidedFile(record)), func(file []byte) (*decided, error) {
		d := new(decided)
		return d, json.Unmarshal(file, d)
	})
}

// recallDecided puts in the findings what those of the record's draft said.
func (r *recovery) recallDecided(f *findings.Findings) {
	d, err := r.readDecided(r.Record)
	if err != nil {
		r.Log.Printf("the findings will not say which voided changes were irregular: %v", err)
	} else if d != nil {
		f.Irregular, f.Irregulars, f.Dates = d.Irregular, d.Irregulars, d.Dates
		if len(d.Revived) > 0 { // the draft's ruling agreed to them all
			f.Revived, f.RevivedUntried, f.RevivedUndecided = d.Revived, d.Untried, 0
		}
	}
}
