package witness

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
)

// StatusInterval is how often a node should call Client.PublishStatus.
const StatusInterval = membership.ReportInterval

// maxTextBytes bounds a summary's problems, and separately its warnings. Each read of a pair's record includes both summaries.
const maxTextBytes = 4 << 10

// Summary is the part of a node's status that it publishes at the witness.
type Summary struct {
	// Time is the time of publication, on the node's clock.
	Time                  time.Time   `json:"time"`
	Role                  admin.Role  `json:"role"`
	State                 admin.State `json:"state"`
	Term                  uint64      `json:"term"`
	Serving               bool        `json:"serving"`
	CanFailOver           bool        `json:"can_fail_over"`
	VolumeCount           int         `json:"volume_count"`
	DirtyBytes            int64       `json:"dirty_bytes,omitzero"`
	UnrepairedDivergences int         `json:"unrepaired_divergence_count,omitzero"`
	// ListenAddress and PeerAddress are the node's settings.
	ListenAddress string `json:"listen_address,omitzero"`
	PeerAddress   string `json:"peer_address,omitzero"`
	// ControlAddress is empty if the node has no control API over TLS.
	ControlAddress string `json:"control_address,omitzero"`
	// VerifyOverdue reports that some block has not been compared for a whole verify period.
	VerifyOverdue bool `json:"verify_overdue,omitzero"`
	HasVMProblem  bool `json:"has_vm_problem,omitzero"`
	// IsChecking reports an unchecked image or a deferred comparison, so the pair should keep both nodes.
	IsChecking bool `json:"is_checking,omitzero"`
	// Problems and Warnings are those of the status. Problem is the first one, and all that a node of 0.4.0 publishes.
	Problem  string   `json:"problem,omitzero"`
	Problems []string `json:"problems,omitzero"`
	Warnings []string `json:"warnings,omitzero"`
	// CertificateWarning describes the certificate that expires first, if that is soon.
	CertificateWarning string `json:"certificate_warning,omitzero"`
	// A node before 0.5.0 publishes none of these. VMCount counts the pair's VMs, in any state.
	Version string      `json:"version,omitzero"`
	Space   admin.Space `json:"space,omitzero"`
	Load    admin.Load  `json:"load,omitzero"`
	VMCount int         `json:"vm_count,omitzero"`
}

func summarizeStatus(status admin.Status, now time.Time) Summary {
	oldest := status.Verify.OldestUncompared
	summary := Summary{
		Time:                  now.UTC().Truncate(time.Millisecond),
		Role:                  status.Role,
		State:                 status.State,
		Term:                  status.Term,
		Serving:               status.Serving,
		CanFailOver:           status.CanFailOver,
		ListenAddress:         status.ListenAddress,
		PeerAddress:           status.PeerAddress,
		ControlAddress:        status.ControlAddress,
		HasVMProblem:          status.HasVMProblem,
		IsChecking:            status.IsChecking(),
		VolumeCount:           len(status.Volumes),
		DirtyBytes:            status.DirtyBytes,
		UnrepairedDivergences: status.UnrepairedDivergences,
		VerifyOverdue:         len(status.Volumes) > 0 && !oldest.IsZero() && now.Sub(oldest).Seconds() > status.Verify.PeriodSeconds,
		Problems:              limitTexts(status.Problems),
		Warnings:              limitTexts(status.Warnings),
	}
	summary.Version, summary.Space, summary.Load, summary.VMCount = status.Version, status.Space, status.Load, len(status.VMs)
	if len(summary.Problems) > 0 {
		summary.Problem = summary.Problems[0]
	}
	if len(status.Certificates) > 0 {
		first := slices.MinFunc(status.Certificates, func(a, b admin.Certificate) int { return a.ExpiresAt.Compare(b.ExpiresAt) })
		summary.CertificateWarning = first.DescribeExpiry(now)
	}
	return summary
}

// decodeServingReport returns an element of membership.Snapshot.ServingReports. It reads a Summary of any version.
func decodeServingReport(encoded []byte) int64 {
	var stored struct {
		Value struct {
			Time    time.Time `json:"time"`
			Serving bool      `json:"serving"`
		} `json:"value"`
	}
	if json.Unmarshal(encoded, &stored) != nil || !stored.Value.Serving {
		return 0
	}
	return stored.Value.Time.UnixMilli()
}

// limitTexts replaces what exceeds maxTextBytes by a note.
func limitTexts(texts []string) (limited []string) {
	remainingBytes := maxTextBytes
	for index, text := range texts {
		if len(text) > remainingBytes {
			const format = "%s... (`twindisk status` on that node has the rest of this text, and %d more)"
			return append(limited, fmt.Sprintf(format, strings.ToValidUTF8(text[:remainingBytes], ""), len(texts)-index-1))
		}
		limited, remainingBytes = append(limited, text), remainingBytes-len(text)
	}
	return limited
}
