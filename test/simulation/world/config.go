package world

import (
	"io"
	"time"
)

// Delay is a distribution of durations: uniform from Min to Max or, with
// probability SpikeRate, uniform from Min to SpikeMax.
type Delay struct {
	Min, Max  time.Duration
	SpikeRate float64
	SpikeMax  time.Duration
}

// Config holds the parameters that are constant during a run. Start from DefaultConfig.
type Config struct {
	// SchedulingDelay precedes a batch of posted callbacks. Its Min must be
	// positive, so that a callback that posts itself lets time advance.
	SchedulingDelay Delay
	// OffloadDelay precedes an offloaded function, and again its completion.
	OffloadDelay Delay
	// MaxDriftPPM bounds the rate error of a host's clock, which is drawn at each boot.
	MaxDriftPPM int64

	// DiskDelay precedes the effect of a disk operation, and again its completion.
	DiskDelay Delay
	// TornWriteRate is the probability that a power loss leaves an unsynced block
	// as a mix of the 512-byte sectors of its versions.
	TornWriteRate float64

	// NetworkDelay is the one-way latency.
	NetworkDelay Delay
	// RetransmitDelay precedes the next attempt to send or connect after a loss.
	RetransmitDelay Delay
	DialTimeout     time.Duration
	// FragmentRate is the probability that only a prefix of the sent bytes arrives at once.
	FragmentRate float64
	// StreamBufferSize is the number of unread bytes at which a stream is congested.
	StreamBufferSize int

	// WitnessDelay is the duration of a successful witness call, and WitnessTimeout
	// bounds that of a failed one.
	WitnessDelay   Delay
	WitnessTimeout time.Duration
	// LateCommitDelay precedes the effect of a witness write that commits late.
	LateCommitDelay Delay

	// Trace, if not nil, receives a line for each fault and each I/O operation.
	Trace io.Writer
}

// DefaultConfig returns the parameters of a healthy LAN, with delays far below the
// product's default timeouts.
func DefaultConfig() Config {
	const microsecond, millisecond = time.Microsecond, time.Millisecond
	return Config{
		SchedulingDelay:  Delay{Min: microsecond, Max: 50 * microsecond, SpikeRate: 0.01, SpikeMax: 2 * millisecond},
		OffloadDelay:     Delay{Min: microsecond, Max: 500 * microsecond, SpikeRate: 0.02, SpikeMax: 20 * millisecond},
		MaxDriftPPM:      1000,
		DiskDelay:        Delay{Min: 10 * microsecond, Max: 500 * microsecond, SpikeRate: 0.02, SpikeMax: 10 * millisecond},
		TornWriteRate:    0.1,
		NetworkDelay:     Delay{Min: 20 * microsecond, Max: 300 * microsecond, SpikeRate: 0.01, SpikeMax: 10 * millisecond},
		RetransmitDelay:  Delay{Min: millisecond, Max: 400 * millisecond},
		DialTimeout:      time.Second,
		FragmentRate:     0.1,
		StreamBufferSize: 256 << 10,
		WitnessDelay:     Delay{Min: 200 * microsecond, Max: 5 * millisecond, SpikeRate: 0.02, SpikeMax: 100 * millisecond},
		WitnessTimeout:   time.Second,
		LateCommitDelay:  Delay{Min: millisecond, Max: 2 * time.Second, SpikeRate: 0.3, SpikeMax: 15 * time.Second},
	}
}
