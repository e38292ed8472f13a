"""HTTP proxies in front of a lab's routers, with which a test acts between the requests of a command."""
import contextlib
import http.client
import http.server
import json
import threading
from collections import namedtuple

ProxiedRequest = namedtuple("ProxiedRequest", "router method path body")


def make_proxy_handler(router, handle_request):
    class Handler(http.server.BaseHTTPRequestHandler):
        def log_message(self, *arguments):
            pass

        def forward_request(self, body):
            address = router["api"].removeprefix("http://")
            with contextlib.closing(http.client.HTTPConnection(address, timeout=30)) as connection:
                headers = {**self.headers, "Content-Length": len(body)}
                connection.request(self.command, self.path, body, headers)
                response = connection.getresponse()
                return response.status, response.read()

        def answer_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            request = ProxiedRequest(router["name"], self.command, self.path, body.decode())

            def forward_request(text=request.body):
                return self.forward_request(text.encode())

            with contextlib.suppress(OSError):
                if response := handle_request(request, forward_request):
                    self.send_response(response[0])
                    self.send_header("Content-Length", len(response[1]))
                    self.end_headers()
                    self.wfile.write(response[1])

        do_GET = do_PUT = do_POST = do_PATCH = do_DELETE = answer_request
    return Handler


@contextlib.contextmanager
def serve_api_proxies(lab, handle_request):
    """Yield the path of an inventory whose routers are proxies.

    `handle_request(request, forward_request)` returns (status, body) as `forward_request()` does, or None to
    close the connection without a response. `forward_request(text)` sends another body.
    """
    inventory = lab.read_inventory()
    with contextlib.ExitStack() as servers:
        for router in inventory["routers"]:
            handler = make_proxy_handler(dict(router), handle_request)
            server = servers.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler))
            threading.Thread(target=server.serve_forever, args=[0.02]).start()
            servers.callback(server.shutdown)
            router["api"] = f"http://127.0.0.1:{server.server_port}"
        path = lab.directory.with_name(lab.directory.name + "-proxies.json")
        path.touch(mode=0o600)
        path.write_text(json.dumps(inventory))
        yield path
