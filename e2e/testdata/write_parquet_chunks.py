"""Writes Parquet chunks of two keys each, and prints their manifest.

Arguments: the origin URL, its directory and the number of chunks.
"""

import hashlib
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

MANIFEST_HEADER = "start,end,url,size,sha256\n"


def write_chunk(origin_url: str, directory: str, keys: range, revision: int) -> str:
    """Returns the chunk's line of a manifest."""
    path = Path(directory, f"{revision}-{keys.start}.parquet")
    table = pa.table({"key": keys, "revision": [revision] * len(keys)})
    pq.write_table(table, path, row_group_size=5000)
    content = path.read_bytes()
    url, digest = f"{origin_url}/{path.name}", hashlib.sha256(content).hexdigest()
    return f"{keys.start},{keys.stop},{url},{len(content)},{digest}\n"


def main() -> None:
    origin_url, directory, chunk_count = sys.argv[1:]
    sys.stdout.write(MANIFEST_HEADER)
    for start in range(0, 2 * int(chunk_count), 2):
        sys.stdout.write(write_chunk(origin_url, directory, range(start, start + 2), 0))


if __name__ == "__main__":
    main()
