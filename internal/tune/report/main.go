// Command report summarizes the events in a TUNE_DIR.
package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unsafe"
)

const slot = 50_000_000

func load(name string) (all [][4]int64) {
	paths, _ := filepath.Glob(os.Args[1] + "/" + name + ".*")
	for _, p := range paths {
		b, _ := os.ReadFile(p)
		for _, e := range unsafe.Slice((*[4]int64)(unsafe.Pointer(&b[0])), len(b)/32) {
			if e[0] != 0 {
				all = append(all, e)
			}
		}
	}
	return
}
func q(a []int64, p float64) int64 {
	if len(a) == 0 {
		return 0
	}
	slices.Sort(a)
	return a[int(float64(len(a))*p)]
}
func main() {
	variants := strings.Split(os.Getenv("TUNE"), ";")
	n := int64(len(variants))
	g, nodes := load("g"), [][][4]int64{load("a"), load("b")}
	first, last := g[0][0], g[len(g)-1][0]
	for v, name := range variants {
		var all, p99s []int64
		size, slots := map[int64][]int64{}, map[int64][]int64{}
		for _, e := range g {
			if s := e[0] - e[3]; s/slot%n == int64(v) && (n == 1 || s%slot > 5e6) && e[1] == 'W' {
				all = append(all, e[3]/1000)
				size[e[2]>>10] = append(size[e[2]>>10], e[3]/1000)
				slots[s/slot] = append(slots[s/slot], e[3]/1000)
			}
		}
		for _, s := range slots {
			p99s = append(p99s, q(s, .99))
		}
		fmt.Printf("%d/%d/%d m%d", q(all, .5), q(all, .99), q(all, .999), q(p99s, .5))
		for _, k := range []int64{4, 64, 128, 256} {
			if len(size[k]) > 0 {
				fmt.Printf(" %dk:%d/%d", k, q(size[k], .5), q(size[k], .9))
			}
		}
		for _, events := range nodes {
			var sums [4][]int64
			var previous [4]int64
			var cpu, wall, sleeps float64
			for _, e := range events {
				if e[1] == 'D' && e[0] > first+slot && e[0] < last && (e[0]/slot-1)%n == int64(v) {
					sums[e[2]] = append(sums[e[2]], e[3]*1000/slot)
				}
				if e[1] == 'C' {
					if previous[0] > first && e[0] < last && previous[0]/slot%n == int64(v) {
						cpu, wall, sleeps = cpu+float64(e[2]-previous[2]), wall+float64(e[0]-previous[0]), sleeps+float64(e[3]-previous[3])
					}
					previous = e
				}
			}
			fmt.Printf(" %.3f(%.1f)", cpu/wall, sleeps/wall*1e6)
			if os.Getenv("SHORT") == "" {
				fmt.Print([]int64{q(sums[0], .5), q(sums[1], .5), q(sums[2], .5), q(sums[3], .5)})
			}
		}
		fmt.Println(" " + name)
	}
	for index, events := range append(nodes, g) {
		m := map[int64][]int64{}
		for _, e := range events {
			if e[1] == 1 && e[0] > first && e[0] < last {
				m[e[2]] = append(m[e[2]], e[3]/1000)
			}
		}
		for _, k := range slices.Sorted(maps.Keys(m)) {
			fmt.Printf("%c.%c%d n%d %d/%d/%d; ", "abg"[index], rune(k>>32), int32(k), int64(len(m[k]))*1e9/(last-first), q(m[k], .5), q(m[k], .9), q(m[k], .99))
		}
	}
	if os.Getenv("TUNE_TRACE") == "" {
		return
	}
	kib, _ := strconv.Atoi(os.Getenv("TUNE_TRACE"))
	g = slices.DeleteFunc(g, func(e [4]int64) bool { return e[2]>>10 != int64(kib) || e[1] != 'W' })
	slices.SortFunc(g, func(a, b [4]int64) int { return int(a[3] - b[3]) })
	f, _ := os.Create("/tmp/bulk-trace.txt")
	for _, p := range []float64{.3, .5, .51, .7, .8, .9, .95, .98, .99, .995} {
		w := g[int(float64(len(g))*p)]
		fmt.Fprintln(f, "== quantile", p, w[3]/1000)
		for index, events := range nodes {
			fmt.Fprint(f, "ab"[index:index+1], ":")
			for _, e := range events {
				if s := w[0] - w[3]; e[0] > s-30000 && e[0] < w[0] {
					fmt.Fprintf(f, " %d%c%d,%d", (e[0]-s)/1000, e[1], e[2], e[3])
				}
			}
			fmt.Fprintln(f)
		}
	}
}
