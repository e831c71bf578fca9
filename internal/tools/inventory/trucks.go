package inventory

import (
	"fmt"

	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	// TruckNamePrefix starts the name of every truck.
	TruckNamePrefix = "truck-"
	// truckKeyPrefix covers the prefixes of all leaves and trucks.
	truckKeyPrefix = "truck/"
)

// Truck is a leaf that a benchmark runs within its own process. It has no directory, and no key yet.
type Truck struct {
	Member      membership.Member
	Host        *Host
	IsRelayOnly bool
}

// ListTrucks returns every truck, in the order of the hosts.
func (i *Inventory) ListTrucks() (trucks []Truck) {
	for index := range i.Hosts {
		host := &i.Hosts[index]
		for range host.Trucks {
			number := len(trucks) + 1
			prefixes := membership.Prefixes{fmt.Sprintf("%st%d/", truckKeyPrefix, number)}
			member := membership.Member{
				Name: fmt.Sprint(TruckNamePrefix, number), Role: membership.RoleLeaf, Site: host.Site,
				Read: prefixes, Write: prefixes,
			}
			trucks = append(trucks, Truck{Member: member, Host: host, IsRelayOnly: i.isRelayOnly(number)})
		}
	}
	return trucks
}

// isRelayOnly spreads RelayOnlyPercent evenly over the numbers, which start at 1.
func (i *Inventory) isRelayOnly(number int) bool {
	return number*i.RelayOnlyPercent/100 > (number-1)*i.RelayOnlyPercent/100
}
