"""Keep the logs of one contract in SQLite, through corrections and gateway failures."""

import argparse
import json
import sqlite3

from chunksched import Client, GatewayError, Update

SCHEMA = """
CREATE TABLE IF NOT EXISTS logs (block_number INTEGER, log TEXT);
CREATE INDEX IF NOT EXISTS logs_by_block ON logs (block_number);
CREATE TABLE IF NOT EXISTS position (address TEXT PRIMARY KEY, cursor TEXT);
"""


def apply_update(database: sqlite3.Connection, address: str, update: Update) -> None:
    """One transaction stores the rows with their cursor, so a restart repeats none."""
    with database:
        database.executemany(
            "DELETE FROM logs WHERE block_number >= ? AND block_number < ?",
            update.rollbacks,
        )
        database.executemany(
            "INSERT INTO logs VALUES (?, ?)",
            [(row["block_number"], json.dumps(row)) for row in update.rows],
        )
        database.execute(
            "INSERT OR REPLACE INTO position VALUES (?, ?)", (address, update.cursor)
        )


def index_contract(
    client: Client, dataset: str, address: str, database: sqlite3.Connection
) -> None:
    """Start again if the database has no usable cursor for `address`."""
    position = database.execute(
        "SELECT cursor FROM position WHERE address = ?", (address,)
    ).fetchone()
    cursor = position[0] if position else None
    while True:
        if cursor is None:
            database.executescript("DELETE FROM position; DELETE FROM logs")
        try:
            for update in client.follow(
                dataset, table="logs", where={"address": address}, cursor=cursor
            ):
                apply_update(database, address, update)
        except GatewayError as error:
            if error.code != "history_expired":
                raise
            cursor = None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset")
    parser.add_argument("address")
    parser.add_argument("database", help="path of the SQLite file")
    parser.add_argument("gateways", nargs="+", metavar="gateway", help="URL")
    arguments = parser.parse_args()
    database = sqlite3.connect(arguments.database)
    database.executescript(SCHEMA)
    client = Client(arguments.gateways, retry_timeout=float("inf"))
    index_contract(client, arguments.dataset, arguments.address, database)


if __name__ == "__main__":
    main()
