package simulation

import "time"

// writeBackTime exceeds the time in which the image of a sole node with a healthy disk gets a logged write.
const writeBackTime = 200 * time.Millisecond
