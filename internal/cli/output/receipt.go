package output

import (
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/receipt"
)

// SaveReceipt does nothing if path is empty, as when --receipt is left out.
func SaveReceipt(r *receipt.Receipt, path string) error {
	if path == "" {
		return nil
	}
	return outfile.Write(path, r.Marshal(), 0o644)
}
