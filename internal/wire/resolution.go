package wire

import (
	"time"

	"twindisk/internal/admin"
)

// Resolution states that a scan which began at Before found the copies equal within Scope.
type Resolution struct {
	admin.Scope
	Before time.Time `json:"before"`
}
