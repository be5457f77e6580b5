#!/usr/bin/env python3
"""Sends the traffic of a coded checkpoint over plain TCP, as a reference: no encryption, checksum or disk.

Each client sends 1.25 times its bytes in fragments of 512 KiB, evenly over the servers, on one connection per server.
The connections are open before the start. The clients' command prints as JSON when each had all its confirmations.
"""

import argparse
import asyncio
import collections
import concurrent.futures
import json
import os
import random
import selectors
import socket
import time

FRAGMENT_BYTES = 512 << 10
FRAGMENTS_PER_MIB = 2.5


def receive_streams(port: int) -> None:
    """Discards all streams, and closes each at its end, which confirms it."""
    listener = socket.create_server(("", port), backlog=65535)
    selector, buffer = selectors.DefaultSelector(), bytearray(FRAGMENT_BYTES)
    selector.register(listener, selectors.EVENT_READ, listener)
    while True:
        for key, _ in selector.select():
            if key.data is listener:
                stream = listener.accept()[0]
                selector.register(stream, selectors.EVENT_READ, stream)
                continue
            try:
                byte_count = key.data.recv_into(buffer)
            except ConnectionError:
                byte_count = 0
            if byte_count == 0:
                selector.unregister(key.data)
                key.data.close()


async def open_stream(address: str) -> socket.socket:
    host, _, port = address.rpartition(":")
    stream = socket.socket()
    stream.setblocking(False)
    await asyncio.get_running_loop().sock_connect(stream, (host, int(port)))
    return stream


async def send_fragments(
    stream: socket.socket, fragment: bytes, fragment_count: int, permits: asyncio.Semaphore
) -> None:
    loop = asyncio.get_running_loop()
    async with permits:
        for _ in range(fragment_count):
            await loop.sock_sendall(stream, fragment)
        stream.shutdown(socket.SHUT_WR)
        await loop.sock_recv(stream, 1)
    stream.close()


async def run_client(index: int, arguments: argparse.Namespace, fragment: bytes) -> tuple[float, float]:
    """Returns the times of the first send and of the last confirmation."""
    fragment_count, addresses = round(arguments.mib * FRAGMENTS_PER_MIB), arguments.addresses
    fragment_indexes = range(index * fragment_count, (index + 1) * fragment_count)
    counts = collections.Counter(addresses[index % len(addresses)] for index in fragment_indexes)
    streams = await asyncio.gather(*map(open_stream, counts))
    await asyncio.sleep(arguments.start_at - time.time())
    start_time, permits = time.time(), asyncio.Semaphore(arguments.streams)
    pairs = random.sample(list(zip(streams, counts.values())), len(streams))
    await asyncio.gather(*(send_fragments(stream, fragment, count, permits) for stream, count in pairs))
    return start_time, time.time()


def run_clients(indexes: range, arguments: argparse.Namespace) -> list[tuple[float, float]]:
    async def run_all() -> list[tuple[float, float]]:
        fragment = os.urandom(FRAGMENT_BYTES)
        return await asyncio.gather(*(run_client(index, arguments, fragment) for index in indexes))

    return asyncio.run(run_all())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    roles = parser.add_subparsers(dest="role", required=True)
    server, client = roles.add_parser("server"), roles.add_parser("client")
    server.add_argument("port", type=int)
    client.add_argument("mib", type=float, help="the file data of each client")
    client.add_argument("--clients", type=int, default=1, help="number of clients on this machine")
    client.add_argument("--first-client", type=int, default=0, help="the first one's index among all machines")
    client.add_argument("--streams", type=int, default=1000, help="connections on which a client sends at once")
    client.add_argument("--start-at", type=float, default=0, help="seconds since 1970")
    client.add_argument("--addresses", nargs="+", required=True, metavar="HOST:PORT")
    arguments = parser.parse_args()
    if arguments.role == "server":
        return receive_streams(arguments.port)
    indexes = range(arguments.first_client, arguments.first_client + arguments.clients)
    process_count = min(len(indexes), os.cpu_count() or 1)
    with concurrent.futures.ProcessPoolExecutor(process_count) as pool:
        futures = [pool.submit(run_clients, indexes[first::process_count], arguments) for first in range(process_count)]
    start_times, end_times = zip(*(times for future in futures for times in future.result()))
    total_bytes = int(arguments.mib * 2**20) * arguments.clients
    print(json.dumps({"bytes": total_bytes, "start_unix_seconds": max(start_times), "end_times": end_times}))


if __name__ == "__main__":
    main()
