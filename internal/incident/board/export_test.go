package board

var Seal, Unseal, Deflate = seal, unseal, deflate
