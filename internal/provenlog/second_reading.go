package provenlog

import "errors"

// ErrSourceChanged ends an audit that read some entries twice, and got them only once.
var ErrSourceChanged = errors.New("a source changed while the log was replayed: run again")

// MissingOrUnread names the unread sources in the error of a second reading that could not get an entry.
func (c *Copies) MissingOrUnread(err error) error {
	if _, missing := errors.AsType[*MissingEntry](err); missing {
		return c.OrUnread(err)
	}
	return err
}
