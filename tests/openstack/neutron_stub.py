"""Answers Nova's calls to Neutron with empty lists, since the test's guests have no network interface."""

import json
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlparse


class EmptyListHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        collection = urlparse(self.path).path.rpartition("/")[2].removesuffix(".json").replace("-", "_")
        body = json.dumps({collection: [], "quota": {}}).encode()
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


if __name__ == "__main__":
    ThreadingHTTPServer(("127.0.0.1", 9696), EmptyListHandler).serve_forever()
