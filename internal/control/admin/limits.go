package admin

import (
	"cmp"
	"time"
)

// The bounds of Limits. Below the minimums, one large request would outlast a guest's I/O timeout.
const (
	MinIOPS      = 10
	MinBandwidth = 1 << 20
	DefaultBurst = time.Second
	// MinBurst covers a late timer, whose delay would otherwise lower the rate.
	MinBurst = 100 * time.Millisecond
	MaxBurst = time.Hour
)

// Limits bounds the requests of all clients of one volume. The zero value bounds nothing.
type Limits struct {
	// IOPS is in requests per second, and Bandwidth in bytes per second. 0 means unlimited.
	IOPS      int64 `json:"iops"`
	Bandwidth int64 `json:"bandwidth"`
	// BurstSeconds is the time for which a volume can save up unused capacity. It is 0 only without a limit.
	BurstSeconds float64 `json:"burst_seconds"`
}

// IsUnlimited reports that neither rate is bounded.
func (l Limits) IsUnlimited() bool { return l.IOPS == 0 && l.Bandwidth == 0 }

// LimitChange sets the Limits of the volume with Name. A nil field keeps its value.
type LimitChange struct {
	Name         string   `json:"name"`
	IOPS         *int64   `json:"iops,omitempty"`
	Bandwidth    *int64   `json:"bandwidth,omitempty"`
	BurstSeconds *float64 `json:"burst_seconds,omitempty"`
}

// Apply returns the limits that replace current, or an error that names the invalid value.
func (c LimitChange) Apply(current Limits) (Limits, error) {
	current.BurstSeconds = cmp.Or(current.BurstSeconds, DefaultBurst.Seconds())
	next := Limits{
		IOPS: *cmp.Or(c.IOPS, &current.IOPS), Bandwidth: *cmp.Or(c.Bandwidth, &current.Bandwidth), BurstSeconds: *cmp.Or(c.BurstSeconds, &current.BurstSeconds),
	}
	switch {
	case next.IOPS != 0 && next.IOPS < MinIOPS:
		return next, Errorf(InvalidRequest, "iops must be 0 (unlimited) or at least %d, got %d", MinIOPS, next.IOPS)
	case next.Bandwidth != 0 && next.Bandwidth < MinBandwidth:
		return next, Errorf(InvalidRequest, "bandwidth must be 0 (unlimited) or at least 1 MiB per second, got %d bytes", next.Bandwidth)
	case next.BurstSeconds < MinBurst.Seconds() || next.BurstSeconds > MaxBurst.Seconds():
		return next, Errorf(InvalidRequest, "burst must be from %v to %v, got %g seconds", MinBurst, MaxBurst, next.BurstSeconds)
	case next.IsUnlimited() && c.BurstSeconds != nil:
		return next, Errorf(InvalidRequest, "burst requires an iops or bandwidth limit on volume %s", c.Name)
	case next.IsUnlimited():
		return Limits{}, nil
	}
	return next, nil
}
