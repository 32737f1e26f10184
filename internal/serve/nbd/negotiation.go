package nbd

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"twindisk/internal/base/block"
)

// maxOptionSize bounds the option data that is buffered. Longer data, up to
// maxPayloadSize, is discarded and refused.
const maxOptionSize = 4 * maxStringLength

// session is the result of a negotiation.
type session struct {
	name   string
	export Export
	// structured and hasAllocationContext enable structured replies and block status.
	structured, hasAllocationContext bool
	// bitmapNames has the selected keys of Export.Bitmaps.
	bitmapNames []string
}

// clientExports is Exports, as one client sees it.
type clientExports struct {
	listNames func() []string
	lookUp    func(request OpenRequest) (bitmapNames []string, err error)
	open      func(request OpenRequest) (Export, error)
}

// negotiation is the server side of the fixed newstyle handshake. It never reads
// ahead, so requests that follow the last option stay in the socket.
type negotiation struct {
	session
	conn     io.ReadWriter
	exports  clientExports
	noZeroes bool
	// contextExportName is the export for which the client has requested the allocation context, or nil. The
	// request may have been refused, in which case session.hasAllocationContext is false.
	contextExportName *string
	// bitmapExportName is the export of session.bitmapNames.
	bitmapExportName string
	// selected is true once session.export is open.
	selected bool

	option uint32
	output []byte
}

// negotiate returns a session whose export the caller must release. It returns io.EOF
// if the client leaves without choosing an export.
func negotiate(conn io.ReadWriter, exports clientExports) (session, error) {
	n := negotiation{conn: conn, exports: exports}
	err := n.greet()
	for err == nil && !n.selected {
		err = n.receiveOption()
		if flushErr := n.flush(); err == nil {
			err = flushErr
		}
	}
	if err != nil && n.selected {
		n.export.Release(false)
	}
	return n.session, err
}

// encode returns the concatenated big-endian encodings of fixed-size values and strings.
func encode(values ...any) []byte {
	var data []byte
	for _, value := range values {
		if text, ok := value.(string); ok {
			value = []byte(text)
		}
		var err error
		if data, err = binary.Append(data, binary.BigEndian, value); err != nil {
			panic(err) // The type of value has no fixed size.
		}
	}
	return data
}

func (n *negotiation) flush() error {
	if len(n.output) == 0 {
		return nil
	}
	_, err := n.conn.Write(n.output)
	n.output = nil
	return err
}

func (n *negotiation) reply(replyType uint32, values ...any) {
	data := encode(values...)
	n.output = append(n.output, encode(uint64(magicOptionReply), n.option, replyType, uint32(len(data)), data)...)
}

func (n *negotiation) refuse(replyType uint32, message string) {
	n.reply(replyType, strings.ToValidUTF8(message[:min(len(message), maxStringLength)], ""))
}

func (n *negotiation) refuseExport(cause error) {
	if errors.As(cause, new(UnknownExportError)) {
		n.refuse(replyErrUnknown, cause.Error())
	} else {
		n.refuse(replyErrPolicy, cause.Error())
	}
}

func (n *negotiation) greet() error {
	const offered = handshakeFixedNewstyle | handshakeNoZeroes
	n.output = encode(uint64(magicInit), uint64(magicOption), uint16(offered))
	if err := n.flush(); err != nil {
		return err
	}
	var flags uint32
	if err := binary.Read(n.conn, binary.BigEndian, &flags); err != nil {
		return err
	}
	if flags&^offered != 0 {
		return fmt.Errorf("unknown client flags %#x", flags)
	}
	n.noZeroes = flags&handshakeNoZeroes != 0
	return nil
}

func (n *negotiation) receiveOption() error {
	var header struct {
		Magic          uint64
		Option, Length uint32
	}
	if err := binary.Read(n.conn, binary.BigEndian, &header); err != nil {
		return err
	}
	if header.Magic != magicOption {
		return fmt.Errorf("invalid option magic %#x", header.Magic)
	}
	n.option = header.Option
	if header.Length > maxOptionSize {
		tooBig := fmt.Errorf("option %d has %d bytes, and the limit is %d", n.option, header.Length, maxOptionSize)
		if header.Length > maxPayloadSize || n.option == optionExportName {
			return tooBig
		}
		_, err := io.CopyN(io.Discard, n.conn, int64(header.Length))
		n.refuse(replyErrTooBig, tooBig.Error())
		return err
	}
	data := make([]byte, header.Length)
	if _, err := io.ReadFull(n.conn, data); err != nil {
		return err
	}
	return n.handleOption(data)
}

func (n *negotiation) handleOption(data []byte) error {
	if len(data) > 0 && (n.option == optionList || n.option == optionStructuredReply) {
		n.refuse(replyErrInvalid, fmt.Sprintf("option %d takes no data", n.option))
		return nil
	}
	switch n.option {
	case optionExportName:
		return n.handleExportName(string(data))
	case optionAbort:
		n.reply(replyAck)
		return io.EOF
	case optionList:
		for _, name := range n.exports.listNames() {
			n.reply(replyServer, uint32(len(name)), name)
		}
		n.reply(replyAck)
	case optionInfo, optionGo:
		n.handleInfo(data)
	case optionStructuredReply:
		n.structured = true
		n.reply(replyAck)
	case optionListMetaContext, optionSetMetaContext:
		n.handleMetaContext(data)
	default:
		n.refuse(replyErrUnsup, fmt.Sprintf("option %d is not supported", n.option))
	}
	return nil
}

func (e Export) getFlags() uint16 {
	if !e.IsWritable() && !e.OmitsReadOnlyFlag {
		return readOnlyExportFlags
	}
	return exportFlags
}

func (n *negotiation) describeRequest(name string, isQuery bool) OpenRequest {
	hasRequested := n.contextExportName != nil && name == *n.contextExportName
	return OpenRequest{Name: name, IsQuery: isQuery, HasAllocationContext: hasRequested}
}

func (n *negotiation) selectExport(name string, export Export) {
	n.name, n.export, n.selected = name, export, true
	n.hasAllocationContext = n.hasAllocationContext && n.describeRequest(name, false).HasAllocationContext
	isMissing := func(name string) bool { return export.Bitmaps[name] == nil } // The snapshot may have been replaced.
	if name != n.bitmapExportName || slices.ContainsFunc(n.bitmapNames, isMissing) {
		n.bitmapNames = nil
	}
}

// handleExportName serves the one option that has no error reply.
func (n *negotiation) handleExportName(name string) error {
	export, err := n.exports.open(n.describeRequest(name, false))
	if err != nil {
		return fmt.Errorf("open export %q: %w", name, err)
	}
	n.selectExport(name, export)
	n.output = encode(export.Size, export.getFlags())
	if !n.noZeroes {
		n.output = append(n.output, make([]byte, exportNamePadding)...)
	}
	return nil
}

func readString(input *cryptobyte.String) (string, bool) {
	var length uint32
	var text []byte
	ok := input.ReadUint32(&length) && length <= maxStringLength && input.ReadBytes(&text, int(length))
	return string(text), ok
}

func (n *negotiation) handleInfo(input cryptobyte.String) {
	name, ok := readString(&input)
	var requestCount uint16
	if !ok || !input.ReadUint16(&requestCount) || len(input) != 2*int(requestCount) {
		n.refuse(replyErrInvalid, "the export name or the information requests have an invalid length")
		return
	}
	export, err := n.exports.open(n.describeRequest(name, n.option == optionInfo))
	if err != nil {
		n.refuseExport(err)
		return
	}
	n.reply(replyInfo, uint16(infoExport), export.Size, export.getFlags())
	// These sizes are the protocol's defaults, so they bind no client that did not ask.
	n.reply(replyInfo, uint16(infoBlockSize), uint32(1), uint32(block.Size), uint32(maxPayloadSize))
	n.reply(replyAck)
	if n.option == optionGo {
		n.selectExport(name, export)
	}
}

func (n *negotiation) handleMetaContext(input cryptobyte.String) {
	listing := n.option == optionListMetaContext
	if !listing {
		// A failed selection also replaces the last one.
		n.hasAllocationContext, n.contextExportName, n.bitmapNames = false, nil, nil
		if !n.structured {
			n.refuse(replyErrInvalid, "metadata contexts require structured replies")
			return
		}
	}
	name, ok := readString(&input)
	var queryCount uint32
	ok = ok && input.ReadUint32(&queryCount)
	var queries []string
	for ; ok && queryCount > 0; queryCount-- {
		var query string
		query, ok = readString(&input)
		queries = append(queries, query)
	}
	if !ok || !input.Empty() {
		n.refuse(replyErrInvalid, "the export name or a query has an invalid length")
		return
	}
	isMatch := func(context string) bool {
		isNamespace := func(query string) bool {
			return strings.HasSuffix(query, ":") && strings.HasPrefix(context, query)
		}
		return slices.Contains(queries, context) ||
			listing && (len(queries) == 0 || slices.ContainsFunc(queries, isNamespace))
	}
	if isMatch(allocationContext) && !listing {
		n.contextExportName = &name
	}
	bitmapNames, err := n.exports.lookUp(n.describeRequest(name, true))
	if err != nil {
		n.refuseExport(err)
		return
	}
	replyWithContext := func(id int, context string) {
		if listing {
			id = 0
		}
		n.reply(replyMetaContext, uint32(id), context)
	}
	if isMatch(allocationContext) {
		replyWithContext(allocationContextID, allocationContext)
	}
	bitmapNames = slices.DeleteFunc(bitmapNames, func(name string) bool { return !isMatch(bitmapNamespace + name) })
	for index, name := range bitmapNames {
		replyWithContext(allocationContextID+1+index, bitmapNamespace+name)
	}
	if !listing {
		n.hasAllocationContext, n.bitmapNames, n.bitmapExportName = isMatch(allocationContext), bitmapNames, name
	}
	n.reply(replyAck)
}
