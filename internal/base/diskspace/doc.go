// Package diskspace interprets the result of statfs on each system.
package diskspace
