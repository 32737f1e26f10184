package writelog

import (
	"os"
	"strconv"
)

// Tune returns the value of the environment variable TUNE_name, or defaultValue. It serves an experiment.
func Tune(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv("TUNE_" + name)); err == nil {
		return value
	}
	return defaultValue
}

var maxRunningCount, mirrorCount = Tune("BATCHES", 2), Tune("FILES", 3)
