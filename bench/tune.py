#!/usr/bin/env python3
"""tune.py SYSTEM ROUNDS 'GUEST FLAGS' VARIANT...: alternates TUNE switches within one run. SYSTEM is qemu or a bin directory."""
import glob, json, os, re, shutil, signal, statistics as st, subprocess as sp, sys, tempfile, time
system, rounds, flags, variants = sys.argv[1], int(sys.argv[2]), sys.argv[3].split(), sys.argv[4:] or ["-"]
here, env = os.path.dirname(os.path.abspath(__file__)), os.environ
slot, volumes, size = float(env.get("SLOT", .25)), env.get("VOLUMES", "40"), "100000595968"
d = tempfile.mkdtemp(dir="/dev/shm", prefix="tune.")
env["TUNE_FILE"] = d + ".tune"
guest = None
def cpu(pids):
    total = 0
    for pid in pids:
        total += time.clock_gettime((~pid << 3) | 2)
    return total
try:
    if system == "qemu":
        sp.run([here + "/qemu-quorum.sh", "up", d, volumes, size], check=True)
        pids = [[int(open(f).read()) for f in glob.glob(f"{d}/{n}/*.pid")] for n in ("primary", "secondary")]
        target = ["--socket", d + "/{volume}.sock", "--allow-torn-sectors", "--protocol", "nbd"]
    else:
        sp.run([system + "/twindisk", "cluster", "up", "--dir", d, "--volumes", volumes, "--volume-size", size, "--verify-rate", env.get("VERIFY", "55MB")] + env.get("UP", "").split(), check=True, capture_output=True)
        pids = [[int(open(f"{d}/pair0/{n}/node.pid").read())] for n in "ab"]
        target = ["--node-dir", d + "/pair0/a"]
    duration = rounds * len(variants) * slot + 30
    guest = sp.Popen([env.get("GUEST", here + "/../bin/twindisk-guest"), *target, "--volumes", volumes, "--prefill", "--duration", f"{duration}s", "--json", "--read-back=false", "--touched", "1GiB", "--slow-threshold", "1500us", "--warmup", "1s", "--profile", *flags], stdout=open(d + "/out", "w"), stderr=open(d + "/err", "w"))
    while not re.search(r"[0-9]/ *[0-9]+ s", open(d + "/err").read()):
        assert guest.poll() is None, open(d + "/err").read()
        time.sleep(.05)
    hook = env.get("HOOK") and sp.Popen(env["HOOK"], shell=True, env=dict(env, A=str(pids[0][0]), B=str(pids[1][0]), D=d))
    used = []
    for variant in variants * rounds:
        if len(variants) > 1 or variant != "-":
            open(env["TUNE_FILE"], "w").write(variant)
            for (pid,) in pids: os.kill(pid, signal.SIGUSR1)
        time.sleep(.02)
        guest.send_signal(signal.SIGUSR2)
        t, before = time.monotonic(), [cpu(p) for p in pids]
        time.sleep(slot - .02)
        used.append([(cpu(p) - b) / (time.monotonic() - t) for p, b in zip(pids, before)])
        guest.send_signal(signal.SIGUSR2)
    time.sleep(.02)
    guest.send_signal(signal.SIGUSR1)
    if guest.wait(): print("FAILED", open(d + "/err").read()[-300:])
    if hook: hook.wait()
    result = json.load(open(d + "/out"))
    segments = result["segments"][1::2]
    print("#", os.path.basename(system), *flags, "| all", *(f"{k}={result[k]['p99_us']:.0f}/{result[k]['p999_us']:.0f}" for k in ("write", "write_flush", "quiet_write", "generator_lag") if result[k]["count"]))
    clusters = []
    for r in sorted(result.get("slow_requests") or [], key=lambda r: r["scheduled_ns"]):
        if not clusters or r["scheduled_ns"] > clusters[-1][1] + 2e6: clusters.append([r["scheduled_ns"], 0, 0])
        clusters[-1][1:] = max(clusters[-1][1], r["completed_ns"]), clusters[-1][2] + 1
    print(len(clusters), "stalls", *(f"{(a-clusters[0][0])/1e9:.2f}s:{(b-a)/1e6:.0f}ms*{n}" for a, b, n in sorted(sorted(clusters, key=lambda c: -c[2])[:8])))
    for index, variant in enumerate(variants):
        mine, cores = segments[index::len(variants)], used[index::len(variants)]
        kind = "write" if mine[0]["write"]["count"] else "read"
        get = lambda key, k=kind: sorted(s[k][key] for s in mine)
        p99 = get("p99_us")
        print(f"{st.median(get('p50_us')):.0f} {p99[len(p99) // 4]:.0f}<{st.median(p99):.0f}<{p99[len(p99) * 3 // 4]:.0f} {st.median(get('p999_us')):.0f} r{st.median(get('p99_us', 'read')):.0f}",
              "+".join(f"{st.mean(c[n] for c in cores):.2f}" for n in (0, 1)), f"{st.median(s[kind]['count'] / s['seconds'] for s in mine) / 1000:.0f}k", variant)
finally:
    if guest and guest.poll() is None: guest.kill()
    sp.run([here + "/qemu-quorum.sh", "down", d] if system == "qemu" else [system + "/twindisk", "cluster", "down", "--dir", d], capture_output=True)
    shutil.rmtree(d)
    if os.path.exists(env["TUNE_FILE"]): os.remove(env["TUNE_FILE"])
