// Package tune reads the switches of experiments.
package tune

import (
	"os"
	"strconv"
)

func Get(name string, fallback float64) float64 {
	if value, err := strconv.ParseFloat(os.Getenv("TUNE_"+name), 64); err == nil {
		return value
	}
	return fallback
}

// Arena is the pool that io_uring registers.
var Arena []byte
