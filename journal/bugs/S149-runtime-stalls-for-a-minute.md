# A node could stand still for a minute

**Found by** the campaign with power loss, once in 517 faults on overloaded CPUs.

**How it showed.** A restarted node logged nothing and opened no socket for 60 s. Its goroutines showed the garbage collector in `stopping the world`,
and the sentinel threads in `recvmsg`.

**Cause.** A race in the runtime of Go 1.26.8, read from its source. A goroutine that enters a system call first checks for a pending stop of the world, and then changes its status.
A stop that begins between the two neither preempts it nor takes its processor. If the call blocks, only the monitor thread can take that, and during a stop it sleeps
until the next timer, or for a minute. A starting node has no timer. A running node would stand still until its next one.

**Fix.** The node keeps a timer of 100 ms pending. A program of 25 lines that stops the world beside blocking reads stalled for 60.0 s in six of six runs.
With such a timer, its longest stop in four runs was 97 ms.

**Cost.** Ten wake-ups a second. A stall of up to 100 ms remains until Go is fixed.

**Failed attempts.** A test of 3 s, and one of 10 s on socket pairs, passed without the fix in each of six runs.

**Test.** `go test ./internal/node -run StopOfTheWorld -world-stops 400000` failed in three of three runs before the fix. It takes two minutes of several CPUs, so it runs only with that flag.
