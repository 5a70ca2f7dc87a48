#!/usr/bin/env python3
"""Streams TCP between all pairs of machines, with no step to wait for, and prints this one's MB/s.

Start it on every machine. The slowest machine's rate bounds an all-to-all: see time_table.py.
"""

import argparse
import json
import socket
import threading
import time
from contextlib import suppress

CHUNK = bytes(256 * 1024)
SETTLING_SECONDS = 4


def connect(host: str, port: int) -> socket.socket:
    for _ in range(300):
        with suppress(ConnectionRefusedError):
            return socket.create_connection((host, port))
        time.sleep(0.1)
    raise SystemExit(f"link_rates.py does not run on {host}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("index", type=int, help="this machine's place among the hosts")
    parser.add_argument("hosts", help="with commas between them")
    parser.add_argument("--port", type=int, default=7390)
    parser.add_argument("--seconds", type=float, default=8)
    options = parser.parse_args()
    hosts = options.hosts.split(",")
    listener = socket.create_server((hosts[options.index], options.port), backlog=len(hosts))
    peers = [connect(host, options.port) for host in hosts[: options.index]]
    peers += [listener.accept()[0] for _ in hosts[options.index + 1:]]
    taken = [0] * len(peers)
    given = [0] * len(peers)

    def send(peer: int) -> None:
        with suppress(OSError):
            while True:
                given[peer] += peers[peer].send(CHUNK)

    def receive(peer: int) -> None:
        buffer = bytearray(CHUNK)
        with suppress(OSError):
            while count := peers[peer].recv_into(buffer):
                taken[peer] += count

    for peer in range(len(peers)):
        for work in (send, receive):
            threading.Thread(target=work, args=[peer], daemon=True).start()
    time.sleep(SETTLING_SECONDS)
    start, before_in, before_out = time.monotonic(), sum(taken), sum(given)
    time.sleep(options.seconds)
    scale = 1e6 * (time.monotonic() - start)
    rates = {"in": (sum(taken) - before_in) / scale, "out": (sum(given) - before_out) / scale}
    print(json.dumps({way: round(rate) for way, rate in rates.items()}), flush=True)
    time.sleep(SETTLING_SECONDS)  # Machines that began later still count.


if __name__ == "__main__":
    main()
