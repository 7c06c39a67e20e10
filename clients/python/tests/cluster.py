"""The cluster that e2e/python_client_test.go has started in the working directory."""

import json
import os
import socket
import socketserver
import subprocess
import threading
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pyarrow as pa
import pyarrow.parquet as pq

NODES = json.loads(Path("cluster/cluster.json").read_text())["nodes"]
GATEWAYS = [node for node in NODES if node["role"] == "gateway"]
GATEWAY_URLS: list[str] = [node["url"] for node in GATEWAYS]


def run_command(arguments: str) -> dict[str, Any]:
    """Run chunksched, and return its JSON output."""
    command = [os.environ["TESTED_BINARY"], *arguments.split(), "--json"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments}: {result.stderr}")
    return dict(json.loads(result.stdout))


def put_chunk(dataset: str, path: str, start: int, end: int) -> int:
    """Return the snapshot that serves the chunk."""
    arguments = f"chunk put {dataset} {path} --range {start}:{end} --force --wait"
    return int(run_command(arguments)["snapshot"])


def put_table(dataset: str, table: pa.Table, start: int, end: int) -> int:
    """Publish a chunk whose only table is `logs`."""
    Path(dataset).mkdir(exist_ok=True)
    pq.write_table(table, f"{dataset}/logs.parquet", row_group_size=5000)
    return put_chunk(dataset, dataset, start, end)


class CuttingProxy(socketserver.ThreadingTCPServer):
    """Forwards to the last gateway, and closes a connection after `max_size` bytes."""

    daemon_threads = True

    def __init__(self, max_size: int) -> None:
        super().__init__(("127.0.0.1", 0), CuttingHandler)
        self.max_size, self.cut_count = max_size, 0
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()


class CuttingHandler(socketserver.BaseRequestHandler):
    server: CuttingProxy

    def handle(self) -> None:
        target = urlsplit(GATEWAY_URLS[-1])
        with socket.create_connection((target.hostname, target.port or 0)) as gateway:
            threading.Thread(
                target=copy_bytes, args=(self.request, gateway, 1 << 40), daemon=True
            ).start()
            if copy_bytes(gateway, self.request, self.server.max_size):
                self.server.cut_count += 1


def copy_bytes(source: socket.socket, target: socket.socket, max_size: int) -> bool:
    """Report whether `max_size` has ended the copy."""
    try:
        while max_size > 0 and (block := source.recv(min(max_size, 1 << 16))):
            target.sendall(block)
            max_size -= len(block)
    except OSError:
        return False
    return max_size == 0
