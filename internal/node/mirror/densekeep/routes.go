package densekeep

import (
	"cmp"
	"io"
	"net/http"
	"strconv"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/store/densewire"
)

// Routes returns the calls under densewire.Path. None of them codes anything, or has anything coded.
func (k *Keeper) Routes() (t witness.Table) {
	t.Add("GET "+densewire.ListsPath+"{name}", witness.Slight, http.HandlerFunc(k.serveList))
	t.Add("GET "+densewire.FilesPath+"{name}", witness.Slight, http.HandlerFunc(k.serveFile))
	return t
}

const notHeld = "the dense cache does not have that: fetch the stored form"

func beginReply(w http.ResponseWriter, length int64) {
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.FormatInt(length, 10))
}

func (k *Keeper) serveList(w http.ResponseWriter, r *http.Request) {
	list := k.served.Load().lists[r.PathValue("name")]
	if list == nil {
		http.Error(w, notHeld, http.StatusNotFound)
		return
	}
	beginReply(w, int64(len(list)))
	_, _ = w.Write(list) // The client has gone.
}

func (k *Keeper) serveFile(w http.ResponseWriter, r *http.Request) {
	f, isServed := k.served.Load().files[r.PathValue("name")]
	if !isServed {
		http.Error(w, notHeld, http.StatusNotFound)
		return
	}
	from, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get(densewire.FromParameter), "0"), 10, 32)
	if err != nil || from > uint64(f.Length) {
		http.Error(w, "give "+densewire.FromParameter+" as an offset within the file", http.StatusBadRequest)
		return
	}
	file, info, err := durable.OpenRegular(k.dir.path(f.Name()))
	if err == nil {
		defer file.Close()
		_, err = file.Seek(int64(from), io.SeekStart)
	}
	if err != nil || info.Size() != int64(f.Length) {
		http.Error(w, notHeld, http.StatusNotFound)
		return
	}
	beginReply(w, info.Size()-int64(from))
	_, _ = io.Copy(w, file) // The client has gone.
}
