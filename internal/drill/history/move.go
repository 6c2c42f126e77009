package history

type moveKind uint8

const (
	moveEdit moveKind = iota
	moveCreate
	moveDelete
	moveSpoiled // an edit with a bad signature
	movePlot
	moveEnrol
	moveBind
	moveAllocate
	moveTransfer
	moveAddContact
	moveRemoveContact
	moveSetRole
	moveSetDetails
	moveSetFields
	moveKinds
)

// A move is a change before it is written out.
type move struct {
	kind    moveKind
	flag    bool // grant the role; keep the assignments
	fields  fieldSet
	at      moment
	subject int32  // a slot, a block or a step of the plot; how many holders are bound
	holder  int32  // who acts; the seller
	buyer   int32  // who receives a block
	key     uint32 // who signs a record change; the contact concerned
}
