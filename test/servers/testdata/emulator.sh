#!/bin/bash
# Enlarges a memory of 128 MiB by 8 KiB. With a multiple of 256 KiB, QEMU before 9.0 misses stores of an
# emulated guest during a migration, and libvirt rounds to 1 MiB.
arguments=("${@/#128/131080K}")
arguments=("${arguments[@]/size=131072k/size=131080k}")
exec qemu-system-x86_64 "${arguments[@]/:134217728/:134225920}"
