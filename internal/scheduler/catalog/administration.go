package catalog

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file holds the settings, revocations and drains.

// Settings returns the cluster settings.
func (c *Catalog) Settings() settings.Settings { return c.settings }

// Retention is the retention in force, which lags behind a lowered setting.
func (c *Catalog) Retention() time.Duration { return max(c.settings.Retention(), c.heldRetention) }

// RetentionHold returns the commit that lowered the retention, or zero if no former value is in force.
func (c *Catalog) RetentionHold() uint64 { return c.heldSince }

// IsRevoked reports whether the node name is revoked.
func (c *Catalog) IsRevoked(name string) bool {
	_, found := slices.BinarySearch(c.revoked, name)
	return found
}

// RevokedNodes returns the revoked names, sorted. The slice is never modified.
func (c *Catalog) RevokedNodes() []string { return c.revoked }

// IsDrained reports whether an administrator has drained the worker of this name.
func (c *Catalog) IsDrained(name string) bool { return c.drained.hasElement(name) }

func (c *Catalog) applyInitialize(effect *pb.Initialize) error {
	if c.clusterID != "" {
		return nil
	}
	if effect.GetClusterId() == "" {
		return Errorf(Invalid, "the cluster ID is empty")
	}
	initial, err := settings.FromProto(effect.GetSettings())
	if err != nil {
		return Errorf(Invalid, "%v", err)
	}
	c.clusterID = effect.GetClusterId()
	if err := c.applyCommandVersion(effect.GetCommandVersion()); err != nil {
		c.clusterID = ""
		return err
	}
	c.wasCreatedWithParts = true
	c.setSettings(initial)
	return nil
}

func (c *Catalog) applyUpdateSettings(values *pb.Settings) error {
	updated, err := c.settings.With(values.GetValues())
	if err != nil {
		return Errorf(Invalid, "%v", err)
	}
	if updated.Retention() < c.settings.Retention() {
		// Gateways may route by the former values for one more former retention.
		c.heldRetention, c.heldSince = c.Retention(), c.takeNumber()
	}
	if updated != c.settings {
		c.setSettings(updated)
	}
	return nil
}

func (c *Catalog) setSettings(values settings.Settings) {
	c.takeNumber()
	c.settings = values
	c.observer.OnSettingsUpdated()
}

func (c *Catalog) applyRevokeNode(name string) error {
	if name == "" {
		return Errorf(Invalid, "the node name is empty")
	}
	if index, found := slices.BinarySearch(c.revoked, name); !found {
		c.takeNumber()
		c.revoked = slices.Insert(slices.Clone(c.revoked), index, name)
		c.observer.OnNodeRevoked(name)
	}
	return nil
}

func (c *Catalog) applySetDraining(effect *pb.SetDraining) {
	if effect.GetDraining() {
		c.drained.addElement(effect.GetName(), c.limits.drainedNames)
	} else {
		c.drained.removeElement(effect.GetName())
	}
	c.observer.OnDrainUpdated(effect.GetName(), effect.GetDraining())
}
