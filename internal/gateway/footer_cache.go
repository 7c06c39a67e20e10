package gateway

import "github.com/fathom-archive/chunksched/router"

// footerCache implements scan.FooterCache for a Parquet chunk, or for one table of a ZIP chunk.
type footerCache struct {
	query *router.Query
	chunk *router.Chunk
	table string
}

func (c footerCache) getName() string { return "footer/" + c.table }

func (c footerCache) GetFooter() any {
	footer, _ := router.GetParsed[any](c.query, c.chunk, c.getName())
	return footer
}

func (c footerCache) AddFooter(footer any, size int64) {
	router.AddParsed(c.query, c.chunk, c.getName(), footer, size)
}
