#!/usr/bin/env python3
"""Measures how fast servers receive plain TCP streams from many clients at once, as a reference for a checkpoint.

measure_plain_tcp.py server PORT CLIENT_COUNT     on each server; prints its rate
measure_plain_tcp.py client MIB HOST:PORT...      on each client; spreads MIB evenly over the servers
"""

import argparse
import asyncio
import selectors
import socket
import time

BUFFER_BYTES = 1 << 20
CONNECT_TIMEOUT_SECONDS = 120


def receive_streams(port: int, client_count: int) -> None:
    """Waits for all clients, signals them to start, and prints the rate until the last stream ends."""
    with socket.create_server(("", port), backlog=client_count) as listener:
        listener.settimeout(CONNECT_TIMEOUT_SECONDS)
        streams = [listener.accept()[0] for _ in range(client_count)]
    selector, buffer = selectors.DefaultSelector(), bytearray(BUFFER_BYTES)
    start_time, total_bytes = time.monotonic(), 0
    for stream in streams:
        stream.send(b"s")
        selector.register(stream, selectors.EVENT_READ, stream)
    while selector.get_map():
        for key, _ in selector.select():
            byte_count = key.data.recv_into(buffer)
            total_bytes += byte_count
            if byte_count == 0:
                selector.unregister(key.data)
                key.data.close()
    seconds = time.monotonic() - start_time
    print(f"{total_bytes / 2**20:.0f} MiB in {seconds:.2f} s: {total_bytes / 2**20 / seconds:.0f} MiB/s")


async def send_stream(address: str, data: bytes) -> None:
    host, _, port = address.rpartition(":")
    reader, writer = await asyncio.open_connection(host, int(port))
    await reader.readexactly(1)
    writer.write(data)
    writer.write_eof()
    await reader.read()
    writer.close()


async def send_streams(total_mib: int, addresses: list[str]) -> None:
    data = bytes((total_mib << 20) // len(addresses))
    await asyncio.gather(*(send_stream(address, data) for address in addresses))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    roles = parser.add_subparsers(dest="role", required=True)
    server, client = roles.add_parser("server"), roles.add_parser("client")
    server.add_argument("port", type=int)
    server.add_argument("client_count", type=int)
    client.add_argument("mib", type=int)
    client.add_argument("addresses", nargs="+")
    arguments = parser.parse_args()
    if arguments.role == "server":
        receive_streams(arguments.port, arguments.client_count)
    else:
        asyncio.run(send_streams(arguments.mib, arguments.addresses))


if __name__ == "__main__":
    main()
