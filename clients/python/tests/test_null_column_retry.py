"""Repeating a writer's call whose column of nulls got the type of its dataset."""

import os
import subprocess
import unittest

import pyarrow as pa
import pyarrow.parquet as pq
from cluster import run_command


def put_block(key: int, value: int | None) -> object:
    """Return the ID of the change."""
    pq.write_table(pa.table({"key": [key], "value": [value]}), "block.parquet")
    return run_command(
        f"chunk put retried block.parquet --range {key}:{key + 1} --wait "
        f"--writer node --sequence {key + 1} --finalized-key {key + 1}"
    )["id"]


class NullColumnRetryTest(unittest.TestCase):
    def test_sequence_repeats_after_compaction(self) -> None:
        run_command("dataset create retried")
        put_block(0, 5)
        change_id = put_block(1, None)
        self.assertEqual(put_block(1, None), change_id)
        command = [os.environ["TESTED_BINARY"], "compact", "retried"]
        output = subprocess.run(command, check=True, capture_output=True, text=True)
        self.assertIn("compacted 2 chunks", output.stdout)
        self.assertEqual(put_block(1, None), change_id)
