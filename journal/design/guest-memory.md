# Mapped guest memory

## Problem

The daemon maps each VM's memory, and a page stays in its page tables once a request has touched it. Linux needs about 0.09 s to unmap each GiB.
A process closes its files only after that, also when it is killed, so its successor could take neither the lock nor the port. With 40 GiB that was 3.5 s, and the peer took over.
Stopping one VM also stalled the others: `munmap` holds the address space's lock, and `unix.Munmap` a mutex that every other `unix.Mmap` needs.

## Options

| Option | Verdict |
|---|---|
| Unmap in the background | Helps a clean stop of one VM, but not a killed daemon |
| A second process that keeps the address space alive | Not built. It needs `clone(CLONE_VM)` without `exec`, which Go cannot do without assembly, and the OOM killer ends both |
| `pread` and `pwrite` on the memory file instead of a mapping | Not built. One system call for each segment, header, table and status, and hugetlbfs has no `write` |
| **Bound the mapped pages** | Chosen. Above 2 GiB, a timer drops page table entries in steps of 8 MiB with `MADV_DONTNEED`, round-robin over all mappings. A mapping is emptied in the same steps before `munmap` |

The price is a minor fault for a page that is used again after it was dropped. Only hosts whose guests do I/O on more than 2 GiB pay it, and that cost was not measured.
Before Linux 6.14 the emptied page tables themselves stay, 2 MiB for each GiB, which are about 200 times fewer objects to free.
