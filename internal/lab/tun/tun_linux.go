// Package tun opens TUN devices, through which a process can delay the packets of the kernel's TCP.
package tun

import (
	"errors"
	"fmt"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// OffloadHeaderSize is the size of the virtio_net_hdr before each packet.
	OffloadHeaderSize = 10
	// MaxFrameSize is the most that one read returns.
	MaxFrameSize = OffloadHeaderSize + math.MaxUint16
)

// Open creates a device, or adds a queue for some of its connections. It lasts until every file is closed.
// Each read or write is one frame. With segmentation offload, a frame holds up to 64 KiB, while TCP
// still counts segments of the device's MTU.
func Open(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, fmt.Errorf("invalid device name %q: %w", name, err)
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR | unix.IFF_MULTI_QUEUE)
	if err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err == nil {
		err = unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create the device %s: %w", name, err), unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), name), nil
}
