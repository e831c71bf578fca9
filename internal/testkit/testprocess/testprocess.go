// Package testprocess runs each test of a package in a process of its own. That suits tests that cannot use
// t.Parallel, because they change or inspect the state of their process.
package testprocess

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

// selectionFlags select tests, or ask for a result that covers one process.
var selectionFlags = []string{"test.run", "test.list", "test.bench", "test.fuzz", "test.coverprofile"}

// IsWholePackage reports whether the command line asks for all tests. Call it from TestMain.
func IsWholePackage() bool {
	flag.Parse()
	return !slices.ContainsFunc(selectionFlags, func(name string) bool { return flag.Lookup(name).Value.String() != "" })
}

// RunEach runs this executable once for each test, processCount at a time, and returns the exit code for TestMain.
// It prints the output of each test that fails, and with -test.v that of all.
func RunEach(processCount int) (exitCode int) {
	list, err := exec.Command(os.Args[0], "-test.list=^(Test|Fuzz|Example)").Output()
	names := strings.Fields(string(list))
	if err != nil || len(names) == 0 {
		fmt.Printf("FAIL: found %d tests in %s: %v\n", len(names), os.Args[0], err)
		return 1
	}
	// The processes would overwrite each other's test log. Without one, go test does not cache the result.
	arguments := slices.DeleteFunc(slices.Clone(os.Args[1:]), func(argument string) bool {
		return strings.HasPrefix(argument, "-test.testlogfile=")
	})

	var outputMutex sync.Mutex
	var runs errgroup.Group
	runs.SetLimit(processCount)
	for _, name := range names {
		runs.Go(func() error {
			command := exec.Command(os.Args[0], append(slices.Clone(arguments), "-test.run=^"+name+"$")...)
			output, err := command.CombinedOutput()
			outputMutex.Lock()
			defer outputMutex.Unlock()
			if err != nil {
				fmt.Printf("%s--- FAIL: the process of %s: %v\n", output, name, err)
			} else if testing.Verbose() {
				fmt.Print(strings.TrimSuffix(string(output), "PASS\n"))
			}
			return err
		})
	}
	if runs.Wait() != nil {
		fmt.Println("FAIL")
		return 1
	}
	fmt.Println("PASS")
	return 0
}
