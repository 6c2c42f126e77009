package fields

// Marker is the field that a command removes when it must write to a record, and has nothing to write.
const Marker = "sync-marker"
