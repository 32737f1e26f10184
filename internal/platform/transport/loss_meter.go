package transport

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/platform/socket"
)

const (
	// A period is lossy with at least minLostCount lost segments that are minLostShare of those sent.
	lossPeriod                 = 10 * time.Second
	minLostCount, minLostShare = 20, 0.0005
	// minLossyPeriodCount consecutive ones cause a warning.
	minLossyPeriodCount = 3
	lossSampleInterval  = lossPeriod / 2
)

// segmentCounts may wrap, as the kernel's counters do.
type segmentCounts struct{ sent, lost uint32 }

// lossMeter sums the TCP statistics of a node's connections. It is safe for concurrent use.
type lossMeter struct {
	mutex            sync.Mutex
	periodStart      time.Duration
	current, latest  segmentCounts
	lossyPeriodCount int
}

// watchConnection samples conn, which belongs to loop, until it is closed. previous holds the counts so far.
func (m *lossMeter) watchConnection(loop *eventloop.Loop, conn *socket.Conn, previous segmentCounts) {
	loop.After(lossSampleInterval, func() {
		if info, err := conn.GetTCPInfo(); err == nil {
			total := countSegments(info)
			m.addSample(loop.Now(), segmentCounts{total.sent - previous.sent, total.lost - previous.lost})
			m.watchConnection(loop, conn, total)
		}
	})
}

// countSegments does not count a retransmission that the peer has reported as a duplicate.
func countSegments(info *unix.TCPInfo) segmentCounts {
	return segmentCounts{sent: info.Data_segs_out, lost: info.Total_retrans - info.Dsack_dups}
}

func (m *lossMeter) addSample(now time.Duration, added segmentCounts) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now-m.periodStart >= lossPeriod {
		m.periodStart, m.latest, m.current = now, m.current, segmentCounts{}
		m.lossyPeriodCount++
		// Duplicates of the previous period can make lost negative.
		if int32(m.latest.lost) < minLostCount || float64(m.latest.lost) < minLostShare*float64(m.latest.sent) {
			m.lossyPeriodCount = 0
		}
	}
	m.current = segmentCounts{m.current.sent + added.sent, m.current.lost + added.lost}
}

// ListWarnings names a link that keeps losing packets.
func (n *TCPNetwork) ListWarnings() []string {
	m := &n.loss
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lossyPeriodCount < minLossyPeriodCount {
		return nil
	}
	return []string{fmt.Sprintf("the link to the peer loses %.2g%% of this node's packets, which delays writes: "+
		"check its cables, ports and load", 100*float64(m.latest.lost)/float64(m.latest.sent))}
}
