//go:build !unix && !windows && !js

package durable

import (
	"errors"
	"fmt"
	"os"
)

func lockOpen(*os.File, locking) (unlock func(), err error) {
	return nil, fmt.Errorf("%w on this system: use the registry's page", errors.ErrUnsupported)
}
