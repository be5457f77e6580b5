"""A mount whose connections to some nodes pass through a proxy that delays the replies or the requests."""

import asyncio
import itertools
import math
import os
import socket
import struct

from harness.cluster import get_node, spawn_node
from harness.environment import CLUSTER_DIRECTORY, KIB, STATE_DIRECTORY
from harness.links import FIRST_GROUP_ID, apply_rules, get_group_prefix
from harness.processes import start_process, wait_until

PROXY_PORT, SO_ORIGINAL_DST, CHUNK_BYTES = 7300, 80, 16 * KIB


async def forward_bytes(reader, writer, get_delay, get_rate=lambda: math.inf):
    try:
        while not writer.is_closing() and (data := await reader.read(int(min(CHUNK_BYTES, get_rate() / 4)))):
            while (delay := get_delay()) is None:
                await asyncio.sleep(0.01)
            await asyncio.sleep(delay + len(data) / get_rate())
            writer.write(data)
    finally:
        writer.close()


async def serve_proxy(listener, get_delay, request_delay, get_request_rate):
    connection_indexes = itertools.count()

    async def forward_connection(client_reader, client_writer):
        index = next(connection_indexes)
        address = client_writer.get_extra_info("socket").getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16)
        port, host = struct.unpack_from("!H4s", address, 2)
        reader, writer = await asyncio.open_connection(socket.inet_ntoa(host), port)
        await asyncio.gather(
            forward_bytes(client_reader, writer, lambda: request_delay, get_request_rate),
            forward_bytes(reader, client_writer, lambda: get_delay(index)),
            return_exceptions=True,
        )

    await (await asyncio.start_server(forward_connection, sock=listener)).serve_forever()


def mount_behind_proxy(node_names, get_delay, request_delay=0, get_request_rate=lambda: math.inf):
    """Returns the mount point. Each chunk from `node_names` is delayed by `get_delay(connection_index)` seconds.

    While that returns None, the chunk is held. Each chunk to them is delayed by `request_delay` seconds.
    Each connection sends at most `get_request_rate()` bytes per second to them.
    """
    listener = socket.create_server(("127.0.0.1", PROXY_PORT))
    start_process(lambda: asyncio.run(serve_proxy(listener, get_delay, request_delay, get_request_rate)))
    ports = ", ".join(get_node(name)["address"].split(":")[1] for name in node_names)
    apply_rules(f"""table ip proxy {{
        chain output {{
            type nat hook output priority -100;
            meta skgid {FIRST_GROUP_ID} tcp dport {{ {ports} }} redirect to :{PROXY_PORT};
        }}
    }}""")
    os.mkdir(mount_point := STATE_DIRECTORY / "mount")
    arguments = ["mount", mount_point, "--foreground", "--config", CLUSTER_DIRECTORY / "client.toml"]
    spawn_node("proxied-mount", *arguments, prefix=get_group_prefix(0))
    wait_until(lambda: os.path.ismount(mount_point), 60, "the mount")
    return mount_point
