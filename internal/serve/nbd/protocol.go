package nbd

// The constants of the NBD protocol, named after its specification (proto.md).
// All integers on the wire are big-endian.

// Negotiation.
const (
	magicInit        = 0x4e42444d41474943 // "NBDMAGIC"
	magicOption      = 0x49484156454f5054 // "IHAVEOPT"
	magicOptionReply = 0x0003e889045565a9

	handshakeFixedNewstyle = 1 << 0
	handshakeNoZeroes      = 1 << 1

	optionExportName      = 1
	optionAbort           = 2
	optionList            = 3
	optionInfo            = 6
	optionGo              = 7
	optionStructuredReply = 8
	optionListMetaContext = 9
	optionSetMetaContext  = 10

	replyAck          = 1
	replyServer       = 2
	replyInfo         = 3
	replyMetaContext  = 4
	replyErrUnsup     = 1<<31 + 1
	replyErrPolicy    = 1<<31 + 2
	replyErrInvalid   = 1<<31 + 3
	replyErrUnknown   = 1<<31 + 6
	replyErrTooBig    = 1<<31 + 9
	infoExport        = 0
	infoBlockSize     = 3
	exportNamePadding = 124
	maxStringLength   = 4096

	exportHasFlags        = 1 << 0
	exportReadOnly        = 1 << 1
	exportSendFlush       = 1 << 2
	exportSendFUA         = 1 << 3
	exportSendTrim        = 1 << 5
	exportSendWriteZeroes = 1 << 6
	exportCanMultiConn    = 1 << 8
	readOnlyExportFlags   = exportHasFlags | exportSendFlush | exportCanMultiConn | exportReadOnly
	exportFlags           = exportHasFlags | exportSendFlush | exportSendFUA | exportSendTrim | exportSendWriteZeroes | exportCanMultiConn

	allocationContext   = "base:allocation"
	allocationContextID = 1
	// bitmapNamespace and a name are the context of a bitmap, whose IDs follow allocationContextID.
	bitmapNamespace = "qemu:dirty-bitmap:"
	maxPayloadSize  = 32 << 20
)

// Transmission.
const (
	magicRequest         = 0x25609513
	magicSimpleReply     = 0x67446698
	magicStructuredReply = 0x668e33ef
	requestHeaderSize    = 28

	commandRead        = 0
	commandWrite       = 1
	commandDisconnect  = 2
	commandFlush       = 3
	commandTrim        = 4
	commandWriteZeroes = 6
	commandBlockStatus = 7

	flagFUA    = 1 << 0
	flagNoHole = 1 << 1
	flagReqOne = 1 << 3

	replyFlagDone        = 1 << 0
	replyTypeNone        = 0
	replyTypeOffsetData  = 1
	replyTypeBlockStatus = 5
	replyTypeError       = 1<<15 + 1

	stateDirty = 1 << 0
	stateHole  = 1 << 0
	stateZero  = 1 << 1

	errorPermission = 1
	errorIO         = 5
	errorInvalid    = 22
	errorNoSpace    = 28
)
