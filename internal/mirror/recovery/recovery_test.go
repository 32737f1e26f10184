package recovery

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/storage/checksum"
)

// The checksums of the previous content, the new one, and two that no table has.
const previous, next, torn, damaged checksum.Sum = 1, 2, 3, 4

func TestHasImageFailed(t *testing.T) {
	require.False(t, HasImageFailed(Image{IsPresent: true, HasRecordedIdentity: true}))
	require.True(t, HasImageFailed(Image{IsPresent: true}))
	require.True(t, HasImageFailed(Image{HasRecordedIdentity: true}))
}

func TestDecideStart(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(s *Start)
		expected StartAction
	}{
		"rebooted, without the peer": {func(*Start) {}, Wait},
		"promoted peer, lost log":    {func(s *Start) { s.IsPeerPromoted, s.IsLogIntact = true, false }, AwaitAuthority},
		"no record":                  {func(s *Start) { s.HasWitnessRecord, s.IsConnected = false, true }, AwaitAuthority},
		"lost log, unlisted":         {func(s *Start) { s.IsLogIntact, s.IsListed = false, false }, RollBack},
		"short log, listed alone":    {func(s *Start) { s.HasKnownPositions, s.IsPeerListed = false, false }, RollBack},
		"unlisted":                   {func(s *Start) { s.IsListed, s.MayExcludePeer = false, true }, Resync},
		"connected":                  {func(s *Start) { s.IsConnected, s.MayExcludePeer = true, true }, Adopt},
		"rolled-back peer":           {func(s *Start) { s.IsConnected, s.IsPeerRolledBack = true, true }, DecideAlone},
		"listed alone":               {func(s *Start) { s.IsPeerListed, s.IsConnected = false, true }, DecideAlone},
		"may exclude the peer":       {func(s *Start) { s.MayExcludePeer = true }, DecideAlone},
	} {
		node := Start{HasWitnessRecord: true, IsLogIntact: true, HasKnownPositions: true}
		node.IsListed, node.IsPeerListed = true, true
		test.change(&node)
		require.Equal(t, test.expected, DecideStart(node), name)
	}
}

func TestDecideOpenBlock(t *testing.T) {
	unreadable := OpenCopy{Content: next, IsUnreadable: true}
	for name, test := range map[string]struct {
		copies   []OpenCopy
		expected OpenDecision
	}{
		"the peer has the write": {[]OpenCopy{{Content: previous}, {Content: next}}, OpenDecision{ChooseNew, 1, next}},
		"a close entry replaces N": {
			[]OpenCopy{{Content: next}, {Content: torn, Record: Closed, Expected: torn}},
			OpenDecision{ChooseNew, 1, torn},
		},
		"neither has the write": {
			[]OpenCopy{unreadable, {Content: previous}}, OpenDecision{ChoosePrevious, 1, previous},
		},
		"the primary has lost E": {
			[]OpenCopy{{Content: damaged, Expected: checksum.Lost}, {Content: previous, Record: Adopted}},
			OpenDecision{ChoosePrevious, 1, previous},
		},
		"only the writer knows E": {
			[]OpenCopy{{Content: damaged, Expected: damaged, Record: Adopted}, {Content: previous}},
			OpenDecision{ChoosePrevious, 1, previous},
		},
		"unreadable": {[]OpenCopy{{Content: torn}, unreadable}, OpenDecision{LeaveOpen, NoSource, 0}},
		"both torn":  {[]OpenCopy{{Content: torn}, {Content: damaged}}, OpenDecision{AcceptTorn, 0, torn}},
		"the primary has adopted the record": {
			[]OpenCopy{{Content: damaged, Record: Adopted}, {Content: torn}}, OpenDecision{AcceptTorn, 1, torn},
		},
		"E equals N, so the write cannot have torn it": {
			[]OpenCopy{{Content: damaged, Expected: next}}, OpenDecision{MarkBad, NoSource, next},
		},
		"blank primary": {[]OpenCopy{{Content: checksum.Zero}, {Content: torn}}, OpenDecision{AcceptTorn, 1, torn}},
		"E is lost":     {[]OpenCopy{{Content: torn, Expected: checksum.Lost}}, OpenDecision{MarkBad, NoSource, next}},
		"bad before the write": {
			[]OpenCopy{{Content: torn}, {Content: torn, IsBad: true}}, OpenDecision{MarkBad, NoSource, next},
		},
		"bad before a write that has failed": {
			[]OpenCopy{{Content: torn, IsBad: true, IsUnacknowledged: true}}, OpenDecision{MarkBad, NoSource, previous},
		},
		"a write has failed, and E is lost": {
			[]OpenCopy{{Content: torn, Expected: checksum.Lost, IsUnacknowledged: true}}, OpenDecision{MarkBad, NoSource, next},
		},
		"a write has failed, but the peer has closed it": {
			[]OpenCopy{{Content: torn, IsUnacknowledged: true}, {Content: damaged, Record: Closed, Expected: next}},
			OpenDecision{MarkBad, NoSource, next},
		},
		"closed, and only the previous content is left": {
			[]OpenCopy{{Content: previous}, {Content: previous, Record: Closed, Expected: next}},
			OpenDecision{MarkBad, NoSource, next},
		},
	} {
		for index := range test.copies {
			test.copies[index].Expected = cmp.Or(test.copies[index].Expected, previous)
		}
		require.Equal(t, test.expected, DecideOpenBlock(OpenBlock{next, test.copies}), name)
	}
}

func TestDecideClosedBlock(t *testing.T) {
	const lost, unknown = checksum.Lost, checksum.Unknown
	var (
		good       = ClosedCopy{Expected: next, Content: next}
		stale      = ClosedCopy{Expected: previous, Content: previous}
		corrupt    = ClosedCopy{Expected: next, Content: damaged}
		unreadable = ClosedCopy{Expected: next, Content: next, IsUnreadable: true}
		lostSum    = ClosedCopy{Expected: lost, Content: next}
		adopted    = ClosedCopy{Expected: unknown, Content: next}
		adoptedOld = ClosedCopy{Expected: unknown, Content: previous}
		adoptedEIO = ClosedCopy{Expected: unknown, IsUnreadable: true}
	)
	const isClean, isDirty = false, true
	for name, test := range map[string]struct {
		primary, peer ClosedCopy
		role          PeerRole
		isDirty       bool
		expected      ClosedDecision
	}{
		"intact":                  {good, good, PeerListed, isClean, ClosedDecision{Serve, next, false}},
		"alone":                   {good, stale, PeerAbsent, isDirty, ClosedDecision{Serve, next, false}},
		"alone and corrupt":       {corrupt, good, PeerAbsent, isClean, ClosedDecision{FailRead, next, true}},
		"corrupt peer":            {good, corrupt, PeerListed, isClean, ClosedDecision{ServeAndCopy, next, true}},
		"each matches its own":    {good, stale, PeerListed, isClean, ClosedDecision{ReportUndecided, next, true}},
		"dirty":                   {good, stale, PeerUnlisted, isDirty, ClosedDecision{ServeAndCopy, next, false}},
		"dirty, equal tables":     {good, corrupt, PeerUnlisted, isDirty, ClosedDecision{ServeAndCopy, next, true}},
		"unreadable primary":      {unreadable, good, PeerUnlisted, isDirty, ClosedDecision{RepairPrimary, next, true}},
		"the peer is no source":   {corrupt, good, PeerNoSource, isClean, ClosedDecision{FailRead, next, true}},
		"peer's table disagrees":  {corrupt, lostSum, PeerListed, isClean, ClosedDecision{FailRead, next, true}},
		"lost, listed peer":       {lostSum, corrupt, PeerListed, isClean, ClosedDecision{ServeAndCopy, next, true}},
		"lost, clean":             {lostSum, good, PeerUnlisted, isClean, ClosedDecision{Serve, next, false}},
		"lost, dirty":             {lostSum, stale, PeerUnlisted, isDirty, ClosedDecision{FailRead, lost, true}},
		"lost, rolled-back peer":  {lostSum, stale, PeerNoSource, isClean, ClosedDecision{FailRead, lost, true}},
		"lost on both":            {lostSum, lostSum, PeerListed, isClean, ClosedDecision{FailRead, lost, true}},
		"lost and unknown":        {lostSum, adopted, PeerListed, isClean, ClosedDecision{FailRead, lost, true}},
		"unknown, equal":          {adopted, adopted, PeerListed, isClean, ClosedDecision{Serve, next, false}},
		"unknown, peer has a sum": {adoptedOld, good, PeerListed, isClean, ClosedDecision{RepairPrimary, next, true}},
		"unknown, different": {
			adopted, adoptedOld, PeerListed, isClean, ClosedDecision{ReportUndecided, unknown, true},
		},
		"unknown, first copy": {adopted, stale, PeerNoSource, isDirty, ClosedDecision{ServeAndCopy, next, false}},
		"unknown, unreadable": {adoptedEIO, adopted, PeerListed, isClean, ClosedDecision{RepairPrimary, next, true}},
		"unknown, unreadable, dirty": {
			adoptedEIO, adoptedOld, PeerUnlisted, isDirty, ClosedDecision{FailRead, unknown, true},
		},
	} {
		b := ClosedBlock{Primary: test.primary, Peer: test.peer, PeerRole: test.role, IsDirty: test.isDirty}
		b.DoDigestsDiffer = test.role != PeerAbsent && !b.Primary.IsUnreadable && b.Primary.Content != b.Peer.Content
		require.Equal(t, test.expected, DecideClosedBlock(b), name)
	}
}

func TestCollidingChecksums(t *testing.T) {
	good := ClosedCopy{Expected: next, Content: next}
	b := ClosedBlock{Primary: good, Peer: good, PeerRole: PeerListed, DoDigestsDiffer: true}
	require.Equal(t, ClosedDecision{ReportUndecided, next, true}, DecideClosedBlock(b))
	b.PeerRole, b.IsDirty, b.IsWritten = PeerUnlisted, true, true
	require.Equal(t, ClosedDecision{ServeAndCopy, next, false}, DecideClosedBlock(b), "the peer has missed a write")
}
