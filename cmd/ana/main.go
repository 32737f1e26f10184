package main

import (
	"bufio"
	"cmp"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"strings"
	"unsafe"

	"twindisk/internal/tune"
)

type ev struct {
	t       int64
	k       string
	a, b, c int64
}
type req struct {
	ev
	lat int64
	st  map[string]int64
}

func pct(l []int64, p float64) int64 {
	if len(l) == 0 {
		return 0
	}
	slices.Sort(l)
	return l[int(float64(len(l)-1)*p)] / 1000
}

var order = []string{"lag", "pickup", "lock", "toS", "Swait", "Ssubmit", "Sdev", "Sreap", "Done", "Recvd", "commit", "submit", "dev", "reap", "payload", "rest", "toG"}

func main() {
	n := flag.Int("n", 0, "")
	stage := flag.String("stage", "", "")
	lo, hi := flag.Float64("lo", 0.985, ""), flag.Float64("hi", 0.997, "")
	only := flag.Int("v", -1, "")
	brk := flag.Bool("b", false, "")
	ep := flag.Int("ep", 0, "")
	flag.Parse()
	var all []ev
	files, _ := filepath.Glob(flag.Arg(0) + "/[GPS]*")
	for _, f := range files {
		b, _ := os.ReadFile(f)
		names := map[[8]byte]string{}
		for _, e := range unsafe.Slice((*tune.Event)(unsafe.Pointer(&b[0])), len(b)/40) {
			if e.T == 0 {
				break
			}
			if names[e.Kind] == "" {
				names[e.Kind] = filepath.Base(f)[:1] + "." + strings.TrimRight(string(e.Kind[:]), "\x00")
			}
			all = append(all, ev{e.T, names[e.Kind], e.A, e.B, e.C})
		}
	}
	var p0, p1 int64 = 0, 1 << 62
	if f, err := os.Open(flag.Arg(0) + "/perf.txt"); err == nil && *n > 0 {
		for s := bufio.NewScanner(f); s.Scan(); {
			w := strings.Fields(s.Text())
			if len(w) < 3 {
				continue
			}
			t, _ := strconv.ParseFloat(strings.TrimSuffix(w[1], ":"), 64)
			p1 = int64(t * 1e9)
			p0 = cmp.Or(p0, p1)
			all = append(all, ev{t: p1, k: "K" + w[0] + strings.Join(w[2:], " ")})
		}
	}
	slices.SortFunc(all, func(a, b ev) int { return cmp.Compare(a.t, b.t) })
	var t0, t1 int64
	byKey := map[int64][]ev{}
	for _, e := range all {
		if e.k == "G.write" {
			t0, t1 = cmp.Or(t0, e.t), e.t
		}
		if (*brk || *n > 0 || *ep > 0) && t0 != 0 && e.k[0] != 'K' && e.k[2:] != "turn" && e.k[0] != 'G' {
			byKey[e.a] = append(byKey[e.a], e)
		}
	}
	steal := map[int64]int64{}
	var steals []int64
	for _, e := range all {
		if e.k == "G.steal" && e.t > t0 && e.t < t1 {
			steal[e.t/tune.Slot-1], steals = e.a+1, append(steals, (e.a+1)*1000)
		}
	}
	limit := max(2, pct(steals, .4))
	fmt.Println("steal ticks: limit", limit-1, "p90", pct(steals, .9)-1)
	for v, name := range tune.Variants {
		if *only >= 0 && v != *only {
			continue
		}
		in := func(t int64) bool {
			return steal[t/tune.Slot] > 0 && steal[t/tune.Slot] <= limit && t >= t0 && t <= t1 && tune.VariantAt(t) == v && (len(tune.Variants) == 1 || t%tune.Slot > tune.Slot/5)
		}
		var reqs []*req
		var lats []int64
		slots := map[int64][]int64{}
		other := map[string][]int64{}
		bytes := map[string]int64{}
		for _, e := range all {
			if e.k == "G.write" && in(e.t-e.b) {
				reqs, lats = append(reqs, &req{ev: e, lat: e.b}), append(lats, e.b)
				slots[(e.t-e.b)/tune.Slot] = append(slots[(e.t-e.b)/tune.Slot], e.b)
			} else if e.k[0] != 'K' && in(e.t) && e.b > 0 {
				other[e.k] = append(other[e.k], e.b)
				bytes[e.k] += e.c & (1<<32 - 1)
			}
		}
		var s99 []int64
		for _, l := range slots {
			s99 = append(s99, pct(l, .99)*1000)
		}
		slices.Sort(s99)
		g, mid := 0.0, s99[len(s99)/10:len(s99)*3/4]
		for _, x := range mid {
			g += math.Log(float64(x) / 1000)
		}
		fmt.Printf("%s n%d %d %d %d %d s %.0f (%d) f %d %d\n", name, len(slots), pct(lats, .5), pct(lats, .9), pct(lats, .99), pct(lats, .999), math.Exp(g/float64(len(mid))), pct(s99, .75), pct(other["G.flush"], .5), pct(other["G.flush"], .99))
		if !*brk && *n == 0 && *ep == 0 {
			continue
		}
		for _, r := range reqs {
			l := byKey[r.a]
			sub := r.t - r.b + r.c>>32
			m := map[string]int64{}
			for i := sort.Search(len(l), func(i int) bool { return l[i].t >= sub }); i < len(l) && l[i].t <= r.t; i++ {
				if l[i].k != "P.submit" || m["P.submit"] == 0 {
					m[l[i].k] = l[i].t
				}
				if l[i].k == "P.ack" && l[i].t-l[i].b >= sub && m["P.submit"] != 0 {
					break
				}
			}
			r.st = map[string]int64{}
			at := r.t - r.b
			step := func(name string, t int64) {
				if t > at {
					r.st[name], at = t-at, t
				}
			}
			step("lag", sub)
			step("pickup", m["P.submit"])
			step("lock", m["P.start"])
			step("toS", m["S.record"])
			if m["P.pdone"] > m["P.ldone"] {
				step("Swait", m["S.apply"])
				step("Ssubmit", m["S.io"])
				step("Sdev", m["S.wimg"])
				step("Sreap", m["S.ldone"])
				step("Done", m["P.pdone"])
			} else {
				step("Recvd", m["P.apply"])
				if m["P.inplace"] >= at {
					step("commit", m["P.inplace"])
					step("submit", m["P.io"])
					step("dev", m["P.wimg"])
					step("reap", m["P.ldone"])
				}
				step("payload", m["P.ldone"])
			}
			step("rest", m["P.ack"])
			if r.c&(1<<32-1) > 128<<10 {
				for _, e := range byKey[r.a+32] {
					if e.k == "P.ack" && e.t > at && e.t < r.t {
						step("rest", e.t)
						break
					}
				}
			}
			step("toG", r.t)
		}
		slices.SortFunc(reqs, func(a, b *req) int { return cmp.Compare(a.lat, b.lat) })
		cut := func(a, b float64) []*req { return reqs[int(a*float64(len(reqs))):int(b*float64(len(reqs)))] }
		top := func(r *req) string {
			return slices.MaxFunc(order, func(a, b string) int { return cmp.Compare(r.st[a], r.st[b]) })
		}
		if *brk {
			for _, b := range [][2]float64{{.25, .75}, {.985, .997}, {.998, 1}} {
				sum, dom, part := map[string]int64{}, map[string]int{}, cut(b[0], b[1])
				var size int64
				for _, r := range part {
					for k, x := range r.st {
						sum[k] += x
					}
					dom[top(r)]++
					size += r.c & (1<<32 - 1)
				}
				fmt.Printf("  %v %dK:", b, size/int64(len(part))>>10)
				for _, k := range order {
					if x := sum[k] / int64(len(part)) / 1000; x > 0 {
						fmt.Printf(" %s %d(%d%%)", k, x, 100*dom[k]/len(part))
					}
				}
				fmt.Println()
			}
			secs := float64(len(slots)) * float64(tune.Slot) / 1e9
			if len(tune.Variants) > 1 {
				secs *= .8
			}
			var out []string
			for k, l := range other {
				if k[0] != 71 && (float64(len(l))/secs > 8 || k[2] == 103) {
					out = append(out, fmt.Sprintf("%s %.5g/s %.0fMB %d/%d/%d", k, float64(int(float64(len(l))/secs*10))/10, float64(bytes[k])/secs/1e6, pct(l, .5), pct(l, .99), pct(l, .999)))
				}
			}
			slices.Sort(out)
			fmt.Println("  ", strings.ReplaceAll(strings.Join(out, "; "), " 0MB", ""))
		}
		if *ep > 0 {
			slow := slices.Clone(cut(.985, 1))
			slices.SortFunc(slow, func(a, b *req) int { return cmp.Compare(a.t-a.lat, b.t-b.lat) })
			type E struct {
				a, b, n, m int64
				st         map[string]int64
			}
			var es []*E
			for _, r := range slow {
				if len(es) == 0 || r.t-r.lat > es[len(es)-1].b {
					es = append(es, &E{a: r.t - r.lat, st: map[string]int64{}})
				}
				e := es[len(es)-1]
				e.b, e.m = max(e.b, r.t), max(e.m, r.lat)
				e.n++
				e.st[top(r)]++
			}
			slices.SortFunc(es, func(a, b *E) int { return cmp.Compare(b.n, a.n) })
			for _, e := range es[:min(len(es), 14)] {
				fmt.Printf("%d:%d ", (e.a-t0)/1e6, e.n)
			}
			fmt.Println(len(es))
			for _, e := range es[:min(len(es), *ep)] {
				mx, cnt, by := map[string]int64{}, map[string]int{}, map[string]int64{}
				for j := sort.Search(len(all), func(i int) bool { return all[i].t >= e.a }); j < len(all) && all[j].t <= e.b; j++ {
					if x := all[j]; x.k[0] != 'G' && x.b > 0 && x.k != "P.ack" {
						mx[x.k] = max(mx[x.k], x.b)
						cnt[x.k]++
						by[x.k] += x.c
					}
				}
				var o []string
				for k := range mx {
					if mx[k] > 700e3 || k[2] == 'g' || k[2] == 'n' || k[2] == 'b' {
						o = append(o, fmt.Sprintf("%s %dx%d/%dM", k[2:], cnt[k], mx[k]/1000, by[k]>>20))
					}
				}
				slices.Sort(o)
				fmt.Println("@", (e.a-t0)/1e6, "for", (e.b-e.a)/1e6, "max", e.m/1000, strings.TrimPrefix(fmt.Sprint(e.st), "map"), strings.ReplaceAll(strings.Join(o, " "), "/0M", ""))
			}
		}
		var pick []*req
		for _, r := range cut(*lo, *hi) {
			if r.t-r.b > p0 && r.t < p1 && (*stage == "" || top(r) == *stage) {
				pick = append(pick, r)
			}
		}
		for i := 0; i < *n && i < len(pick); i++ {
			r := pick[(2*i+1)*len(pick)/(2**n)]
			fmt.Println("=== key", r.a, "lat", r.lat/1000, "len", r.c&(1<<32-1), r.st)
			s := r.t - r.b
			for j := sort.Search(len(all), func(i int) bool { return all[i].t >= s-50e3 }); j < len(all) && all[j].t <= r.t; j++ {
				e := all[j]
				switch {
				case e.k[0] == 'K':
					fmt.Println((e.t-s)/1000, e.k)
				case e.a == r.a:
					fmt.Println((e.t-s)/1000, e.k, "***")
				case e.b > 25e3 && e.k[0] != 'G' && e.k != "P.ack":
					fmt.Println((e.t-s)/1000, e.k, e.b/1000, "us", e.c&(1<<32-1))
				}
			}
		}
	}
}
