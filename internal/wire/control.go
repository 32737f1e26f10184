package wire

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"twindisk/internal/admin"
	"twindisk/internal/checksum"
	"twindisk/internal/divergence"
	"twindisk/internal/membership"
	"twindisk/internal/metadata"
	"twindisk/internal/transport"
)

// maxMessageSize holds the block sets of the largest volume.
const maxMessageSize = 2 << 30

// Message is one message of the control connection. Each is also a heartbeat.
type Message struct {
	// SentAt is the sender's clock. The peer returns the latest one in Echo. The secondary's Echo grants a lease.
	SentAt time.Duration `json:"sent_at,omitzero"`
	Echo   time.Duration `json:"echo,omitzero"`
	// DiskStall is the age of the sender's oldest unfinished disk operation.
	DiskStall time.Duration `json:"disk_stall,omitzero"`
	// LacksWitness means that the sender's latest call to the witness failed. Release 0.1.0 never sets it.
	LacksWitness bool `json:"lacks_witness,omitzero"`
	// IsDiskFull accompanies DiskFailed if the sender has lost no acknowledged write.
	IsDiskFull bool `json:"is_disk_full,omitzero"`
	// Settings accompanies Hello, with the configuration values that should be equal on both nodes. Releases before 0.2.1 send none.
	Settings map[string]string `json:"settings,omitzero"`

	Hello      *membership.Hello   `json:"hello,omitzero"`
	Record     *membership.Record  `json:"record,omitzero"`
	Goodbye    Goodbye             `json:"goodbye,omitzero"`
	Reports    []divergence.Report `json:"reports,omitzero"`
	Resolution *Resolution         `json:"resolution,omitzero"`
	Request    *Request            `json:"request,omitzero"`
	Reply      *Reply              `json:"reply,omitzero"`
}

// Goodbye says why a node ends the session.
type Goodbye string

// The reasons for a Goodbye.
const (
	Stopping   Goodbye = "stopping"
	DiskFailed Goodbye = "disk-failed"
)

// Resolution states that a scan which began at Before found the copies equal within Scope.
type Resolution struct {
	admin.Scope
	Before time.Time `json:"before"`
}

// Procedure names what a Request asks for.
type Procedure string

// The primary calls these procedures, except for the last two, which forward an operator's command to it.
const (
	// Prepare makes the secondary ready for the volumes' links, according to the session's plan.
	Prepare           Procedure = "prepare"
	GetDifferences    Procedure = "get-differences"
	ForgetDifferences Procedure = "forget-differences"
	FinishResync      Procedure = "finish-resync"
	ApplyCatalog      Procedure = "apply-catalog"
	// CheckSpace asks whether a thick volume fits. Releases before 0.2.1 answer with an Error.
	CheckSpace      Procedure = "check-space"
	StoreCheckpoint Procedure = "store-checkpoint"
	Switchover      Procedure = "switchover"
	RunVerify       Procedure = "run-verify"
)

// Request is a call, with the arguments that its procedure uses.
type Request struct {
	ID         uint64                `json:"id"`
	Procedure  Procedure             `json:"procedure"`
	Catalog    metadata.Catalog      `json:"catalog,omitzero"`
	Entry      metadata.CatalogEntry `json:"entry,omitzero"`
	VolumeID   uint64                `json:"volume_id,omitzero"`
	Checkpoint uint64                `json:"checkpoint,omitzero"`
	Cursor     metadata.VerifyCursor `json:"cursor,omitzero"`
	Scope      admin.Scope           `json:"scope,omitzero"`
	ImageCheck
}

// Probe is the checksum of a block that both copies must hold.
type Probe struct {
	Block int64        `json:"block"`
	Sum   checksum.Sum `json:"sum"`
}

// ImageCheck is what the source of a resync sends with Prepare or its reply, by volume ID.
type ImageCheck struct {
	Probes map[uint64][]Probe `json:"probes,omitzero"`
	// LastWrites is the source's metadata.VolumeState.LastWrites. Release 0.2.0 ignores it.
	LastWrites map[uint64][]int64 `json:"last_writes,omitzero"`
}

// Reply answers the Request with the same ID.
type Reply struct {
	ID      uint64           `json:"id"`
	Error   string           `json:"error,omitzero"`
	Catalog metadata.Catalog `json:"catalog,omitzero"`
	// Refusal is the negative answer to CheckSpace.
	Refusal string `json:"refusal,omitzero"`
	// KnowsDifferences means that the sender's dirty sets are exact, so the receiver's suspect sets are not needed.
	KnowsDifferences bool             `json:"knows_differences,omitzero"`
	Dirty            []byte           `json:"dirty,omitzero"`
	Suspect          []byte           `json:"suspect,omitzero"`
	Scan             admin.ScanResult `json:"scan,omitzero"`
	ImageCheck
}

// Channel sends and receives length-prefixed messages on a stream.
type Channel struct {
	Stream transport.Stream
	// ReceivedBytes shows that the peer is alive in the middle of a long message.
	ReceivedBytes int64
	input         []byte
}

// Send writes message to the stream.
func (c *Channel) Send(message *Message) {
	content, err := json.Marshal(message)
	if err != nil {
		panic(err) // A Message holds only encodable types.
	}
	c.Stream.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(content))), content...))
}

// Receive returns the next message, or nil if it has not arrived in full. Memory
// grows with the bytes received, not with the length announced.
func (c *Channel) Receive() (*Message, error) {
	for {
		if len(c.input) >= 4 {
			length := int(binary.LittleEndian.Uint32(c.input))
			if length > maxMessageSize {
				return nil, fmt.Errorf("a control message has %d bytes, and the limit is %d", length, maxMessageSize)
			}
			if len(c.input) >= 4+length {
				return c.decode(length)
			}
		}
		c.input = slices.Grow(c.input, 4096)
		count, err := c.Stream.Read(c.input[len(c.input):cap(c.input)])
		if count == 0 {
			return nil, err
		}
		c.input, c.ReceivedBytes = c.input[:len(c.input)+count], c.ReceivedBytes+int64(count)
	}
}

func (c *Channel) decode(length int) (*Message, error) {
	message := &Message{}
	if err := json.Unmarshal(c.input[4:4+length], message); err != nil {
		return nil, fmt.Errorf("decode a control message: %w", err)
	}
	if rest := c.input[4+length:]; length > 1<<16 {
		c.input = slices.Clone(rest) // Releases the large buffer.
	} else {
		c.input = c.input[:copy(c.input, rest)]
	}
	return message, nil
}
