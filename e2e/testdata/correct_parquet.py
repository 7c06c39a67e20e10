"""Corrects a Parquet dataset atomically while the example reads it.

Arguments: the chunksched binary, the gateway URL, the origin URL and its directory.
"""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

from read_parquet import Chunk, list_chunks, read_chunks
from write_parquet_chunks import MANIFEST_HEADER, write_chunk

BINARY, GATEWAY_URL, ORIGIN_URL, ORIGIN_DIRECTORY = sys.argv[1:]
KEY_COUNT = 60_000
LAST_REVISION = 6


def publish_revision(revision: int) -> None:
    """Replaces all chunks with two, three or four others."""
    manifest = MANIFEST_HEADER
    for start, end in pairwise(
        range(0, KEY_COUNT + 1, KEY_COUNT // (2 + revision % 3))
    ):
        keys = range(start, end)
        manifest += write_chunk(ORIGIN_URL, ORIGIN_DIRECTORY, keys, revision)
    Path("manifest.csv").write_text(manifest)
    command = f"chunk import events manifest.csv --replace 0:{KEY_COUNT} --force --wait"
    subprocess.run([BINARY, *command.split()], check=True, stdout=sys.stderr)


def publish_corrections() -> None:
    for revision in range(1, LAST_REVISION + 1):
        publish_revision(revision)


def list_all_chunks() -> list[Chunk]:
    return list_chunks(GATEWAY_URL, "events", 0, KEY_COUNT, page_size=1)


def read_revision(chunks: list[Chunk]) -> int:
    """Requires every key once, and the same revision in every row."""
    table = read_chunks(chunks, "key", 0, KEY_COUNT)
    assert table["key"].to_pylist() == list(range(KEY_COUNT))
    revisions: list[int] = table["revision"].unique().to_pylist()
    assert len(revisions) == 1, f"one read has the revisions {revisions}"
    return revisions[0]


def main() -> None:
    publish_revision(0)
    first_listing = list_all_chunks()
    revisions = [read_revision(first_listing)]
    with ThreadPoolExecutor() as executor:
        corrections = executor.submit(publish_corrections)
        while not corrections.done():
            revisions.append(read_revision(list_all_chunks()))
        corrections.result()
    revisions.append(read_revision(list_all_chunks()))
    assert read_revision(first_listing) == 0
    print(json.dumps(revisions))


if __name__ == "__main__":
    main()
