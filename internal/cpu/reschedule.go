package cpu

import _ "unsafe" // For go:linkname.

// rescheduleLocally starts a new time slice for the calling goroutine, on the same thread. runtime.Gosched also
// wakes another thread, which often preempts this one for 100 µs or takes the goroutine to a cold CPU. The
// runtime keeps this function available to other packages: see go.dev/issue/67401.
//
//go:linkname rescheduleLocally runtime.goyield
func rescheduleLocally()
