package provenlog

import "errors"

// ErrSourceChanged ends an audit that read some entries twice, and got them only once.
var ErrSourceChanged = errors.New("a source changed while the log was replayed: run again")
