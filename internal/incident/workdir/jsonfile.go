package workdir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"meridian.example/cadastre/internal/durable"
)

// ReadJSON reads a small JSON file of an audit's directory. An absent one leaves value as it is.
func ReadJSON(dir, name string, value any) error {
	path := filepath.Join(dir, name)
	b, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = json.Unmarshal(b, value)
	}
	if err != nil {
		return fmt.Errorf("%s cannot be read: %w", path, err)
	}
	return nil
}

// updating orders the writers within a monitor. The directory's lock keeps other processes out.
var updating sync.Mutex

// UpdateJSON rewrites such a file. One that is damaged is begun again, and kept
// under another name, since a person can still read it.
func UpdateJSON[T any](dir, name string, update func(*T)) error {
	updating.Lock()
	defer updating.Unlock()
	value := new(T)
	err := ReadJSON(dir, name, value)
	if _, unread := errors.AsType[*fs.PathError](err); unread {
		return err
	}
	if err != nil {
		if err := setAside(filepath.Join(dir, name)); err != nil {
			return err
		}
		value = new(T)
	}
	update(value)
	b, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, name), append(b, '\n'), 0o644)
}

// setAside renames a damaged file, and replaces none that was set aside before.
func setAside(path string) error {
	to := path + ".damaged"
	for n := 2; ; n++ {
		if _, err := os.Lstat(to); err != nil {
			return durable.Rename(path, to)
		}
		to = fmt.Sprint(path, ".damaged-", n)
	}
}
