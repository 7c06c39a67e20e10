# Columns of only nulls

## The problem

pyarrow, given no schema, infers the type `NULL` for a column without values. That is common in a chunk of one block. The schema guard
refused such a chunk, so a publisher stopped at the first block without, say, a contract creation.

| option | why not |
| --- | --- |
| `NULL` matches any type | INT64 was published beside DOUBLE through one chunk of nulls ([bug](bugs/neighbor-waives-schema-guard.md)) |
| an addition's `NULL` matches any type, and a reference's stands for the nearest type beyond it | DuckDB, pyarrow and polars fail on a range that starts with such a file, so one publisher's error becomes every reader's |
| **the publisher's client writes the dataset's type** | chosen: the guard and all readers stay as they are |

That bug's entry rejected the last option, because the published bytes depend on the dataset. With indexes they already do.

## How

`Client.Put` reads the footer of the replaced chunk, or of a nearby one, from the origin. It appends one page of levels for each column that gets a type,
and a new footer. The other columns keep their bytes and offsets. It uses the copy only if its schema then equals the reference's.

- Changing only the footer is not enough. pyarrow gives such a column a dictionary page, which a Boolean cannot have, and a null list needs repetition levels.
- The footer's Arrow schema has the type `NULL` too, and polars trusts it. The copy gets the reference's if all other Arrow fields are [equal](bugs/arrow-schema-of-another-file.md), and otherwise none.
- A rerun takes its types from the chunk that it has published, and so has the same bytes.

## What remains

- A dataset's first chunk has no reference, and an import never holds the bytes. There, `NULL` still counts as another type.
- The reference must be visible, and readable at the origin. A chunk with such a column costs two to four more calls, and several reads of that origin.
- `compact` encodes the schema's elements anew. A rerun after it then has other bytes, so a writer's repeated sequence gets status 3.
