-- Reads the keys [from_key, to_key) of a Parquet dataset, from one snapshot.
-- The caller sets the variables dataset_url, from_key and to_key.

-- The listing is one JSON object, of about 350 bytes for each chunk.
SET VARIABLE chunk_urls = (
    SELECT [chunk.url FOR chunk IN chunks]
    FROM read_json(
        format('{}/chunks?from={}&to={}', getvariable('dataset_url'), getvariable('from_key'), getvariable('to_key')),
        columns = {chunks: 'STRUCT(url VARCHAR)[]'},
        maximum_object_size = 100_000_000
    )
);

-- The first and the last chunk can reach beyond the range.
SELECT *
FROM read_parquet(getvariable('chunk_urls'))
WHERE key >= getvariable('from_key') AND key < getvariable('to_key')
ORDER BY key;
