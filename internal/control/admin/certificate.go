package admin

import (
	"fmt"
	"time"
)

// A certificate's remaining lifetime below which it is a warning, and a problem.
const (
	certificateWarningPeriod = 30 * 24 * time.Hour
	certificateProblemPeriod = 7 * 24 * time.Hour
)

// Certificate is a certificate without which a node cannot reconnect to its peer or to the witness.
type Certificate struct {
	// Name says whose it is, such as "node a" or "witness 192.0.2.3:7421".
	Name string `json:"name"`
	// ExpiresAt is zero if the certificate is unreadable, and Error then says why.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	Error     string    `json:"error,omitzero"`
}

// DescribeExpiry returns what the operator must do about the certificate at the time now, or "" if nothing.
func (c Certificate) DescribeExpiry(now time.Time) string {
	const remedy = "run `twindisk init renew`, and copy the new file to its host"
	date := c.ExpiresAt.UTC().Format(time.DateOnly)
	switch {
	case c.Error != "":
		return fmt.Sprintf("the certificate of %s is unreadable: %s", c.Name, c.Error)
	case now.After(c.ExpiresAt):
		return fmt.Sprintf("the certificate of %s expired on %s, so new connections fail: %s", c.Name, date, remedy)
	case c.ExpiresAt.Sub(now) < certificateWarningPeriod:
		return fmt.Sprintf("the certificate of %s expires on %s: %s", c.Name, date, remedy)
	}
	return ""
}

// AddCertificates lists certificates in the status, with a warning or a problem for each that expires soon.
func (s *Status) AddCertificates(certificates []Certificate, now time.Time) {
	s.Certificates = append(s.Certificates, certificates...)
	for _, certificate := range certificates {
		if text := certificate.DescribeExpiry(now); certificate.ExpiresAt.Sub(now) < certificateProblemPeriod {
			s.Problems = append(s.Problems, text)
		} else if text != "" {
			s.Warnings = append(s.Warnings, text)
		}
	}
}
