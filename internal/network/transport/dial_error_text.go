package transport

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
)

// The text of a dialError names this many causes, and this many routes of each.
const (
	maxListedCauses = 3
	maxListedRoutes = 3
)

// Error names each cause once, after its routes. When the local network is down, all routes have one cause.
func (e *dialError) Error() string {
	if len(e.failures) == 0 {
		return fmt.Sprintf("%v: no address or relay is known", ErrUnreachable)
	}
	var causes []string
	routesByCause := map[string][]string{}
	for _, failure := range e.failures {
		routeName, err := failure.route.String(), failure.err
		if toRelay, isNested := err.(*dialError); isNested && len(toRelay.failures) > 0 { //nolint:errorlint // not wrapped
			routeName, err = fmt.Sprint("relay at ", toRelay.failures[0].route), toRelay.failures[0].err
		}
		cause := DescribeCause(err)
		if !slices.Contains(causes, cause) {
			causes = append(causes, cause)
		}
		routesByCause[cause] = append(routesByCause[cause], routeName)
	}
	var texts []string
	for _, cause := range causes {
		texts = append(texts, joinFirst(routesByCause[cause], maxListedRoutes, ", ")+": "+cause)
	}
	return fmt.Sprintf("%v: %s", ErrUnreachable, joinFirst(texts, maxListedCauses, "; "))
}

// joinFirst joins up to limit of texts, and counts the rest.
func joinFirst(texts []string, limit int, separator string) string {
	if len(texts) <= limit {
		return strings.Join(texts, separator)
	}
	return fmt.Sprintf("%s%sand %d more", strings.Join(texts[:limit], separator), separator, len(texts)-limit)
}

func isTimeout(err error) bool {
	timeout, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError && timeout.Timeout() && !errors.As(err, new(*net.DNSError))
}

// DescribeCause returns the text of the failure of one route, without the address that the caller already names.
func DescribeCause(err error) string {
	operation, isBare := err.(*net.OpError) //nolint:errorlint // a wrapper, such as that of a proxy, adds to the cause
	if !isBare {
		return err.Error()
	}
	if isTimeout(operation) {
		return ErrNoReply.Error()
	}
	if systemCall, isSystemCall := errors.AsType[*os.SyscallError](operation); isSystemCall {
		return systemCall.Err.Error()
	}
	return operation.Err.Error()
}
