package client

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
)

const (
	nbdGreetingMagic    = 0x4e42444d41474943
	nbdOptionMagic      = 0x49484156454f5054
	nbdOptionReplyMagic = 0x3e889045565a9

	nbdFixedNewstyle = 1
	nbdOptionGo      = 7
	nbdReplyAck      = 1
	nbdReplyInfo     = 3
	nbdReplyErrorBit = 1 << 31
	nbdInfoExport    = 0

	nbdSupportsFlush       = 1 << 2
	nbdSupportsFUA         = 1 << 3
	nbdSupportsTrim        = 1 << 5
	nbdSupportsWriteZeroes = 1 << 6

	nbdMaxPayload     = 32 << 20
	nbdMaxOptionReply = 64 << 10
)

// negotiateNBD selects export with the fixed newstyle handshake. Replies stay simple.
func negotiateNBD(socket io.ReadWriter, export string) (Info, error) {
	var greeting struct {
		Magic, OptionMagic uint64
		Flags              uint16
	}
	if err := binary.Read(socket, binary.BigEndian, &greeting); err != nil {
		return Info{}, err
	}
	if greeting.Magic != nbdGreetingMagic || greeting.OptionMagic != nbdOptionMagic || greeting.Flags&nbdFixedNewstyle == 0 {
		return Info{}, newProtocolError("greeting %x is not fixed newstyle NBD", greeting)
	}
	message := binary.BigEndian.AppendUint32(nil, nbdFixedNewstyle)
	message = binary.BigEndian.AppendUint64(message, nbdOptionMagic)
	message = binary.BigEndian.AppendUint32(message, nbdOptionGo)
	message = binary.BigEndian.AppendUint32(message, uint32(4+len(export)+2))
	message = binary.BigEndian.AppendUint32(message, uint32(len(export)))
	message = binary.BigEndian.AppendUint16(append(message, export...), 0)
	if _, err := socket.Write(message); err != nil {
		return Info{}, err
	}

	var info Info
	for {
		kind, payload, err := readNBDOptionReply(socket)
		switch {
		case err != nil:
			return Info{}, err
		case kind&nbdReplyErrorBit != 0:
			return Info{}, fmt.Errorf("export %q is refused with code %d: %q", export, kind&^nbdReplyErrorBit, payload)
		case kind == nbdReplyInfo && len(payload) == 12 && binary.BigEndian.Uint16(payload) == nbdInfoExport:
			info = decodeNBDExport(binary.BigEndian.Uint64(payload[2:]), binary.BigEndian.Uint16(payload[10:]))
		case kind == nbdReplyAck && info.Alignment == 0:
			return Info{}, newProtocolError("NBD_OPT_GO succeeded without NBD_INFO_EXPORT")
		case kind == nbdReplyAck:
			return info, nil
		}
	}
}

func readNBDOptionReply(socket io.Reader) (kind uint32, payload []byte, err error) {
	var header struct {
		Magic                uint64
		Option, Kind, Length uint32
	}
	if err := binary.Read(socket, binary.BigEndian, &header); err != nil {
		return 0, nil, err
	}
	if header.Magic != nbdOptionReplyMagic || header.Option != nbdOptionGo || header.Length > nbdMaxOptionReply {
		return 0, nil, newProtocolError("malformed option reply %x", header)
	}
	payload = make([]byte, header.Length)
	_, err = io.ReadFull(socket, payload)
	return header.Kind, payload, err
}

func decodeNBDExport(size uint64, flags uint16) Info {
	info := Info{
		Size: int64(size), Alignment: 1, MaxDataLength: nbdMaxPayload,
		Flush: flags&nbdSupportsFlush != 0, FUA: flags&nbdSupportsFUA != 0,
	}
	if flags&nbdSupportsTrim != 0 {
		info.MaxDiscardLength = math.MaxUint32
	}
	if flags&nbdSupportsWriteZeroes != 0 {
		info.MaxWriteZeroesLength = math.MaxUint32
	}
	return info
}
