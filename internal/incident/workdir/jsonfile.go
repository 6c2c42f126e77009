package workdir

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/base/durable"
)

// ReadJSON reads a small JSON file of an audit's directory. An absent one leaves value as it is.
// With ErrOutdated it fills in value too, which the caller must then work out again.
func ReadJSON(dir, name string, value any) error {
	path := filepath.Join(dir, name)
	b, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = decode(name, b, value)
	}
	if err != nil {
		return fmt.Errorf("%s cannot be read: %w", path, err)
	}
	return nil
}

// lasting are the files that say what has happened, and not what follows from the log.
var lasting = []string{AlarmsFile, IrregularFile, TriedRulingFile}

func decode(name string, file []byte, value any) error {
	unwrap := Unwrap
	if slices.Contains(lasting, name) {
		unwrap = UnwrapLasting
	}
	bare, err := eachObject(file, unwrap)
	if bare == nil {
		return err
	}
	return cmp.Or(json.Unmarshal(bare, value), err)
}

// eachObject converts an encoded object, or each one in a list. A person may delete one of those, so each has its own envelope.
func eachObject(file []byte, convert func([]byte) ([]byte, error)) ([]byte, error) {
	if !bytes.HasPrefix(bytes.TrimSpace(file), []byte("[")) {
		return convert(file)
	}
	var list []json.RawMessage
	err := json.Unmarshal(file, &list)
	for i := 0; err == nil && i < len(list); i++ {
		list[i], err = convert(list[i])
	}
	if err != nil {
		return nil, err
	}
	file, err = json.Marshal(list)
	return append(file, '\n'), err
}

// WriteJSON writes such a file. value must encode as an object, or a list of them.
func WriteJSON(dir, name string, value any, perm fs.FileMode) error {
	file, err := json.Marshal(value)
	if err == nil {
		file, err = eachObject(file, func(object []byte) ([]byte, error) {
			if !bytes.HasPrefix(object, []byte("{")) {
				return nil, fmt.Errorf("%s cannot hold %.40s, which is no object", name, object)
			}
			return Wrap(object), nil
		})
	}
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, name), file, perm)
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
	if err != nil && !errors.Is(err, ErrOutdated) {
		if err := setAside(filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	if err != nil {
		value = new(T)
	}
	update(value)
	return WriteJSON(dir, name, value, 0o644)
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
