// Command writepath models the replicated write path with two processes, to
// compare schedulers and disk engines. See journal/event-loop.md.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/eventloop"
	"twindisk/internal/store"
)

const volumeCount, slotCount, headerSize, messageSize, imageSize = 40, 256, 16, 16 + 4096, 16 << 20

var (
	role       = flag.String("role", "", "internal: primary or secondary")
	directory  = flag.String("dir", "/dev/shm", "directory of the images")
	rate       = flag.Float64("rate", 20000, "writes per second; 0 saturates")
	duration   = flag.Duration("duration", 2*time.Second, "measured time")
	firstTouch = flag.Bool("first-touch", false, "write to holes")
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// stream reads fixed-size messages: slot, flush flag, padding, offset and payload.
type stream struct {
	fd, size      int
	input, output []byte
}

func newStream(fd, size int) *stream {
	return &stream{fd: fd, size: size, input: make([]byte, 0, 256<<10)}
}

func (s *stream) receive(onMessage func([]byte)) {
	for isFull := true; isFull; {
		count, _, _ := unix.Recvfrom(s.fd, s.input[len(s.input):cap(s.input)], unix.MSG_DONTWAIT)
		data := s.input[:len(s.input)+max(count, 0)]
		for isFull = len(data) == cap(s.input); len(data) >= s.size; data = data[s.size:] {
			onMessage(data[:s.size])
		}
		s.input = append(s.input[:0], data...)
	}
}

func (s *stream) flush() {
	for data := s.output; len(data) > 0; {
		count, err := unix.Write(s.fd, data)
		if err != nil && err != unix.EINTR && err != unix.EAGAIN {
			os.Exit(0)
		}
		data = data[max(count, 0):]
	}
	s.output = s.output[:0]
}

func serveVolume(loop *eventloop.Loop, image store.File, index int) {
	isPrimary := *role == "primary"
	input, link := newStream(3+index, messageSize), newStream(3+volumeCount+index, headerSize)
	flush := func() { link.flush(); input.flush() }
	send := func(target *stream, message []byte) {
		if len(input.output)+len(link.output) == 0 {
			loop.Defer(flush)
		}
		target.output = append(target.output, message...)
	}
	var ops [slotCount]store.Op
	var remaining [slotCount]int
	var reply [headerSize]byte
	sendReply := func(slot, isWritten byte) { reply[0], reply[1] = slot, isWritten; send(input, reply[:]) }
	finish := func(slot byte) {
		if remaining[slot]--; remaining[slot] == 0 || !isPrimary {
			sendReply(slot, 1)
		}
	}
	for slot := range ops {
		ops[slot].OnDone = func() { finish(must(byte(slot), ops[slot].Err)) }
	}
	onRequest := func(message []byte) {
		slot := message[0]
		op := &ops[slot]
		op.Kind, op.Offset = store.Write, int64(binary.LittleEndian.Uint64(message[8:]))
		op.Data = store.Arena[(index*slotCount+int(slot))*4096:][:4096]
		copy(op.Data, message[headerSize:])
		if remaining[slot] = 2; message[1] == 1 {
			op.Kind, op.Data = store.Sync, nil
		}
		if isPrimary {
			send(link, message)
		} else {
			sendReply(slot, 0)
			image.Submit(op)
		}
	}
	onReply := func(message []byte) {
		if message[1] == 1 {
			finish(message[0])
		} else {
			image.Submit(&ops[message[0]])
		}
	}
	must(loop.Watch(input.fd, func() { input.receive(onRequest) }))
	if isPrimary {
		must(loop.Watch(link.fd, func() { link.receive(onReply) }))
	}
}

func runNode() {
	store.Arena = must(unix.Mmap(-1, 0, volumeCount*slotCount*4096, 3, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE))
	group := must(eventloop.NewGroup())
	disk := must(store.NewDisk(group))
	for index := range volumeCount {
		loop := must(group.NewLoop())
		path := filepath.Join(*directory, fmt.Sprint(*role, index, *firstTouch))
		info, _ := os.Stat(path)
		image := must(disk.Open(path, true, loop))
		done := make(chan bool)
		op := &store.Op{Kind: store.WriteZeros, Length: imageSize, OnDone: func() { close(done) }}
		if *firstTouch {
			must(0, os.Truncate(path, 0))
			op.Kind, op.Length = store.Extend, 8*imageSize
		} else if info != nil {
			op.Kind = store.Sync
		}
		loop.Call(func() { image.Submit(op); serveVolume(loop, image, index) })
		<-done
	}
	fmt.Println()
	_, _ = os.Stdin.Read(make([]byte, 1))
}

// generateLoad spins, and returns the latencies of writes and flushes from their scheduled times.
func generateLoad(streams []*stream, start time.Time) (latencies [2][]time.Duration) {
	type slotState struct {
		scheduled time.Duration
		isFlush   byte
	}
	epollFD := must(unix.EpollCreate1(0))
	states, free, counts := make([][slotCount]slotState, len(streams)), make([][]byte, len(streams)), make([]int, len(streams))
	for index, s := range streams {
		must(0, unix.EpollCtl(epollFD, unix.EPOLL_CTL_ADD, s.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(index)}))
		for slot := range slotCount {
			free[index] = append(free[index], byte(slot))
		}
	}
	message, events, size := make([]byte, messageSize), make([]unix.EpollEvent, 64), uint64(imageSize)
	if *firstTouch {
		size *= 8
	}
	send := func(index int, scheduled time.Duration) {
		last := len(free[index]) - 1
		message[0], message[1], free[index] = free[index][last], 0, free[index][:last]
		if counts[index]++; counts[index]%33 == 0 {
			message[1] = 1
		}
		binary.LittleEndian.PutUint64(message[8:], rand.Uint64N(size)&^4095)
		states[index][message[0]] = slotState{scheduled, message[1]}
		streams[index].output = append(streams[index].output, message...)
	}
	for next, index := time.Since(start), 0; time.Since(start) < *duration; {
		for *rate > 0 && next < time.Since(start) && len(free[index]) > 0 {
			send(index, next)
			streams[index].flush()
			next, index = next+time.Duration(rand.ExpFloat64()*1e9 / *rate), rand.IntN(len(streams))
		}
		for index := 0; *rate == 0 && index < len(streams); index++ {
			for len(free[index]) > slotCount-16 {
				send(index, time.Since(start))
			}
			streams[index].flush()
		}
		count, _ := unix.EpollWait(epollFD, events, 0)
		for _, event := range events[:max(count, 0)] {
			streams[event.Fd].receive(func(reply []byte) {
				if state := states[event.Fd][reply[0]]; state.scheduled > 0 {
					latencies[state.isFlush] = append(latencies[state.isFlush], time.Since(start)-state.scheduled)
				}
				free[event.Fd] = append(free[event.Fd], reply[0])
			})
		}
	}
	return latencies
}

func readCPUSeconds(pid int) float64 {
	stat := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))))
	return (must(strconv.ParseFloat(stat[13], 64)) + must(strconv.ParseFloat(stat[14], 64))) / 100
}

func main() {
	if flag.Parse(); *role != "" {
		runNode()
		return
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	var streams []*stream
	var guests, links, peers []*os.File
	for range volumeCount {
		pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
		streams, guests = append(streams, newStream(pair[0], headerSize)), append(guests, os.NewFile(uintptr(pair[1]), ""))
		links = append(links, must(must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn).File()))
		peers = append(peers, must(must(listener.Accept()).(*net.TCPConn).File()))
	}
	var pids [2]int
	for index, files := range [][]*os.File{append(guests, links...), peers} {
		node := exec.Command(os.Args[0], append(os.Args[1:], "-role", []string{"primary", "secondary"}[index])...)
		node.ExtraFiles, node.Stderr = files, os.Stderr
		defer node.Wait()
		defer must(node.StdinPipe()).Close()
		output := must(node.StdoutPipe())
		must(0, node.Start())
		must(output.Read(make([]byte, 1)))
		pids[index] = node.Process.Pid
	}
	start, generatorCount := time.Now().Add(400*time.Millisecond), 1
	if *rate == 0 {
		generatorCount = 4
	}
	var generators sync.WaitGroup
	var mutex sync.Mutex
	var writes, flushes []time.Duration
	for share := range slices.Chunk(streams, volumeCount/generatorCount) {
		generators.Go(func() {
			latencies := generateLoad(share, start)
			mutex.Lock()
			defer mutex.Unlock()
			writes, flushes = append(writes, latencies[0]...), append(flushes, latencies[1]...)
		})
	}
	time.Sleep(time.Until(start))
	primary, secondary := readCPUSeconds(pids[0]), readCPUSeconds(pids[1])
	generators.Wait()
	slices.Sort(writes)
	slices.Sort(flushes)
	getQuantile := func(values []time.Duration, permille int) int64 {
		return append(values, 0)[len(values)*permille/1000].Microseconds()
	}
	seconds := duration.Seconds()
	fmt.Printf("iops %.0f p50 %d p90 %d p99 %d p99.9 %d flush-p99 %d cores %.2f %.2f\n", float64(len(writes))/seconds,
		getQuantile(writes, 500), getQuantile(writes, 900), getQuantile(writes, 990), getQuantile(writes, 999), getQuantile(flushes, 990),
		(readCPUSeconds(pids[0])-primary)/seconds, (readCPUSeconds(pids[1])-secondary)/seconds)
}
