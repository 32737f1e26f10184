package eventloop

import (
	"os"
	"strconv"
)

func tune(name string, value float64) float64 {
	if parsed, err := strconv.ParseFloat(os.Getenv("TUNE_"+name), 64); err == nil {
		return parsed
	}
	return value
}

var tuneContend = tune("CONTEND", 1) == 1

var Tune = tune
