package simulation

import (
	"fmt"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
)

// extraVolumes holds what the acknowledged commands say about the volumes that no guest uses.
type extraVolumes [2]struct {
	// minSize is 0 unless the volume must exist.
	minSize   int64
	isDeleted bool
	// pendingOn is the node that runs a command for the volume, or nil.
	pendingOn *node
}

func getExtraName(index int) string { return fmt.Sprintf("extra%d", index) }

// changeExtraVolume starts to create, grow or delete a volume.
func (r *checkedRun) changeExtraVolume(block.NodeID) {
	index := r.Random.IntN(len(r.extraVolumes))
	id, name, expected := r.record.Primary, getExtraName(index), &r.extraVolumes[index]
	if !r.isUp(id) || expected.pendingOn != nil && expected.pendingOn.process.IsAlive() {
		return
	}
	n, size := r.nodes[id], int64(1+r.Random.IntN(8))<<16
	command := func(t *task.Task) error { return n.pair.ResizeVolume(t, name, size, admin.Operation{}) }
	switch choice := r.Random.IntN(4); choice {
	case 0:
		expected.minSize, size = 0, 0
		command = func(t *task.Task) error { return n.pair.DeleteVolume(t, name, admin.Operation{}) }
	case 1, 2:
		expected.isDeleted, size = false, 1<<16
		spec := admin.VolumeSpec{Name: name, Size: size, Provisioning: []admin.Provisioning{admin.Sparse, admin.Thick}[choice-1]}
		command = func(t *task.Task) error { return n.pair.CreateVolume(t, spec, admin.Operation{}) }
	}
	r.Tracef("operator: changes %s to %d bytes on %s", name, size, id)
	expected.pendingOn = n
	n.run(command, func(err error) {
		r.Tracef("operator: the change of %s ends with %v", name, err)
		if expected.pendingOn = nil; err == nil {
			expected.minSize, expected.isDeleted = size, size == 0
		}
	})
}

// requireExtraVolumes requires equal catalogs, which hold every acknowledged change.
func (r *checkedRun) requireExtraVolumes() {
	volumes, peerVolumes := r.getStatus(nodeA).Volumes, r.getStatus(nodeB).Volumes
	require(slices.Equal(volumes, peerVolumes), "the catalogs differ: %+v and %+v", volumes, peerVolumes)
	if r.mayLoseCatalogChanges {
		return // Nothing has a later state than the restored catalog.
	}
	for index, expected := range r.extraVolumes {
		name := getExtraName(index)
		position := slices.IndexFunc(volumes, func(v admin.Volume) bool { return v.Name == name })
		require(position < 0 || !expected.isDeleted, "the deleted volume %s has returned", name)
		if expected.minSize > 0 {
			require(position >= 0 && volumes[position].ReadySize >= expected.minSize, "volume %s with %d bytes is not among %+v", name, expected.minSize, volumes)
			for _, host := range r.Hosts {
				size := host.Disk.GetSize(getImagePath(name))
				require(size >= expected.minSize, "the image of %s on node %s has %d bytes, expected %d", name, host.Node, size, expected.minSize)
			}
		}
	}
}
