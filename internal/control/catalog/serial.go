package catalog

import "twindisk/internal/base/task"

// GetSerial returns the serial number of the volume of entry.
func (c *Catalog) GetSerial(entry Entry) string { return c.file.GetSerial(entry) }

// keepSerials precedes the deletion of deleted. Without it, a volume whose name begins alike would get the serial number that both once had.
func (c *Catalog) keepSerials(t *task.Task, deleted Entry) error {
	// With two or more others, each stays ambiguous.
	others := c.file.ListAmbiguous(deleted)
	if len(others) != 1 {
		return nil
	}
	kept := others[0]
	kept.HasDigestSerial = true
	return c.updateEntry(t, others[0], kept)
}
