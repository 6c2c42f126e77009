package board

var Seal, Unseal = seal, unseal
