package checksum

// GetMaxFileSize returns the size to which each file of a table with blockCount blocks can grow.
func GetMaxFileSize(blockCount int64) int64 {
	return (blockCount + sumsPerPage - 1) / sumsPerPage * pageSize
}

// SegmentSize is the number of bytes that one segment takes in each file.
const SegmentSize = pagesPerSegment * pageSize

// getRunLimit allows 1,024 runs for each segment, at which a write-back costs at most 256 bytes for each run.
func getRunLimit(segmentCount int64) int64 { return (2*urgentRunCount + 1024*segmentCount) * runSize }

// GetMaxSummarySize returns the size of the largest summary after LimitSummary(segmentCount), without congestion.
func GetMaxSummarySize(segmentCount int64) int64 {
	const maxPageStateSize = 10 // With a generation below 1<<42.
	recordSize := int64(segmentHeaderSize + pagesPerSegment*maxPageStateSize)
	return summaryHeaderSize + segmentCount*recordSize + getRunLimit(segmentCount)*5/4
}
