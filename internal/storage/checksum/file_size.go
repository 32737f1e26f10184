package checksum

// GetMaxFileSize returns the size to which each file of a table with blockCount blocks can grow.
func GetMaxFileSize(blockCount int64) int64 {
	return (blockCount + sumsPerPage - 1) / sumsPerPage * pageSize
}
