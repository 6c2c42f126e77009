package ceremony

import (
	"os"
	"strings"
)

// LedgerOf is where a trustee's key lists the records that it has signed. A key and its public file
// share one ledger. A key that is itself in a file named .pub keeps the ledger that it has.
func LedgerOf(keyFile string) string {
	if _, err := os.Stat(keyFile + ".ledger"); err == nil {
		return keyFile + ".ledger"
	}
	return strings.TrimSuffix(keyFile, ".pub") + ".ledger"
}
