package catalog

// Author returns the identity that submitted the change.
func (c Change) Author() string { return c.author }
