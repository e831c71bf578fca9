package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"

	"github.com/delvane/peerlog/client"
)

// jobPollInterval spaces the checks for the end of a killed job. Windows guarantees no notification of that.
const jobPollInterval = 10 * time.Millisecond

// runUntilCancelled runs child in a job object, and returns once child and all of its descendants have ended.
// They are killed when child exits, ctx ends, the lease ends or this process dies. Windows has no SIGTERM.
func runUntilCancelled(ctx context.Context, lock *client.Lock, child *exec.Cmd) (syscall.WaitStatus, error) {
	return runSupervised(ctx, lock.GetLease(), child)
}

// canTrackOrphans holds because no descendant leaves a job object.
func canTrackOrphans() bool { return true }

func runSupervised(ctx context.Context, lease leaseTimer, child *exec.Cmd) (syscall.WaitStatus, error) {
	job, err := newJobObject()
	if err != nil {
		return syscall.WaitStatus{}, fmt.Errorf("create a job object for the command: %w", err)
	}
	defer job.close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	supervisor, err := startSupervisor(job, lease, cancel)
	if err != nil {
		return syscall.WaitStatus{}, fmt.Errorf("start the supervisor of the command: %w", err)
	}
	status, err := runInJob(ctx, job, child)
	return status, cmp.Or(supervisor.stop(), err)
}

func runInJob(ctx context.Context, job jobObject, child *exec.Cmd) (_ syscall.WaitStatus, err error) {
	// A process that child started before its assignment would be outside the job.
	child.SysProcAttr = &syscall.SysProcAttr{CreationFlags: windows.CREATE_SUSPENDED}
	if err := child.Start(); err != nil {
		return syscall.WaitStatus{}, err
	}
	processID := uint32(child.Process.Pid)
	if err = job.assignProcess(processID); err == nil {
		err = resumeProcess(processID)
	}
	if err != nil {
		_ = child.Process.Kill() // it has run no instruction
		_ = child.Wait()
		return syscall.WaitStatus{}, fmt.Errorf("run the command in a job object: %w", err)
	}
	waitCtx, cancel := context.WithCancel(ctx)
	killResult := make(chan error, 1)
	context.AfterFunc(waitCtx, func() { killResult <- job.killProcesses() })
	waitErr := child.Wait()
	cancel()
	if err := <-killResult; err != nil {
		return syscall.WaitStatus{}, fmt.Errorf("kill the descendants of the command: %w", err)
	}
	if child.ProcessState == nil {
		return syscall.WaitStatus{}, waitErr
	}
	return child.ProcessState.Sys().(syscall.WaitStatus), nil
}

// jobObject is a set of processes that their descendants join. Only the supervisor inherits its handle, so the end
// of both processes closes it, which kills them.
type jobObject struct{ handle windows.Handle }

func newJobObject() (jobObject, error) {
	handle, err := windows.CreateJobObject(nil, nil)
	if err != nil {
		return jobObject{}, err
	}
	job := jobObject{handle: handle}
	var limits windows.JOBOBJECT_EXTENDED_LIMIT_INFORMATION
	limits.BasicLimitInformation.LimitFlags = windows.JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE
	_, err = windows.SetInformationJobObject(handle, windows.JobObjectExtendedLimitInformation,
		uintptr(unsafe.Pointer(&limits)), uint32(unsafe.Sizeof(limits)))
	if err != nil {
		job.close()
		return jobObject{}, err
	}
	return job, nil
}

func (j jobObject) close() { _ = windows.CloseHandle(j.handle) }

func (j jobObject) assignProcess(processID uint32) error {
	process, err := windows.OpenProcess(windows.PROCESS_SET_QUOTA|windows.PROCESS_TERMINATE, false, processID)
	if err != nil {
		return err
	}
	return errors.Join(windows.AssignProcessToJobObject(j.handle, process), windows.CloseHandle(process))
}

// jobAccounting is JOBOBJECT_BASIC_ACCOUNTING_INFORMATION.
type jobAccounting struct {
	_                  [4]int64  // CPU times
	_                  [2]uint32 // TotalPageFaultCount, TotalProcesses
	activeProcessCount uint32
	_                  uint32 // TotalTerminatedProcesses
}

// killProcesses returns once no process of the job is left, so that none runs after the release of the lock.
func (j jobObject) killProcesses() error {
	for {
		if err := windows.TerminateJobObject(j.handle, exitFailure); err != nil {
			return err
		}
		var accounting jobAccounting
		err := windows.QueryInformationJobObject(j.handle, windows.JobObjectBasicAccountingInformation,
			uintptr(unsafe.Pointer(&accounting)), uint32(unsafe.Sizeof(accounting)), nil)
		if err != nil || accounting.activeProcessCount == 0 {
			return err
		}
		time.Sleep(jobPollInterval)
	}
}

// resumeProcess resumes the threads of a process that was created suspended. os/exec keeps no handle of them.
func resumeProcess(processID uint32) error {
	snapshot, err := windows.CreateToolhelp32Snapshot(windows.TH32CS_SNAPTHREAD, 0)
	if err != nil {
		return err
	}
	defer windows.CloseHandle(snapshot) //nolint:errcheck // it was only read
	entry := windows.ThreadEntry32{Size: uint32(unsafe.Sizeof(windows.ThreadEntry32{}))}
	resumedCount := 0
	for err = windows.Thread32First(snapshot, &entry); err == nil; err = windows.Thread32Next(snapshot, &entry) {
		if entry.OwnerProcessID != processID {
			continue
		}
		if err := resumeThread(entry.ThreadID); err != nil {
			return err
		}
		resumedCount++
	}
	if resumedCount == 0 {
		return fmt.Errorf("find a thread of process %d: %w", processID, err)
	}
	return nil
}

func resumeThread(threadID uint32) error {
	thread, err := windows.OpenThread(windows.THREAD_SUSPEND_RESUME, false, threadID)
	if err != nil {
		return err
	}
	_, err = windows.ResumeThread(thread)
	return errors.Join(err, windows.CloseHandle(thread))
}
