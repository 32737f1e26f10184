package admin

// SwitchoverMode says what a switchover does with the primary's VMs.
type SwitchoverMode string

// The values of SwitchoverMode.
const (
	// KeepVMsIfPossible is RoleOnly if the hooks permit that, and else RestartVMs.
	KeepVMsIfPossible SwitchoverMode = ""
	// RoleOnly runs no hook. The former primary forwards its clients' requests.
	RoleOnly SwitchoverMode = "role-only"
	// RestartVMs stops the VMs, fences the remaining clients, and has the new primary start the VMs.
	RestartVMs SwitchoverMode = "restart-vms"
)
