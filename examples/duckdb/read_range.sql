-- Reads the keys [from_key, to_key) of a Parquet dataset, from one snapshot.
-- The caller sets the variables dataset_url, from_key and to_key.

-- The listing is one JSON object, of about 350 bytes for each chunk.
SET VARIABLE chunk_urls = (
    SELECT if(stale, error('the gateway is stale, and may lack corrections'), [chunk.url FOR chunk IN chunks])
    FROM read_json(
        format('{}/chunks?from={}&to={}', getvariable('dataset_url'), getvariable('from_key'), getvariable('to_key')),
        columns = {stale: 'BOOLEAN', chunks: 'STRUCT(url VARCHAR)[]'},
        maximum_object_size = 100_000_000
    )
);

SET VARIABLE key_field = (
    SELECT [entry.key_field FOR entry IN datasets IF entry.name = parse_filename(getvariable('dataset_url'))][1]
    FROM read_json(
        regexp_replace(getvariable('dataset_url'), '/[^/]*$', '?min_snapshot=0'),
        columns = {datasets: 'STRUCT(name VARCHAR, key_field VARCHAR)[]'},
        maximum_object_size = 100_000_000
    )
);

-- read_parquet casts every file to the schema of the first, and some types to narrower ones.
SET VARIABLE schema_check = (
    SELECT CASE
        WHEN count(DISTINCT fields) > 1 THEN error('the schemas of the chunks differ: read their ranges separately')
        WHEN max(inexact_column) IS NOT NULL THEN error('DuckDB rounds the values of column ' || max(inexact_column))
        WHEN max(ambiguous_column) IS NOT NULL
            THEN error('column ' || max(ambiguous_column) || ' differs from the key field only in letter case')
    END
    FROM (
        SELECT
            list((name, duckdb_type, num_children) ORDER BY column_id) AS fields,
            max(name) FILTER (
                precision > 38 OR type = 'INT96' OR logical_type LIKE '%NanoSeconds%' AND duckdb_type NOT LIKE '%NS'
            ) AS inexact_column,
            -- DuckDB resolves names without letter case.
            if(
                count(DISTINCT name) FILTER (lower(name) = lower(getvariable('key_field'))) > 1,
                max(name) FILTER (lower(name) = lower(getvariable('key_field')) AND name != getvariable('key_field')),
                NULL
            ) AS ambiguous_column
        FROM parquet_schema(getvariable('chunk_urls'))
        WHERE column_id > 0
        GROUP BY file_name
    )
);

-- parquet_schema lists the fields in preorder. pending_count is the size of the traversal's
-- stack, so a field's parent is the last earlier one whose pending_count is not higher.
SET VARIABLE name_check = (
    WITH fields AS (
        SELECT
            column_id, name, coalesce(num_children, 0) - 1 AS delta,
            sum(delta) OVER (ORDER BY column_id) - delta AS pending_count
        FROM parquet_schema(getvariable('chunk_urls')[1])
    )
    SELECT error('two columns have the same name, ignoring letter case: ' || max(name))
    FROM (
        SELECT child.name, max(parent.column_id) AS parent_id
        FROM fields AS child
        JOIN fields AS parent ON parent.column_id < child.column_id AND parent.pending_count <= child.pending_count
        GROUP BY child.column_id, child.name
    )
    -- DuckDB ignores the case of ASCII letters only.
    GROUP BY parent_id, translate(name, 'ABCDEFGHIJKLMNOPQRSTUVWXYZ', 'abcdefghijklmnopqrstuvwxyz')
    HAVING count(*) > 1
);

-- The key of a date or time is its stored number, whose unit DuckDB does not keep.
SET VARIABLE key_check = (
    SELECT error('the key column ' || column_name || ' is a date or time: read the range with pyarrow')
    FROM (DESCRIBE SELECT COLUMNS([getvariable('key_field')]) FROM read_parquet(getvariable('chunk_urls')[1]))
    WHERE regexp_matches(column_type, '^(DATE|TIME)')
);

-- The first and the last chunk can reach beyond the range. A comparison with a
-- floating-point key rounds the bounds.
CREATE OR REPLACE TEMPORARY MACRO is_in_range(key, from_key, to_key) AS
    key BETWEEN from_key AND to_key
    AND if(typeof(key) IN ('FLOAT', 'DOUBLE'), floor(key)::HUGEINT BETWEEN from_key AND to_key - 1, key < to_key);

SELECT *
FROM read_parquet(getvariable('chunk_urls'))
WHERE is_in_range(COLUMNS([getvariable('key_field')]), getvariable('from_key'), getvariable('to_key'))
ORDER BY COLUMNS([getvariable('key_field')]);
