package archive

import "meridian.example/cadastre/internal/store/archive/logstore"

// TailDamage lists, in order, the entries that a directory's own checksums show to be damaged or lost.
func (c *Copy) TailDamage() []logstore.Range {
	switch log := c.Log.(type) {
	case *logstore.Copy:
		return log.TailDamage()
	case *attachedCopy:
		return log.head.TailDamage
	}
	return nil
}
