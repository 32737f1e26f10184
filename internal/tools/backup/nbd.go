package backup

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
)

// The constants of the NBD protocol that this client needs.
const (
	nbdOptionMagic, nbdRequestMagic, nbdSimpleReplyMagic = 0x49484156454f5054, 0x25609513, 0x67446698

	nbdOptionGo, nbdOptionStructuredReply, nbdOptionSetMetaContext = 7, 8, 10
	nbdReplyAck, nbdReplyErrorBit                                  = 1, 1 << 31
	nbdRead, nbdWrite, nbdFlush, nbdWriteZeroes, nbdBlockStatus    = 0, 1, 3, 6, 7
	nbdChunkData, nbdChunkBlockStatus, nbdChunkErrorBit            = 1, 5, 1 << 15
	nbdFlagDone, nbdFlagNoHole                                     = 1, 2
	nbdStateHole, nbdStateZero                                     = 1, 2
)

// queueDepth is the number of requests that read from a volume, or write to it, at once.
const queueDepth = 16

// clustersPerRead makes a backup's reads as large as the node executes them, since each takes time of the guests' worker.
const clustersPerRead = block.MaxChunkSize / clusterSize

// request is an NBD command and its result.
type request struct {
	command, flags uint16
	offset, length int64
	// data is the payload of a write, or receives that of a read or of a block status.
	data []byte
	err  error
	done chan struct{}
}

// export is a connection to the local node, whose replies it trusts. It never reconnects. Any goroutine may use it.
type export struct {
	socket net.Conn
	input  *bufio.Reader
	// pending maps the cookie of each unanswered request to that request.
	pending    sync.Map
	lastCookie atomic.Uint64
	// ctx ends with the connection, and close ends both.
	ctx   context.Context
	close context.CancelCauseFunc
}

func openExport(ctx context.Context, socketPath, name string) (*export, error) {
	socket, err := net.Dial("unix", socketPath)
	if err != nil {
		return nil, err
	}
	e := &export{socket: socket, input: bufio.NewReader(socket)}
	e.ctx, e.close = context.WithCancelCause(ctx)
	context.AfterFunc(e.ctx, func() { socket.Close() })
	const fixedNewstyle, greetingSize, allocationContext = 1, 18, "base:allocation"
	_, greetingErr := e.input.Discard(greetingSize)
	_, flagsErr := socket.Write(encode(uint32(fixedNewstyle)))
	encodedName := encode(uint32(len(name)), []byte(name))
	queries := encode(uint32(1), uint32(len(allocationContext)), []byte(allocationContext))
	if err := cmp.Or(greetingErr, flagsErr, e.sendOption(nbdOptionStructuredReply, nil),
		e.sendOption(nbdOptionSetMetaContext, encode(encodedName, queries)),
		e.sendOption(nbdOptionGo, encode(encodedName, uint16(0)))); err != nil {
		e.close(err)
		return nil, fmt.Errorf("open export %s: %w", name, err)
	}
	go func() {
		var err error
		for err == nil {
			err = e.receiveReply()
		}
		e.close(fmt.Errorf("the connection to the node has ended: %w", err))
	}()
	return e, nil
}

func encode(values ...any) (message []byte) {
	for _, value := range values {
		message, _ = binary.Append(message, binary.BigEndian, value) // Each has a fixed size.
	}
	return message
}

// receive returns the next count bytes.
func (e *export) receive(count uint32) ([]byte, error) {
	data := make([]byte, count)
	_, err := io.ReadFull(e.input, data)
	return data, err
}

func (e *export) sendOption(option uint32, data []byte) error {
	_, err := e.socket.Write(encode(uint64(nbdOptionMagic), option, uint32(len(data)), data))
	var reply struct {
		Magic                uint64
		Option, Type, Length uint32
	}
	for err == nil && reply.Type != nbdReplyAck {
		if err = binary.Read(e.input, binary.BigEndian, &reply); err == nil {
			data, err = e.receive(reply.Length)
		}
		if reply.Type&nbdReplyErrorBit != 0 {
			return fmt.Errorf("%s", data)
		}
	}
	return err
}

// start sends r. If that fails, wait reports it.
func (e *export) start(r request) *request {
	cookie := e.lastCookie.Add(1)
	r.done = make(chan struct{})
	e.pending.Store(cookie, &r)
	message := net.Buffers{encode(uint32(nbdRequestMagic), r.flags, r.command, cookie, r.offset, uint32(r.length))}
	if r.command == nbdWrite {
		message = append(message, r.data)
	}
	if _, err := message.WriteTo(e.socket); err != nil {
		e.close(err)
	}
	return &r
}

// startRead reads the clusters from index on into buffer, which gets zeros beyond diskSize.
func (e *export) startRead(index, diskSize int64, buffer []byte) *request {
	length := min(int64(len(buffer)), diskSize-index*clusterSize)
	clear(buffer[length:])
	return e.start(request{command: nbdRead, offset: index * clusterSize, length: length, data: buffer})
}

// wait returns the data of r.
func (e *export) wait(r *request) ([]byte, error) {
	select {
	case <-r.done:
		return r.data, r.err
	case <-e.ctx.Done():
		return nil, context.Cause(e.ctx)
	}
}

// receiveReply reads a simple reply, or one chunk of a structured reply.
func (e *export) receiveReply() (err error) {
	var header struct {
		Magic       uint32
		Flags, Type uint16
		Cookie      uint64
	}
	if err := binary.Read(e.input, binary.BigEndian, &header); err != nil {
		return err
	}
	value, _ := e.pending.Load(header.Cookie)
	r, errorCode := value.(*request), uint32(header.Type)
	if header.Magic == nbdSimpleReplyMagic {
		header.Flags = nbdFlagDone
	} else if errorCode, err = e.receiveChunk(r, header.Type); err != nil {
		return err
	}
	if errorCode != 0 {
		r.err = fmt.Errorf("the request at offset %d has failed: %w", r.offset, syscall.Errno(errorCode))
	}
	if header.Flags&nbdFlagDone != 0 {
		e.pending.Delete(header.Cookie)
		close(r.done)
	}
	return nil
}

func (e *export) receiveChunk(r *request, chunkType uint16) (errorCode uint32, err error) {
	var length uint32
	if err := binary.Read(e.input, binary.BigEndian, &length); err != nil {
		return 0, err
	}
	if chunkType == nbdChunkData {
		var offset int64
		if err = binary.Read(e.input, binary.BigEndian, &offset); err == nil {
			_, err = io.ReadFull(e.input, r.data[offset-r.offset:][:length-8])
		}
		return 0, err
	}
	payload, err := e.receive(length)
	if chunkType == nbdChunkBlockStatus {
		r.data = payload
	} else if chunkType&nbdChunkErrorBit != 0 {
		errorCode = binary.BigEndian.Uint32(payload)
	}
	return errorCode, err
}

// listClusters returns the clusters of the first size bytes that may hold data, and those that hold only zeros. The
// unchanged clusters of a delta export are in neither set.
func (e *export) listClusters(size int64) (data, zeros *rangeset.Set, err error) {
	const maxLength, contextIDSize, descriptorSize = 1 << 31, 4, 8
	data, zeros = new(rangeset.Set), new(rangeset.Set)
	for offset := int64(0); offset < size; {
		query := e.start(request{command: nbdBlockStatus, offset: offset, length: min(size-offset, maxLength)})
		status, err := e.wait(query)
		if err != nil {
			return nil, nil, err
		}
		for descriptor := range slices.Chunk(status[contextIDSize:], descriptorSize) {
			end, state := offset+int64(binary.BigEndian.Uint32(descriptor)), binary.BigEndian.Uint32(descriptor[4:])
			if clusters := rangeset.Between(offset/clusterSize, divideUp(end, clusterSize)); state&nbdStateZero != 0 {
				zeros.Add(clusters)
			} else if state&nbdStateHole == 0 {
				data.Add(clusters)
			}
			offset = end
		}
	}
	zeros.RemoveSet(data)
	return data, zeros, nil
}

// listIndexes yields the elements of clusters in ascending order.
func listIndexes(clusters *rangeset.Set) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for run := range clusters.Runs(rangeset.Range{Count: 1 << 32}) {
			for index := run.First; index < run.End(); index++ {
				if !yield(index) {
					return
				}
			}
		}
	}
}
