package volumes

import (
	"strings"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

// awaitWrittenPromotion waits for the second term of node's forced promotion, which the witness holds.
// A creation that spans that change of the term fails, which is a known issue.
func awaitWrittenPromotion(p *pairtest.Pair, node block.NodeID) {
	p.WaitUntil("the witness holds the promotion", func() bool {
		_, log, _ := strings.Cut(pairtest.ReadText(p.GetPath(node, "node.log")), `msg="forced promotion"`)
		return strings.Count(log, `msg="new term"`) >= 2
	})
}
