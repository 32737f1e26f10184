#!/usr/bin/env python3
"""A HOOK of tune.py: lists the longest waits of the nodes' threads for a CPU, and what ran there."""
import collections as c, os, re, subprocess as sp
f, names = os.environ["D"] + "/perf", {os.environ["A"]: "a", os.environ["B"]: "b"}
sp.run(f"perf record -q -a -m 2048 -e sched:sched_switch --filter 'prev_comm==\"twindisk\"||next_comm==\"twindisk\"' -e cpu-clock/freq=1500,call-graph=fp/I -o {f} sleep 18", shell=True)
since, waits, samples, last = {}, [], c.defaultdict(list), {}
for b in re.split(r"\n(?=\s*\d+/\d+ )", sp.run(f"perf script -i {f} -F pid,tid,cpu,time,event,trace,ip,sym", shell=True, capture_output=True, text=True).stdout):
    m = re.match(r"\s*(\d+)/(\d+) +\[(\d+)\] +([\d.]+):", b)
    if not m: continue
    pid, tid, cpu, t = m[1], m[2], m[3], float(m[4])
    if s := re.search(r"prev_state=(\S+).*next_pid=(\d+)", b):
        if s[1][0] == "R" and pid in names: since[tid] = t, cpu, last.get(tid)
        if (w := since.pop(s[2], None)) and t - w[0] > .001: waits.append((t - w[0], *w))
    else:
        kind = next((k for k in ("gcBgMark", "bgsweep", "bgscav", "sysmon", "Group).tick", "runInBackground", "runStep", "readAndProcess", "mergePages", "findRunnable") if k in b), None)
        last[tid] = names.get(pid, "guest" if "guest" in b else "other") + ":" + (kind or "".join(re.findall(r"[\w)]+\.[\w.]+", b)[-4:-3])[-22:])
        samples[cpu].append((t, last[tid]))
waits = [w for w in waits if "runStep" in str(w[3])]
print(len(waits), "waits")
for d, t, cpu, who in sorted(sorted(waits, key=lambda w: -w[0])[:14], key=lambda w: w[1]):
    print(f"{t % 100:.3f} {d * 1e3:.1f} {who[0]} <", *(k for k, _ in c.Counter(k for x, k in samples[cpu] if t < x < t + d).most_common(1)))
sp.run("grep -h ^gc $D/pair0/?/node.log | cut -d' ' -f3,5,11 | xargs", shell=True)
