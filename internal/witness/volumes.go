package witness

import (
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
)

// volumeListInterval bounds how long a witness that has lost a list stays without it.
const volumeListInterval = 5 * time.Minute

// ListedVolume is a volume as a node publishes it.
type ListedVolume struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
}

// volumeList is a list that the witness has stored.
type volumeList struct {
	volumes []ListedVolume
	time    time.Time
}

func formatVolumesKey(node block.NodeID) string { return "volumes/" + node.String() }

// publishVolumes keeps the list out of the summaries, which every node writes every few seconds.
func (c *Client) publishVolumes(status admin.Status) error {
	volumes := []ListedVolume{}
	for _, volume := range status.Volumes {
		volumes = append(volumes, ListedVolume{volume.Name, volume.Size})
	}
	if last := c.publishedVolumes.Load(); last != nil && slices.Equal(last.volumes, volumes) && time.Since(last.time) < volumeListInterval {
		return nil
	}
	err := c.putValue(formatVolumesKey(status.Node), volumes)
	if err == nil {
		c.publishedVolumes.Store(&volumeList{volumes, time.Now()})
	}
	return err
}
