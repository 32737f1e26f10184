package checksum

// SegmentSize is the number of bytes that one segment takes in each file.
const SegmentSize = pagesPerSegment * pageSize

// RunsPerShare is what each unit of LimitSummary allows. At that many runs, a write-back costs 256 bytes for each.
const RunsPerShare = 1024

func getRunLimit(shareCount int64) int64 {
	return (2*urgentRunCount + RunsPerShare*shareCount) * runSize
}

// GetMaxSummarySize returns the size of the largest summary after LimitSummary(shareCount), without congestion, if at
// most that many segments have been written back.
func GetMaxSummarySize(shareCount int64) int64 {
	recordSize := int64(segmentHeaderSize + pagesPerSegment*maxPageStateSize)
	return summaryHeaderSize + shareCount*recordSize + getRunLimit(shareCount)*5/4
}
