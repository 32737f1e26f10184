#!/usr/bin/python3
"""The secondary stops, and the primary gets SIGKILL during the exclusion, which its stalled link to the witness holds back.
The witness is full (etcd's NOSPACE alarm) before the exclusion can arrive.

Expected: the pair serves once both daemons are back. --control raises no alarm.
"""
import socket
import ssl
from pathlib import Path

from pair_harness import MIB, Pair, poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, log_status

# A gRPC message with AlarmRequest{action: ACTIVATE, memberID: 1, alarm: NOSPACE}.
ALARM_REQUEST = bytes([0, 0, 0, 0, 6, 0x08, 1, 0x10, 1, 0x18, 1])
DATA, HEADERS, SETTINGS, END_STREAM, END_HEADERS = 0, 1, 4, 1, 4


def encode_frame(frame_type, flags, stream_id, payload):
    return len(payload).to_bytes(3, "big") + bytes([frame_type, flags]) + stream_id.to_bytes(4, "big") + payload


def raise_space_alarm(pair):
    """Send ALARM_REQUEST over HTTP/2 with the operator's certificate, and wait for the response's data frame."""
    directory, (host, port) = f"{pair.directory}/operator", pair.a.witness_proxy.target
    context = ssl.create_default_context(cafile=f"{directory}/ca.crt")
    context.load_cert_chain(f"{directory}/operator.crt", f"{directory}/operator.key")
    context.set_alpn_protocols(["h2"])
    headers = {
        ":method": "POST",
        ":scheme": "https",
        ":authority": host,
        ":path": "/etcdserverpb.Maintenance/Alarm",
        "content-type": "application/grpc",
    }
    header_block = b"".join(f"\0{len(name):c}{name}{len(value):c}{value}".encode() for name, value in headers.items())
    with context.wrap_socket(socket.create_connection((host, port), 20), server_hostname=host) as connection:
        connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(SETTINGS, 0, 0, b""))
        connection.sendall(encode_frame(HEADERS, END_HEADERS, 1, header_block) + encode_frame(DATA, END_STREAM, 1, ALARM_REQUEST))
        reader = connection.makefile("rb")
        while (frame_header := reader.read(9))[3] != DATA:
            reader.read(int.from_bytes(frame_header[:3], "big"))


def run_scenario():
    pair = Pair(has_proxies=True)
    pair.create_volume(16 * MIB)
    pair.wait_in_sync()
    superblock_path, proxy = Path(pair.a.get_metadata_path("superblock")), pair.a.witness_proxy
    superblock = superblock_path.read_bytes()
    proxy.should_cut = lambda: superblock_path.read_bytes() != superblock  # Node a stores the exclusion before it sends it.
    pair.b.stop_process()
    wait_until(lambda: proxy.is_cut, 20, "a sends the exclusion")
    pair.a.kill_process()
    proxy.should_cut = lambda: False
    if not IS_CONTROL:
        raise_space_alarm(pair)
    proxy.set_cut(False)
    pair.start_nodes()
    wait_until(pair.a.get_status, 20, "a answers")
    if not poll_until(pair.find_primary, 30):
        log_status(pair.a)
        record_violation(f"no node serves 30 s after both daemons have started: {pair.a.get_status()['problems']}")


run_main(run_scenario)
