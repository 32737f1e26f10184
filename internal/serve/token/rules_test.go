package token

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

const a, b = block.NodeA, block.NodeB

var (
	own, foreign           = block.Token{1}, block.Token{2}
	none, current, earlier = SaveID{}, SaveID{3}, SaveID{4}
	vacant                 = Attachment{SaveID: current}
)

func hold(holder Holder, token block.Token, node block.NodeID) Attachment {
	return Attachment{Token: token, SaveID: current, Holder: holder, Node: node}
}

func TestGrants(t *testing.T) {
	for name, c := range map[string]struct {
		before   Attachment
		op       Op
		saveID   SaveID
		expected Attachment
	}{
		"a boot keeps the save ID": {vacant, OpenVM, none, hold(RunningVM, own, a)},
		"a boot is repeated":       {hold(RunningVM, own, a), OpenVM, none, hold(RunningVM, own, a)},
		"a boot replaces tools":    {hold(Tools, foreign, b), OpenVM, none, hold(RunningVM, own, a)},
		"a tool joins its node's":  {hold(Tools, foreign, a), OpenTool, none, hold(Tools, foreign, a)},
		"a URI replaces tools":     {hold(Tools, foreign, a), OpenURI, none, hold(Tools, own, a)},
		"a first save":             {Attachment{Token: own, Holder: RunningVM}, Save, current, hold(SavedVM, own, a)},
		"a second save":            {hold(RunningVM, own, a), Save, earlier, hold(SavedVM, own, a)},
		"a load changes nothing":   {hold(SavedVM, foreign, b), Load, current, hold(SavedVM, foreign, b)},
		"a destination claims":     {hold(SavedVM, foreign, b), Claim, current, hold(RunningVM, own, a)},
		"a restore replaces tools": {hold(Tools, foreign, b), Claim, current, hold(RunningVM, own, a)},
		"a source lacks its ID":    {hold(SavedVM, own, a), Claim, none, hold(RunningVM, own, a)},
	} {
		after, reason := c.before.decide(c.op, a, Grant{Token: own, SaveID: c.saveID})
		require.Empty(t, reason, name)
		require.Equal(t, c.expected, after, name)
		require.Equal(t, after, decodeAttachment(after.encode()), name)
	}
}

func TestRefusals(t *testing.T) {
	for name, c := range map[string]struct {
		before   Attachment
		op       Op
		saveID   SaveID
		expected Reason
	}{
		"a second boot":                  {hold(RunningVM, foreign, a), OpenVM, none, AttachedToVM},
		"a boot during a migration":      {hold(SavedVM, foreign, a), OpenVM, none, AttachedToVM},
		"a tool beside the other node's": {hold(Tools, foreign, b), OpenTool, none, AttachedToTools},
		"a tool during a migration":      {hold(SavedVM, foreign, a), OpenTool, none, AttachedToVM},
		"a URI beside a VM":              {hold(RunningVM, foreign, b), OpenURI, none, AttachedToVM},
		"a save without the token":       {hold(RunningVM, foreign, a), Save, earlier, TokenLost},
		"a holder loads a stale save":    {hold(SavedVM, own, a), Load, earlier, StaleSave},
		"the second claim":               {hold(RunningVM, foreign, b), Claim, current, AttachedToVM},
		"a stale claim":                  {vacant, Claim, earlier, StaleSave},
		"neither has a save ID":          {Attachment{}, Claim, none, StaleSave},
	} {
		after, reason := c.before.decide(c.op, a, Grant{Token: own, SaveID: c.saveID})
		require.Equal(t, c.expected, reason, name)
		require.Equal(t, c.before, after, name)
	}
}

func TestStoredValueKeepsItsLayout(t *testing.T) {
	stored := Attachment{Token: own, SaveID: current, Holder: SavedVM, Node: block.NodeB}
	require.Equal(t, block.AttachmentValue{0: 1, 16: 3, 32: 3, 33: 1}, stored.encode())
	for _, impossible := range []block.AttachmentValue{{0: 1}, {16: 3, 32: 2}, {0: 1, 32: 4}, {0: 1, 32: 2, 33: 2}} {
		require.Zero(t, decodeAttachment(impossible))
	}
}

func TestReportEndsOnlyAnUnusedAttachment(t *testing.T) {
	tools := Attachment{Token: own, SaveID: current, Holder: Tools}
	report := func(token block.Token, usage Usage) []ReportedGrant {
		return []ReportedGrant{{Grant: Grant{Token: token}, Usage: usage}}
	}
	require.Equal(t, Attachment{SaveID: current}, tools.applyReport(report(foreign, Active), Heartbeat, block.NodeA))
	require.Equal(t, tools, tools.applyReport(report(foreign, Joining), Heartbeat, block.NodeA))
	require.Equal(t, tools, tools.applyReport(report(own, Idle), Heartbeat, block.NodeB))
	require.Equal(t, tools, tools.applyReport(report(own, Idle), OpenTool, block.NodeA))
	require.Equal(t, tools, tools.applyReport(report(own, Active), OpenTool, block.NodeB))
	require.Equal(t, Attachment{SaveID: current}, tools.applyReport(report(own, Idle), OpenTool, block.NodeB))
}

func TestRestartsNeedBothNodesChecks(t *testing.T) {
	primary := Report{HasCheckedVMs: true, AbsentVMs: []string{"db", "web"}}
	require.Empty(t, listRestarts(primary, Report{}))
	require.Equal(t, []string{"web"}, listRestarts(primary, Report{HasCheckedVMs: true, RetainedVMs: []string{"db"}}))
}
