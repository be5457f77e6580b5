"""Forwards the status page, and never answers a request for its figures after the first one.

Usage: hanging_proxy.py HOST UPSTREAM_URL. It prints its own URL.

The page gets an image that finishes loading only when the page has abandoned one such request and sent the next. A
browser that waits for the load event therefore sees the page in that state.
"""

import itertools
import sys
import threading
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

HOST, UPSTREAM_URL = sys.argv[1:]
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
overview_indexes = itertools.count()
request_abandoned = threading.Event()


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        if self.path in ("/delayed.png", "/favicon.ico"):
            request_abandoned.wait()
            self.send_error(404)
            return
        if self.path == "/overview.json" and (index := next(overview_indexes)) > 0:
            if index > 1:
                request_abandoned.set()
            threading.Event().wait()
        with OPENER.open(UPSTREAM_URL.rstrip("/") + self.path) as response:
            self.send_response(200)
            self.send_header("Content-Type", response.headers["Content-Type"])
            self.end_headers()
            self.wfile.write(response.read().replace(b"</body>", b'<img src="delayed.png"></body>'))


server = ThreadingHTTPServer((HOST, 0), Handler)
print(f"http://{HOST}:{server.server_port}/", flush=True)
server.serve_forever()
