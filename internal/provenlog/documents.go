package provenlog

import (
	"slices"

	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/archive/segment"
)

// Holds reports which of segment n's documents s has, given the position of each.
func (s *Source) Holds(n uint64, at map[document.Key]int) ([]bool, error) {
	here := make([]bool, len(at))
	return here, s.try(func() error {
		return s.ScanDocuments(n*segment.Size, (n+1)*segment.Size, func(k document.Key, _ []byte) {
			if i, ok := at[k]; ok {
				here[i] = true
			}
		})
	})
}

// Fetch returns a document from any copy that holds it whole, other than those
// named in skip, or nil.
func (c *Copies) Fetch(k document.Key, skip []string) []byte {
	for _, src := range c.Opened {
		if slices.Contains(skip, src.Name()) {
			continue
		}
		var data []byte
		err := src.try(func() (err error) {
			data, err = src.Document(k)
			return err
		})
		if err == nil {
			return data
		}
	}
	return nil
}
